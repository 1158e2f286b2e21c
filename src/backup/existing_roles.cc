#include "backup/existing_roles.h"

#include <re2/re2.h>

#include "backup/rejected_definitions.h"

namespace snapshard::backup {
namespace {

// Returns the role that a dumped statement defines, or the name and scope of a setting for all
// roles or for the administrator. Returns an empty string if it affects only one database.
std::string ParseSubject(const std::string& statement) {
  static const RE2 kPattern(
      fmt::format("^(?:ALTER ROLE ((?:ALL|CURRENT_USER) SET {0}) |CREATE ROLE ({0}) |"
                  "ALTER ROLE ({0}) (?:SET |LOGIN$|CREATEDB$)|GRANT {0} TO ({0})$)",
                  R"((?:"[^"]*"|[^" ])+)"),
      RE2::Latin1);
  std::string setting;
  std::string created_role;
  std::string altered_role;
  std::string member_role;
  RE2::PartialMatch(statement, kPattern, &setting, &created_role, &altered_role, &member_role);
  return setting + created_role + altered_role + member_role;  // At most one is not empty.
}

}  // namespace

bool IsClusterWideStatement(const std::string& statement) {
  return !ParseSubject(statement).empty();
}

ExistingRoles::ExistingRoles(const std::vector<std::string>& target_statements)
    : target_statements_(target_statements.begin(), target_statements.end()) {
  for (const std::string& statement : target_statements) subjects_.insert(ParseSubject(statement));
  subjects_.erase("");
}

std::vector<std::string> ExistingRoles::FilterStatements(
    std::vector<std::string> statements) const {
  std::erase_if(statements, [&](const std::string& statement) {
    if (!subjects_.contains(ParseSubject(statement))) return false;
    if (!target_statements_.contains(statement)) {
      fmt::print(stderr, "restore: keeping the cluster's different definition instead of: {}\n",
                 DescribeStatement(statement));
    }
    return true;
  });
  return statements;
}

}  // namespace snapshard::backup
