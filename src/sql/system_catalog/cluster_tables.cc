// The system tables that do not describe relations.

#include "sql/catalog/extensions.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/virtual_table.h"
#include "sql/parser/parser.h"
#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

constexpr ObjectId kDefaultTablespaceId = 1663;
constexpr ObjectId kDefaultCollationId = 100;
constexpr ObjectId kCCollationId = 950;

struct Collation {
  ObjectId id;
  std::string_view name;
};
constexpr Collation kCollations[] = {
    {kDefaultCollationId, "default"}, {kCCollationId, "C"}, {951, "POSIX"}, {962, "ucs_basic"}};

std::string FormatPrivilegeLetters(PrivilegeMask privileges) {
  static constexpr std::pair<Privilege, char> kLetters[] = {
      {kInsertPrivilege, 'a'},  {kSelectPrivilege, 'r'},    {kUpdatePrivilege, 'w'},
      {kDeletePrivilege, 'd'},  {kTruncatePrivilege, 'D'},  {kReferencesPrivilege, 'x'},
      {kTriggerPrivilege, 't'}, {kUsagePrivilege, 'U'},     {kCreatePrivilege, 'C'},
      {kExecutePrivilege, 'X'}, {kTemporaryPrivilege, 'T'}, {kConnectPrivilege, 'c'}};
  std::string letters;
  for (const auto& [privilege, letter] : kLetters)
    letters.append((privileges & privilege) != 0, letter);
  return letters;
}

Value FormatSettings(const SettingsByRole& settings, ObjectId role_id) {
  const auto entry = settings.find(role_id);
  if (entry == settings.end()) return {};
  Row items;
  for (const StoredSetting& setting : entry->second)
    items.push_back(Value::FromString(fmt::format("{}={}", setting.name, setting.text)));
  return Value::FromArray(std::move(items));
}

}  // namespace

ObjectId GetRoleId(const Catalog& catalog, std::string_view name) {
  const RoleDefinition* role = catalog.FindRole(name);
  return role != nullptr ? role->id : kAdministratorId;
}

Value FormatAccessList(SystemCatalogHost& host, const OwnedObject& object,
                       PrivilegeMask owner_privileges) {
  if (object.grants.empty() && object.id >= kFirstUserObjectId) return {};
  const std::string owner =
      QuoteIdentifier(object.owner.empty() ? host.GetAdministratorName() : object.owner);
  Row items;
  const auto add_item = [&](std::string_view grantee, PrivilegeMask privileges) {
    items.push_back(Value::FromString(
        fmt::format("{}={}/{}", grantee, FormatPrivilegeLetters(privileges), owner)));
  };
  const bool has_owner_item = owner_privileges != 0;
  owner_privileges &= ~GetRevokedOwnerPrivileges(object);
  if (owner_privileges != 0) add_item(owner, owner_privileges);
  for (const auto& [role, privileges] : object.grants) {
    if (role == kRevokedFromOwner || (has_owner_item && QuoteIdentifier(role) == owner)) continue;
    if (privileges != 0) add_item(role == kPublicRole ? "" : QuoteIdentifier(role), privileges);
  }
  return Value::FromArray(std::move(items));
}

bool IsCollationId(int64_t id) { return std::ranges::count(kCollations, id, &Collation::id) > 0; }

ObjectId GetCollationId(Type type, std::string_view name) {
  const auto* collation = std::ranges::find(kCollations, name, &Collation::name);
  if (collation != std::end(kCollations)) return collation->id;
  if (type.GetDefinition().category != TypeCategory::kString) return 0;
  return type.id == TypeId::kName ? kCCollationId : kDefaultCollationId;
}

void WriteAccessMethods(RowWriter& writer) {
  writer.AddRow({{"oid", kHeapMethodId}, {"amname", "heap"}, {"amtype", "t"}});
  for (const auto& [name, id] : kIndexMethodIds) writer.AddRow({{"oid", id}, {"amname", name}});
}

void WriteExtensions(RowWriter& writer) {
  for (const auto* schema : writer.GetCatalog().List<SchemaDefinition>()) {
    for (const auto& [name, id] : schema->extension_ids) {
      writer.AddRow({{"oid", id},
                     {"extname", name},
                     {"extowner", GetRoleId(writer.GetCatalog(), schema->owner)},
                     {"extnamespace", schema->id},
                     {"extversion", FindExtension(name)->version}});
    }
  }
}

void WriteCollations(RowWriter& writer) {
  for (const auto& [id, name] : kCollations) {
    const Value locale =
        id == kDefaultCollationId ? Value() : Value::FromString(name == "POSIX" ? name : "C");
    writer.AddRow({{"oid", id},
                   {"collname", name},
                   {"collprovider", locale.IsNull() ? "d" : "c"},
                   {"collcollate", locale},
                   {"collctype", locale}});
  }
}

void WriteDatabases(RowWriter& writer) {
  const std::string& configured_name = writer.GetHost().GetAccessContext().configured_database_name;
  for (const DatabaseDefinition* database : ListDatabases(writer.GetCatalog())) {
    writer.AddRow({{"oid", database->id},
                   {"datname", database->id == kDatabaseId ? configured_name : database->name},
                   {"datdba", GetRoleId(writer.GetCatalog(), database->owner)},
                   {"datconnlimit", database->connection_limit.value_or(-1)},
                   {"datacl", database->grants ? FormatAccessList(writer.GetHost(),
                                                                  {.owner = database->owner,
                                                                   .grants = *database->grants},
                                                                  kDatabasePrivileges)
                                               : Value()}});
  }
}

void WriteDefaultPrivileges(RowWriter& writer) {
  for (const DefaultPrivileges& entry : ListDefaultPrivileges(writer.GetCatalog())) {
    const DefaultObjectType& type = GetDefaultObjectType(static_cast<char>(entry.object_type));
    writer.AddRow({{"oid", entry.id},
                   {"defaclrole", GetRoleId(writer.GetCatalog(), entry.owner)},
                   {"defaclnamespace", entry.schema_id},
                   {"defaclobjtype", std::string_view(&type.code, 1)},
                   {"defaclacl", FormatAccessList(writer.GetHost(),
                                                  {.owner = entry.owner, .grants = entry.grants},
                                                  entry.schema_id == 0 ? type.privileges : 0)}});
  }
}

// pg_dump omits the grants that are listed here.
void WriteInitialPrivileges(RowWriter& writer) {
  const auto add_object = [&](ObjectId class_id, const OwnedObject& object,
                              PrivilegeMask owner_privileges) {
    writer.AddRow({{"objoid", object.id},
                   {"classoid", class_id},
                   {"initprivs", FormatAccessList(writer.GetHost(), object, owner_privileges)}});
  };
  add_object(kNamespaceTableId,
             {.id = kSystemSchemaId, .grants = {{std::string(kPublicRole), kUsagePrivilege}}},
             kAllSchemaPrivileges);
  for (const VirtualTable* table : ListVirtualTables())
    add_object(kClassTableId, *table, kAllTablePrivileges);
}

void WriteNamespaces(RowWriter& writer) {
  for (const auto* schema : writer.GetCatalog().List<SchemaDefinition>()) {
    writer.AddRow({{"oid", schema->id},
                   {"nspname", schema->name},
                   {"nspowner", GetRoleId(writer.GetCatalog(), schema->owner)},
                   {"nspacl", FormatAccessList(writer.GetHost(), *schema, kAllSchemaPrivileges)}});
  }
}

void WriteRoleMembers(RowWriter& writer) {
  for (const auto* role : writer.GetCatalog().List<RoleDefinition>()) {
    for (const std::string& parent : role->parent_roles) {
      writer.AddRow({{"roleid", GetRoleId(writer.GetCatalog(), parent)}, {"member", role->id}});
    }
  }
}

void WriteRoleSettings(RowWriter& writer) {
  const auto add_settings = [&](ObjectId database_id, const SettingsByRole& scope) {
    for (const auto& [role_id, settings] : scope)
      writer.AddRow({{"setdatabase", database_id},
                     {"setrole", role_id},
                     {"setconfig", FormatSettings(scope, role_id)}});
  };
  add_settings(0, GetDatabase(writer.GetCatalog()).settings);
  for (const DatabaseDefinition* database : ListDatabases(writer.GetCatalog()))
    add_settings(database->id, database->local_settings);
}

void WriteRoles(RowWriter& writer) {
  const auto add_role = [&](const RoleDefinition& role) {
    writer.AddRow(
        {{"oid", role.id},
         {"rolname", role.name},
         {"rolsuper", role.is_superuser},
         {"rolcanlogin", role.can_login},
         {"rolreplication", role.can_replicate},
         {"rolcreatedb", role.can_create_databases},
         {"rolconnlimit", role.connection_limit.value_or(-1)},
         {"rolvaliduntil", role.valid_until ? Value::FromInteger(*role.valid_until) : Value()},
         {"rolconfig", FormatSettings(GetDatabase(writer.GetCatalog()).settings, role.id)}});
  };
  add_role({.id = kAdministratorId,
            .name = std::string(writer.GetHost().GetAdministratorName()),
            .is_superuser = true,
            .can_login = true,
            .can_replicate = true,
            .can_create_databases = true});
  for (const auto* role : writer.GetCatalog().List<RoleDefinition>()) add_role(*role);
}

void WriteTablespaces(RowWriter& writer) {
  writer.AddRow({{"oid", kDefaultTablespaceId}, {"spcname", "pg_default"}});
}

}  // namespace snapshard::sql
