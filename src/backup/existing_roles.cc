#include "backup/existing_roles.h"

#include <re2/re2.h>

#include <algorithm>

#include "backup/rejected_definitions.h"

namespace snapshard::backup {
namespace {

// Returns the role that a dumped statement defines, or the name and scope of a setting for all
// roles or for the administrator. Returns an empty string if it affects only one database.
std::string ParseSubject(const std::string& statement) {
  static const RE2 kPattern(
      fmt::format("^(?:ALTER ROLE ((?:ALL|CURRENT_USER) SET {0}) |CREATE ROLE ({0}) |"
                  "ALTER ROLE ({0}) (?:SET |LOGIN$|CREATEDB$|CONNECTION LIMIT |VALID UNTIL )|GRANT "
                  "{0} TO ({0})$)",
                  kDumpedNamePattern),
      RE2::Latin1);
  std::string setting;
  std::string created_role;
  std::string altered_role;
  std::string member_role;
  RE2::PartialMatch(statement, kPattern, &setting, &created_role, &altered_role, &member_role);
  return setting + created_role + altered_role + member_role;  // At most one is not empty.
}

void PrintSkippedStatement(const std::string& statement) {
  fmt::print(stderr, "restore: skipped, because it would affect the other databases: {}\n",
             statement);
}

// If `statement` is a dumped CREATE ROLE, removes SUPERUSER and REPLICATION.
void RemoveRoleAttributes(std::string& statement) {
  static const RE2 kPattern(
      fmt::format("^CREATE ROLE ({})((?: SUPERUSER| REPLICATION)+)", kDumpedNamePattern),
      RE2::Latin1);
  std::string name;
  std::string attributes;
  if (!RE2::PartialMatch(statement, kPattern, &name, &attributes)) return;
  PrintSkippedStatement(fmt::format("ALTER ROLE {}{}", name, attributes));
  RE2::Replace(&statement, kPattern, R"(CREATE ROLE \1)");
}

}  // namespace

bool IsClusterWideStatement(const std::string& statement) {
  return !ParseSubject(statement).empty();
}

ExistingRoles::ExistingRoles(const std::vector<std::string>& target_statements, bool has_other_data)
    : target_statements_(target_statements.begin(), target_statements.end()),
      has_other_data_(has_other_data) {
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
  if (!has_other_data_) return statements;
  std::ranges::for_each(statements, RemoveRoleAttributes);
  std::erase_if(statements, [&](const std::string& statement) {
    if (!AffectsOtherDatabases(statement)) return false;
    PrintSkippedStatement(statement);
    return true;
  });
  return statements;
}

bool ExistingRoles::AffectsOtherDatabases(const std::string& statement) const {
  static const RE2 kAlterationPattern(
      fmt::format("^ALTER ROLE (?:(?:ALL|CURRENT_USER) SET |{} (?:LOGIN|CREATEDB)$)",
                  kDumpedNamePattern),
      RE2::Latin1);
  static const RE2 kMembershipPattern(fmt::format("GRANT ({0}) TO {0}", kDumpedNamePattern),
                                      RE2::Latin1);
  std::string parent_role;
  return RE2::PartialMatch(statement, kAlterationPattern) ||
         (RE2::FullMatch(statement, kMembershipPattern, &parent_role) &&
          (subjects_.contains(parent_role) || parent_role.starts_with("pg_")));
}

}  // namespace snapshard::backup
