#include "sql/catalog/stored_settings.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "sql/catalog/catalog.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {

const DatabaseDefinition& GetDatabase(const Catalog& catalog) {
  static const DatabaseDefinition kEmpty;
  const auto* database = catalog.Find<DatabaseDefinition>(kDatabaseId);
  return database != nullptr ? *database : kEmpty;
}

Result<std::string> JoinVariableItems(std::string_view name, std::span<const std::string> items) {
  const std::string lower_case_name = absl::AsciiStrToLower({name.data(), name.size()});
  const bool is_search_path = lower_case_name == "search_path";
  if (items.size() > 1 && !is_search_path && lower_case_name != "datestyle") {
    return MakeError(sql_state::kInvalidParameterValue, "SET {} takes only one argument", name);
  }
  std::string text;
  for (const std::string& item : items) {
    text.append(text.empty() ? "" : ", ").append(is_search_path ? QuoteIdentifier(item) : item);
  }
  return text;
}

std::vector<std::string> DumpStoredSettings(const Catalog& catalog) {
  std::vector<std::string> statements;
  for (const auto& [role_id, settings] : GetDatabase(catalog).settings) {
    std::string role_name = role_id == kAdministratorId ? "CURRENT_USER" : "ALL";
    if (const auto* role = catalog.Find<RoleDefinition>(role_id))
      role_name = QuoteIdentifier(role->name);
    for (const StoredSetting& setting : settings) {
      std::vector<std::string> literals = setting.items;
      for (std::string& literal : literals) literal = QuoteLiteral(literal);
      statements.push_back(fmt::format("ALTER ROLE {} SET {} = {}", role_name,
                                       QuoteIdentifier(setting.name), fmt::join(literals, ", ")));
    }
  }
  return statements;
}

}  // namespace snapshard::sql
