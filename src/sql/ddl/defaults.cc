// The defaults of sessions, and the default privileges of new objects.

#include <absl/strings/match.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

// Of the names and values of one role, which every login of it applies.
constexpr size_t kMaxSettingsSize = size_t{16} << 10;

DefaultPrivileges::Kind GetPrivilegeKind(ast::ObjectKind kind) {
  using enum DefaultPrivileges::Kind;
  if (kind == ast::ObjectKind::kSchema) return kSchemas;
  return kind == ast::ObjectKind::kSequence ? kSequences : kTables;
}

Status CheckSettingsSize(const std::vector<StoredSetting>& settings) {
  size_t size = 0;
  for (const StoredSetting& setting : settings) size += setting.name.size() + setting.text.size();
  if (size <= kMaxSettingsSize) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "the stored settings have {} bytes, which exceeds the limit of {}", size,
                   kMaxSettingsSize);
}

}  // namespace

Status DdlEditor::Apply(const ast::AlterSetting& statement) {
  using Kind = ast::SetVariable::Kind;
  ObjectId role_id = DatabaseDefinition::kAllRoles;
  if (statement.role) {
    ASSIGN_OR_RETURN(const std::string role, ResolveRole(*statement.role));
    if (role != options_.access.role) RETURN_IF_ERROR(CheckSuperuser("alter role"));
    role_id = catalog_->GetRoleId(role);
  } else {
    RETURN_IF_ERROR(CheckSuperuser("alter settings globally"));
  }
  ASSIGN_OR_RETURN(StoredSetting setting, options_.resolve_setting(statement));
  DatabaseDefinition database = catalog_->GetDatabase();
  std::vector<StoredSetting>& settings = database.settings[role_id];
  const auto existing = std::ranges::find_if(settings, [&](const StoredSetting& other) {
    return absl::EqualsIgnoreCase(other.name, setting.name);
  });
  if (statement.change.kind == Kind::kResetAll) {
    // Those that the role may not change remain.
    std::erase_if(settings, [&](const StoredSetting& other) {
      return options_.resolve_setting({.change = {Kind::kReset, other.name}}).IsOk();
    });
  } else if (statement.change.kind != Kind::kSet) {
    if (existing != settings.end()) settings.erase(existing);
  } else {
    (existing != settings.end() ? *existing : settings.emplace_back()) = std::move(setting);
  }
  RETURN_IF_ERROR(CheckSettingsSize(settings));
  if (settings.empty()) database.settings.erase(role_id);
  Store(kDatabaseId, database);
  return {};
}

Status DdlEditor::Apply(const ast::AlterDefaultPrivileges& statement) {
  const DefaultPrivileges::Kind kind = GetPrivilegeKind(statement.change.kind);
  if (kind == DefaultPrivileges::Kind::kSchemas && !statement.schemas.empty()) {
    return MakeError(sql_state::kInvalidGrantOperation,
                     "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  }
  std::vector<ObjectId> schema_ids(statement.schemas.empty() ? 1 : 0);
  for (const std::string& name : statement.schemas) {
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(name));
    schema_ids.push_back(schema->id);
  }
  DatabaseDefinition database = catalog_->GetDatabase();
  std::vector<DefaultPrivileges>& entries = database.default_privileges;
  for (const std::string& name : statement.owners.empty() ? ast::NameList(1) : statement.owners) {
    ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(name));
    const ObjectId owner_id = catalog_->GetRoleId(owner);
    for (const ObjectId schema_id : schema_ids) {
      auto entry = std::ranges::find_if(entries, [&](const DefaultPrivileges& other) {
        return other.owner_id == owner_id && other.schema_id == schema_id && other.kind == kind;
      });
      if (entry == entries.end())
        entry = entries.insert(entry, {AllocateId(), owner_id, schema_id, kind});
      OwnedObject object{.name = "defaults", .owner = owner, .grants = std::move(entry->grants)};
      RETURN_IF_ERROR(
          ChangeGrants(statement.change, ast::GetKindName(statement.change.kind), object));
      object.grants.erase(owner);  // It has every privilege.
      entry->grants = std::move(object.grants);
      if (entry->grants.empty()) entries.erase(entry);
    }
  }
  Store(kDatabaseId, database);
  return {};
}

OwnedObject DdlEditor::AddDefaultGrants(OwnedObject object, DefaultPrivileges::Kind kind) const {
  for (const DefaultPrivileges& entry : catalog_->GetDatabase().default_privileges) {
    if (entry.kind != kind || entry.owner_id != catalog_->GetRoleId(object.owner) ||
        (entry.schema_id != 0 && entry.schema_id != object.schema_id)) {
      continue;
    }
    for (const auto& [role, privileges] : entry.grants) object.grants[role] |= privileges;
  }
  return object;
}

void DdlEditor::RemoveDefaultPrivileges(ObjectId schema_id) {
  DatabaseDefinition database = catalog_->GetDatabase();
  const auto is_in_schema = [&](const auto& entry) { return entry.schema_id == schema_id; };
  if (std::erase_if(database.default_privileges, is_in_schema) > 0) Store(kDatabaseId, database);
}

}  // namespace snapshard::sql
