// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES.

#include "sql/catalog/grants.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

using ast::ObjectKind;

Result<PrivilegeMask> ResolvePrivileges(const ast::NameList& names, PrivilegeMask applicable,
                                        std::string_view kind) {
  PrivilegeMask privileges = names.empty() ? applicable : 0;
  for (const std::string& name : names) {
    const size_t bit = std::ranges::find(kPrivilegeNames, name) - kPrivilegeNames.begin();
    if (bit == kPrivilegeNames.size()) {
      return MakeError(sql_state::kSyntaxError, "unrecognized privilege type \"{}\"", name);
    }
    privileges |= 1 << bit;
    if ((privileges & ~applicable) != 0) {
      return MakeError(sql_state::kInvalidGrantOperation, "invalid privilege type {} for {}",
                       absl::AsciiStrToUpper(name), kind);
    }
  }
  return privileges;
}

void UpdateGrantees(const ast::NameList& grantees, PrivilegeMask privileges, bool is_grant,
                    OwnedObject& object) {
  for (const std::string& grantee : grantees) UpdateGrants(object, grantee, privileges, is_grant);
}

// For grants in which the owner has no privileges of its own.
void UpdateGrantees(const ast::NameList& grantees, PrivilegeMask privileges, bool is_grant,
                    Grants& grants) {
  OwnedObject object{.grants = std::move(grants)};
  UpdateGrantees(grantees, privileges, is_grant, object);
  grants = std::move(object.grants);
}

// `privileges` are those of `statement` on the whole relation.
Result<ColumnGrants> ComputeColumnGrants(const ast::GrantPrivileges& statement,
                                         const ast::NameList& grantees, const Relation& relation,
                                         PrivilegeMask privileges) {
  ColumnGrants column_grants = ListColumnGrants(relation);
  if (!statement.is_grant) {
    for (auto& [position, grants] : column_grants)
      UpdateGrantees(grantees, privileges, /*is_grant=*/false, grants);
  }
  for (const auto& [name, columns] : statement.column_privileges) {
    RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
    ASSIGN_OR_RETURN(const PrivilegeMask column_privileges,
                     ResolvePrivileges(name.empty() ? ast::NameList() : ast::NameList{name},
                                       kColumnPrivileges, "column"));
    for (const std::string& column : columns) {
      const std::optional<ColumnPosition> position = relation.FindColumn(column);
      if (!position) {
        return MakeError(sql_state::kUndefinedColumn,
                         R"(column "{}" of relation "{}" does not exist)", column,
                         relation.GetName());
      }
      UpdateGrantees(grantees, column_privileges, statement.is_grant, column_grants[*position]);
    }
  }
  std::erase_if(column_grants, [](const auto& entry) { return entry.second.empty(); });
  return column_grants;
}

void UpdateDefaultGrants(const ast::NameList& grantees, PrivilegeMask privileges, bool is_grant,
                         DefaultPrivileges& entry) {
  if (entry.schema_id != 0) return UpdateGrantees(grantees, privileges, is_grant, entry.grants);
  OwnedObject object{.owner = entry.owner, .grants = std::move(entry.grants)};
  UpdateGrantees(grantees, privileges, is_grant, object);
  object.grants.erase(entry.owner);
  entry.grants = std::move(object.grants);
}

Grants GetUnchangedGrants(const DefaultPrivileges& entry) {
  return entry.schema_id == 0 ? GetInitialGrants(static_cast<char>(entry.object_type)) : Grants();
}

}  // namespace

Result<std::vector<ObjectId>> DdlEditor::ResolveGrantObjects(
    const ast::GrantPrivileges& statement) const {
  const bool is_for_sequences = statement.kind == ObjectKind::kSequence;
  std::vector<ObjectId> ids;
  for (const ast::QualifiedName& name : statement.objects) {
    if (statement.kind != ObjectKind::kSchema && !statement.is_all_in_schemas) {
      ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(*catalog_, options_.access, name));
      if (relation.index != nullptr || (is_for_sequences && relation.sequence == nullptr)) {
        return MakeError(sql_state::kWrongObjectType, "\"{}\" is not a {}", name.name,
                         ast::GetKindName(statement.kind));
      }
      ids.push_back(relation.GetId());
      continue;
    }
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(name.name));
    if (!statement.is_all_in_schemas) {
      ids.push_back(schema->id);
      continue;
    }
    // Every role may read the system relations, through a grant to PUBLIC that is not stored.
    if ((schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) &&
        !statement.is_grant && !is_for_sequences &&
        std::ranges::count(statement.grantees, kPublicRole) > 0) {
      return MakeError(
          sql_state::kFeatureNotSupported,
          R"(revoking privileges on the system relations of schema "{}" from PUBLIC is not supported)",
          schema->name);
    }
    for (const OwnedObject* object : ListOwnedObjects(*catalog_)) {
      const Relation relation = catalog_->FindRelation(object->id);
      if (object->schema_id != schema->id || !relation.Exists()) continue;
      if ((relation.sequence != nullptr) == is_for_sequences) ids.push_back(object->id);
    }
  }
  return ids;
}

Status DdlEditor::Apply(const ast::GrantPrivileges& statement) {
  ASSIGN_OR_RETURN(const std::vector<ObjectId> ids, ResolveGrantObjects(statement));
  ast::NameList grantees;
  for (const std::string& name : statement.grantees) {
    ASSIGN_OR_RETURN(grantees.emplace_back(), name == kPublicRole ? name : ResolveRole(name));
  }
  if (statement.default_scope) return GrantByDefault(statement, grantees);
  for (const std::string& name : statement.databases)
    RETURN_IF_ERROR(GrantOnDatabase(statement, grantees, name));
  for (const ObjectId id : ids) {
    const auto* stored_schema = catalog_->Find<SchemaDefinition>(id);
    if (stored_schema == nullptr) {
      RETURN_IF_ERROR(GrantOnRelation(statement, grantees, catalog_->FindRelation(id)));
      continue;
    }
    SchemaDefinition schema = *stored_schema;
    RETURN_IF_ERROR(CheckOwner(schema, "schema"));
    ASSIGN_OR_RETURN(
        const PrivilegeMask privileges,
        ResolvePrivileges(statement.privileges, GetDefaultObjectType('n').privileges, "schema"));
    UpdateGrantees(grantees, privileges, statement.is_grant, schema);
    Store(id, schema);
  }
  return {};
}

Status DdlEditor::GrantOnRelation(const ast::GrantPrivileges& statement,
                                  const ast::NameList& grantees, const Relation& relation) {
  OwnedObject header = relation.GetOwnedObject();
  RETURN_IF_ERROR(CheckOwner(header, relation.GetKindName()));
  PrivilegeMask privileges = 0;
  if (!statement.privileges.empty() || statement.column_privileges.empty()) {
    ASSIGN_OR_RETURN(
        privileges,
        ResolvePrivileges(statement.privileges,
                          GetDefaultObjectType(relation.sequence != nullptr ? 'S' : 'r').privileges,
                          relation.GetKindName()));
    UpdateGrantees(grantees, privileges, statement.is_grant, header);
  }
  ASSIGN_OR_RETURN(const ColumnGrants column_grants,
                   ComputeColumnGrants(statement, grantees, relation, privileges));
  const auto store = [&](auto definition) {
    definition.grants = header.grants;
    definition.column_grants = column_grants;
    Store(header.id, definition);
  };
  if (relation.table != nullptr) {
    store(*relation.table);
  } else if (relation.view != nullptr) {
    store(*relation.view);
  } else {
    StoreObject(relation, header);
  }
  return {};
}

Status DdlEditor::GrantOnDatabase(const ast::GrantPrivileges& statement,
                                  const ast::NameList& grantees, const std::string& name) {
  ASSIGN_OR_RETURN(const DatabaseDefinition* stored,
                   ResolveDatabase(*catalog_, name, options_.access.configured_database_name));
  ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                   ResolvePrivileges(statement.privileges, kDatabasePrivileges, "database"));
  Status status = CheckClusterVersionIsActive(6);
  if (status.IsOk()) status = CheckDatabaseOwner(stored->id, "change the privileges on a database");
  // Release 0.5.0 accepts this statement from any role.
  if (!status.IsOk() && statement.is_grant && privileges == kConnectPrivilege) {
    AddNotice(sql_state::kWarning, fmt::format(R"(no privileges were granted for "{}")", name));
    return {};
  }
  RETURN_IF_ERROR(status);
  OwnedObject object = DescribeDatabase(*stored, name);
  UpdateGrantees(grantees, privileges, statement.is_grant, object);
  DatabaseDefinition database = *stored;
  database.grants = std::move(object.grants);
  Store(database.id, database);
  return {};
}

Status DdlEditor::GrantByDefault(const ast::GrantPrivileges& statement,
                                 const ast::NameList& grantees) {
  RETURN_IF_ERROR(CheckClusterVersionIsActive(6));
  const auto& [owner_names, schema_names, object_type] = *statement.default_scope;
  const DefaultObjectType& type = GetDefaultObjectType(object_type);
  ASSIGN_OR_RETURN(const PrivilegeMask privileges,
                   ResolvePrivileges(statement.privileges, type.privileges, type.name));
  if (object_type == 'n' && !schema_names.empty()) {
    return MakeError(sql_state::kInvalidGrantOperation,
                     "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  }
  std::vector<ObjectId> schema_ids;
  for (const std::string& name : schema_names) {
    ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveSchema(name));
    // The temporary schemas of all sessions have the same ID.
    if (IsTemporaryId(schema->id))
      return MakeError(sql_state::kFeatureNotSupported,
                       "default privileges in the temporary schema are not supported");
    schema_ids.push_back(schema->id);
  }
  if (schema_ids.empty()) schema_ids.push_back(0);
  std::vector<DefaultPrivileges> entries = ListDefaultPrivileges(*catalog_);
  for (const std::string& name : owner_names.empty() ? ast::NameList{""} : owner_names) {
    ASSIGN_OR_RETURN(const std::string owner, ResolveOwner(name));
    for (const ObjectId schema_id : schema_ids) {
      auto entry = std::ranges::find_if(entries, [&](const DefaultPrivileges& other) {
        return other.owner == owner && other.schema_id == schema_id &&
               static_cast<char>(other.object_type) == type.code;
      });
      if (entry == entries.end()) {
        entry = entries.insert(entry,
                               {AllocateId(), owner, schema_id, static_cast<uint8_t>(type.code)});
        entry->grants = GetUnchangedGrants(*entry);
      }
      UpdateDefaultGrants(grantees, privileges, statement.is_grant, *entry);
      if (entry->grants == GetUnchangedGrants(*entry)) entries.erase(entry);
    }
  }
  DatabaseDefinition database = GetDatabase(*catalog_, catalog_->GetDatabaseId());
  database.default_privileges = std::move(entries);
  Store(database.id, database);
  return {};
}

}  // namespace snapshard::sql
