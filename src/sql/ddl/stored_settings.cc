// ALTER ROLE and ALTER DATABASE with SET or RESET, and the connection limit of a database.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

// Of the names and values of one role, which each of its logins applies.
constexpr size_t kMaxSettingsSize = size_t{16} << 10;

Status ChangeSettings(const ast::SetVariable& change, bool is_superuser,
                      std::vector<StoredSetting>& settings) {
  using Kind = ast::SetVariable::Kind;
  const std::string name = absl::AsciiStrToLower(change.name);
  if (IsSuperuserSetting(name) && !is_superuser)
    return MakeError(sql_state::kInsufficientPrivilege,
                     R"(permission denied to set parameter "{}")", name);
  if (change.kind != Kind::kSet) {
    std::erase_if(settings, [&](const StoredSetting& setting) {
      return change.kind == Kind::kResetAll ? is_superuser || !IsSuperuserSetting(setting.name)
                                            : setting.name == name;
    });
    return {};
  }
  // A coordinator of release 0.5.0 would ignore it.
  if (IsRoleLimit(name)) RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
  ASSIGN_OR_RETURN(std::string text, JoinVariableItems(name, change.values));
  const auto existing = std::ranges::find(settings, name, &StoredSetting::name);
  (existing != settings.end() ? *existing : settings.emplace_back()) = {name, std::move(text),
                                                                        change.values};
  size_t size = 0;
  for (const StoredSetting& setting : settings) size += setting.name.size() + setting.text.size();
  if (size <= kMaxSettingsSize) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "the stored settings have {} bytes, which exceeds the limit of {}", size,
                   kMaxSettingsSize);
}

}  // namespace

Status DdlEditor::Apply(const ast::AlterSetting& statement) {
  const DatabaseDefinition* target = &GetDatabase(*catalog_);
  if (!statement.database.empty()) {
    ASSIGN_OR_RETURN(target, ResolveDatabase(*catalog_, statement.database,
                                             options_.access.configured_database_name));
  }
  ObjectId role_id = DatabaseDefinition::kAllRoles;
  if (statement.role) {
    ASSIGN_OR_RETURN(const std::string name, ResolveRole(*statement.role));
    if (name != options_.access.role) RETURN_IF_ERROR(CheckSuperuser("alter role"));
    const RoleDefinition* role = catalog_->FindRole(name);
    role_id = role != nullptr && name != options_.administrator_name ? role->id : kAdministratorId;
  } else {
    RETURN_IF_ERROR(CheckDatabaseOwner(target->id, "alter settings globally"));
  }
  DatabaseDefinition database = *target;
  if (statement.connection_limit) {
    ASSIGN_OR_RETURN(database.connection_limit,
                     ConvertConnectionLimit(*statement.connection_limit));
    Store(database.id, database);
    return {};
  }
  SettingsByRole& scope = statement.database.empty() ? database.settings : database.local_settings;
  std::vector<StoredSetting>& settings = scope[role_id];
  RETURN_IF_ERROR(
      ChangeSettings(statement.change, IsSuperuser(*catalog_, options_.access), settings));
  if (settings.empty()) scope.erase(role_id);
  Store(database.id, database);
  return {};
}

}  // namespace snapshard::sql
