#include "sql/catalog/stored_settings.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "sql/catalog/grants.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

constexpr SqlState kDuplicateDatabase("42P04");

}  // namespace

const DatabaseDefinition& GetDatabase(const Catalog& catalog, ObjectId id) {
  static const DatabaseDefinition kEmpty;
  const auto* database = catalog.Find<DatabaseDefinition>(id);
  return database != nullptr ? *database : kEmpty;
}

std::vector<const DatabaseDefinition*> ListDatabases(const Catalog& catalog) {
  auto databases = catalog.ListDependents<DatabaseDefinition>(kDatabaseId);
  databases.insert(databases.begin(), &GetDatabase(catalog));
  return databases;
}

Result<const DatabaseDefinition*> ResolveDatabase(const Catalog& catalog, std::string_view name,
                                                  std::string_view configured_name) {
  if (name == kCurrentDatabaseAlias) return &GetDatabase(catalog, catalog.GetDatabaseId());
  const DatabaseDefinition* match = nullptr;
  for (const DatabaseDefinition* database : ListDatabases(catalog)) {
    if (name != (database->id == kDatabaseId ? configured_name : database->name)) continue;
    if (std::exchange(match, database) == nullptr) continue;
    return Error{
        .code = kDuplicateDatabase,
        .message = fmt::format(R"(database_name "{}" is also the name of another database)", name),
        .hint = "Change database_name in cluster.toml, and restart the coordinators."};
  }
  if (match != nullptr) return match;
  return Error{.code = sql_state::kInvalidCatalogName,
               .message = fmt::format(R"(database "{}" does not exist)", name),
               .hint = fmt::format(R"(The cluster's database_name is "{}".)", configured_name)};
}

std::vector<StoredSetting> ListSettings(const Catalog& catalog, ObjectId database_id,
                                        ObjectId role_id) {
  std::vector<StoredSetting> settings;
  for (const ObjectId id : {DatabaseDefinition::kAllRoles, role_id}) {
    for (const SettingsByRole* scope :
         {&GetDatabase(catalog).settings, &GetDatabase(catalog, database_id).local_settings}) {
      if (const auto entry = scope->find(id); entry != scope->end())
        std::ranges::copy(entry->second, std::back_inserter(settings));
    }
  }
  return settings;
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
  const auto add_statements = [&](const SettingsByRole& scope, std::string_view clause) {
    for (const auto& [role_id, settings] : scope) {
      std::string role_name = role_id == kAdministratorId ? "CURRENT_USER" : "ALL";
      if (const auto* role = catalog.Find<RoleDefinition>(role_id))
        role_name = QuoteIdentifier(role->name);
      for (const StoredSetting& setting : settings) {
        std::vector<std::string> literals = setting.items;
        for (std::string& literal : literals) literal = QuoteLiteral(literal);
        statements.push_back(fmt::format("ALTER ROLE {}{} SET {} = {}", role_name, clause,
                                         QuoteIdentifier(setting.name), fmt::join(literals, ", ")));
      }
    }
  };
  add_statements(GetDatabase(catalog).settings, "");
  add_statements(GetDatabase(catalog, catalog.GetDatabaseId()).local_settings,
                 " IN DATABASE " + QuoteIdentifier(kCurrentDatabaseAlias));
  return statements;
}

}  // namespace snapshard::sql
