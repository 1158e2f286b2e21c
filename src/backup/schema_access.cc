#include "backup/schema_access.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "backup/existing_roles.h"

namespace snapshard::backup {
namespace {

constexpr std::string_view kRevocation = "REVOKE USAGE ON SCHEMA public FROM PUBLIC";

bool SetsPublicSchemaOwner(const std::string& statement) {
  return statement.starts_with("ALTER SCHEMA public OWNER TO ");
}

}  // namespace

bool IsInitialSchemaStatement(const std::string& statement) {
  return SetsPublicSchemaOwner(statement) || statement == kRevocation;
}

std::vector<std::string> ExtractSchemaAccess(std::vector<std::string>& statements_before_data,
                                             std::vector<std::string>& statements_after_data,
                                             const std::vector<std::string>& target_statements) {
  static const RE2 kCreationPattern(
      fmt::format("CREATE SCHEMA ({0}) AUTHORIZATION ({0})", kDumpedNamePattern), RE2::Latin1);
  static const RE2 kAccessPattern("^(?:ALTER|(?:GRANT|REVOKE) \\w+(?:, \\w+)* ON) SCHEMA ",
                                  RE2::Latin1);
  std::vector<std::string> statements;
  if (std::ranges::count(statements_before_data, "DROP SCHEMA public") == 0) {
    if (std::ranges::none_of(statements_after_data, SetsPublicSchemaOwner))
      std::ranges::copy_if(target_statements, std::back_inserter(statements),
                           SetsPublicSchemaOwner);
    if (std::erase(statements_after_data, kRevocation) == 0)
      statements.emplace_back("GRANT USAGE ON SCHEMA public TO PUBLIC");
  }
  for (std::string& statement : statements_before_data) {
    std::string name;
    std::string owner;
    if (!RE2::FullMatch(statement, kCreationPattern, &name, &owner)) continue;
    statement = "CREATE SCHEMA " + name;
    statements.push_back(fmt::format("ALTER SCHEMA {} OWNER TO {}", name, owner));
  }
  const auto grants_access = [](const std::string& statement) {
    return RE2::PartialMatch(statement, kAccessPattern);
  };
  std::ranges::copy_if(statements_after_data, std::back_inserter(statements), grants_access);
  std::erase_if(statements_after_data, grants_access);
  return statements;
}

}  // namespace snapshard::backup
