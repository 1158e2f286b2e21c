#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

Status DdlEditor::CheckDatabaseOwner(ObjectId database_id, std::string_view action) const {
  const std::string& owner = GetDatabase(*catalog_, database_id).owner;
  return !owner.empty() && HasRole(*catalog_, options_.access, owner) ? Status()
                                                                      : CheckSuperuser(action);
}

Status DdlEditor::Apply(const ast::CreateDatabase& statement) {
  const RoleDefinition* role = catalog_->FindRole(options_.access.role);
  if (role == nullptr || !role->can_create_databases)
    RETURN_IF_ERROR(CheckSuperuser("create database"));
  ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(statement.owner));
  const auto existing =
      ResolveDatabase(*catalog_, statement.name, options_.access.configured_database_name);
  if (!existing.GetStatus().HasCode(sql_state::kInvalidCatalogName))
    return MakeError(SqlState("42P04"), R"(database "{}" already exists)", statement.name);
  ASSIGN_OR_RETURN(const auto connection_limit, ConvertConnectionLimit(statement.connection_limit));
  const ObjectId id = AllocateId();
  Store(
      id,
      DatabaseDefinition{
          .id = id, .name = statement.name, .owner = owner, .connection_limit = connection_limit});
  const SchemaDefinition schema{{.id = AllocateId(),
                                 .name = "public",
                                 .owner = owner,
                                 .grants = {{std::string(kPublicRole), kUsagePrivilege}}}};
  CHECK_EQ(schema.id, GetPublicSchemaId(id));
  ApplyChange({.definitions = {{schema.id, AddDatabaseTag(id, Encode(CatalogObject(schema)))}}});
  return {};
}

Status DdlEditor::Apply(const ast::DropDatabase& statement) {
  const auto database =
      ResolveDatabase(*catalog_, statement.name, options_.access.configured_database_name);
  if (database.GetStatus().HasCode(sql_state::kInvalidCatalogName))
    return SkipOrFail(statement.has_if_exists, database.GetStatus().GetError());
  RETURN_IF_ERROR(database.GetStatus());
  const ObjectId id = (*database)->id;
  RETURN_IF_ERROR(CheckDatabaseOwner(id, "drop database"));
  if (id == catalog_->GetDatabaseId())
    return MakeError(sql_state::kObjectInUse, "cannot drop the currently open database");
  if (id == kDatabaseId) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "dropping the database of the cluster's configuration is not supported");
  }
  ASSIGN_OR_RETURN(const auto contents, catalog_->DecodeDatabase(id));
  CatalogChange change{.definitions = {{id, std::nullopt}}};
  for (const OwnedObject* object : ListOwnedObjects(*contents)) {
    if (object->id >= kFirstUserObjectId) change.definitions[object->id];
  }
  for (const auto* sequence : contents->List<SequenceDefinition>())
    change.definitions[sequence->counter_id];
  for (const auto* table : contents->List<TableDefinition>()) {
    change.consumed_table_ids.push_back(table->id);
    DropStorage(*table);
  }
  ApplyChange(change);
  return {};
}

}  // namespace snapshard::sql
