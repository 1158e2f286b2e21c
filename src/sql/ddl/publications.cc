// Publications and replica identities.

#include "sql/catalog/publications.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/cluster_version.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {
namespace {

using Kind = ast::PublicationCommand::Kind;

Error MakeMissingPublicationError(std::string_view name) {
  return MakeError(sql_state::kUndefinedObject, R"(publication "{}" does not exist)", name);
}

Result<uint8_t> ParseActions(const std::string& text) {
  uint8_t actions = 0;
  for (const auto word : absl::StrSplit(text, ',', absl::SkipWhitespace())) {
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(word));
    const size_t bit =
        std::ranges::find(kPublishedActionNames, name) - kPublishedActionNames.begin();
    if (bit == kPublishedActionNames.size()) {
      return MakeError(sql_state::kSyntaxError,
                       R"(unrecognized value for publication option "publish": "{}")", name);
    }
    actions |= 1 << bit;
  }
  return actions;
}

Status ApplyOptions(const ast::PublicationCommand& statement, PublicationDefinition& publication) {
  std::set<std::string_view> names;
  for (const auto& [name, text] : statement.options) {
    if (!names.insert(name).second)
      return MakeError(sql_state::kSyntaxError, "conflicting or redundant options");
    if (name == "publish") {
      ASSIGN_OR_RETURN(publication.actions, ParseActions(text));
    } else if (name == "publish_via_partition_root") {
      const Result<Value> value = ParseText(TypeId::kBool, text, {});
      if (!value.IsOk())
        return MakeError(sql_state::kSyntaxError, "{} requires a Boolean value", name);
      publication.is_via_partition_root = value->AsBool();
    } else {
      return MakeError(sql_state::kSyntaxError, R"(unrecognized publication parameter: "{}")",
                       name);
    }
  }
  return {};
}

bool HasSchemaMember(const Catalog& catalog, const PublicationDefinition& publication) {
  return std::ranges::any_of(publication.member_ids, [&](ObjectId id) {
    return catalog.Find<SchemaDefinition>(id) != nullptr;
  });
}

// Adds the effect of one statement. `is_written` tells whether the transaction has written the
// table under its own ID or that of its parent in `old_table`.
LoggedWriteState UpdateLoggedWriteState(LoggedWriteState state, const TableDefinition& old_table,
                                        const TableDefinition& table, bool is_written) {
  state.is_logged = true;
  state.is_written |= is_written;
  for (const IndexDefinition& index : old_table.indexes) {
    if (!index.is_unique) continue;
    VisitIndexColumns(index,
                      [&](ColumnPosition position) { state.key_positions.insert(position); });
  }
  const bool had_identity = HasReplicaIdentity(old_table);
  if (table.truncation_id != old_table.truncation_id) {
    state.is_rewritten = state.has_other_identity = false;
  } else if (state.is_written) {
    state.is_rewritten |= table.storage_id != old_table.storage_id;
    state.has_other_identity |=
        had_identity && (table.replica_identity != old_table.replica_identity ||
                         ListIdentityKeyColumns(table) != ListIdentityKeyColumns(old_table));
  }
  if (had_identity != HasReplicaIdentity(table))
    state.may_lack_identity = had_identity || state.is_written;
  return state;
}

// Returns the tables of `old_catalog` whose routes may differ in `catalog`.
std::set<ObjectId> ListReroutedTables(const Catalog& old_catalog, const Catalog& catalog) {
  std::set<ObjectId> ids;
  for (const ObjectId id : catalog.ListChangesSince(old_catalog)) {
    if (old_catalog.Find<PublicationDefinition>(id) != nullptr ||
        catalog.Find<PublicationDefinition>(id) != nullptr) {
      for (const auto* table : old_catalog.List<TableDefinition>()) ids.insert(table->id);
      break;
    }
    if (const auto* table = old_catalog.Find<TableDefinition>(id)) {
      ids.insert(id);
      for (const TableDefinition& partition : table->partitions) ids.insert(partition.id);
    }
  }
  return ids;
}

bool HasRoute(const Catalog& catalog, ObjectId table_id, ObjectId publication_id,
              PublishedRoute route) {
  const auto* table = catalog.Find<TableDefinition>(table_id);
  const auto* publication = catalog.Find<PublicationDefinition>(publication_id);
  return table != nullptr && publication != nullptr &&
         ContinuesRoute(*table, FindPublishedRoute(catalog, *publication, *table), route);
}

bool IsTruncated(const Catalog& old_catalog, const Catalog& catalog, ObjectId table_id) {
  const auto* table = catalog.Find<TableDefinition>(table_id);
  return table != nullptr &&
         table->truncation_id != old_catalog.Find<TableDefinition>(table_id)->truncation_id;
}

// Whether a publication sends the earlier writes to `old_table` in a way that `catalog` does not.
bool HasEndedRoute(const Catalog& old_catalog, const Catalog& catalog,
                   const TableDefinition& old_table) {
  if (old_table.IsPartitioned()) return false;
  const bool is_truncated = IsTruncated(old_catalog, catalog, old_table.id);
  return std::ranges::any_of(old_catalog.ListPublications(), [&](const auto* publication) {
    const PublishedRoute route = FindPublishedRoute(old_catalog, *publication, old_table);
    if (route.target_id == 0) return false;
    if (!is_truncated) return !HasRoute(catalog, old_table.id, publication->id, route);
    return (route.actions & kPublishTruncate) == 0 ||
           !IsTruncated(old_catalog, catalog, route.target_id);
  });
}

// Whether a publication would send the earlier writes to `old_table`, which it did
// not have, because they were logged for another one.
bool HasStartedRoute(const Catalog& old_catalog, const Catalog& catalog,
                     const TableDefinition& old_table) {
  const auto* table = catalog.Find<TableDefinition>(old_table.id);
  if (table == nullptr || table->IsPartitioned()) return false;
  const LoggedWriteState state = old_catalog.GetLoggedWriteState(table->id);
  const bool is_logged = old_table.published_actions != 0 || state.is_logged;
  if (old_catalog.IsCommitted(table->id)
          ? !is_logged
          : !(is_logged || state.is_split) || GetActiveClusterVersion() < 6)
    return false;
  return std::ranges::any_of(catalog.ListPublications(), [&](const auto* publication) {
    const auto* old_publication = old_catalog.Find<PublicationDefinition>(publication->id);
    return FindPublishedTable(catalog, *publication, *table) != nullptr &&
           (old_publication == nullptr ||
            FindPublishedTable(old_catalog, *old_publication, old_table) == nullptr);
  });
}

// Marks each table whose keys a consumer can have under the same name as those of a table in
// `ended_ids`: the partitions of it or its parent, and the tables that DDL has changed while they
// were published, if `includes_logged_tables`. Returns those that were not marked yet.
std::vector<ObjectId> SplitTables(const Catalog& old_catalog, const std::set<ObjectId>& ended_ids,
                                  bool includes_logged_tables, Catalog& catalog) {
  std::set<ObjectId> parent_ids;
  for (const ObjectId id : ended_ids) {
    const ObjectId parent_id = old_catalog.Find<TableDefinition>(id)->parent_id;
    parent_ids.insert(parent_id != 0 ? parent_id : id);
  }
  std::vector<ObjectId> split_ids;
  for (const TableDefinition* table : old_catalog.List<TableDefinition>()) {
    LoggedWriteState state = catalog.GetLoggedWriteState(table->id);
    if (state.is_split || table->IsPartitioned() ||
        !((includes_logged_tables && state.is_logged) || ended_ids.contains(table->id) ||
          parent_ids.contains(table->parent_id)))
      continue;
    state.is_split = true;
    catalog.SetLoggedWriteState(table->id, std::move(state));
    split_ids.push_back(table->id);
  }
  return split_ids;
}

}  // namespace

Status DdlEditor::Apply(const ast::PublicationCommand& statement) {
  if (statement.kind == Kind::kDrop) return DropPublications(statement);
  const std::string& name = statement.names.front();
  PublicationDefinition publication;
  if (statement.kind == Kind::kCreate) {
    RETURN_IF_ERROR(CheckSuperuser("create publication"));
    publication = {{.id = AllocateId(), .name = name, .owner = options_.access.role},
                   statement.is_for_all_tables};
  } else if (const PublicationDefinition* existing = catalog_->FindPublication(name)) {
    RETURN_IF_ERROR(CheckOwner(*existing, "publication"));
    publication = *existing;
  } else {
    return MakeMissingPublicationError(name);
  }

  if (statement.kind == Kind::kRename) publication.name = statement.argument;
  if (statement.kind == Kind::kComment) publication.comment = statement.argument;
  if (const auto* other = catalog_->FindPublication(publication.name);
      other != nullptr && other->id != publication.id)
    return MakeError(sql_state::kDuplicateObject, R"(publication "{}" already exists)",
                     other->name);
  if (statement.kind == Kind::kSetOwner) {
    RETURN_IF_ERROR(ChangeOwner(publication, statement.argument));
    const RoleDefinition* owner = catalog_->FindRole(publication.owner);
    if (owner != nullptr && !owner->is_superuser &&
        (publication.is_for_all_tables || HasSchemaMember(*catalog_, publication))) {
      return MakeError(
          sql_state::kInsufficientPrivilege,
          R"(the owner of publication "{}" must be a superuser, because it is for all )"
          "tables or for a schema",
          name);
    }
  }
  RETURN_IF_ERROR(ApplyOptions(statement, publication));
  RETURN_IF_ERROR(ChangeMembers(statement, publication));
  Store(publication.id, publication);
  UpdatePublishedTables();
  return {};
}

Status DdlEditor::DropPublications(const ast::PublicationCommand& statement) {
  for (const std::string& name : statement.names) {
    if (const PublicationDefinition* publication = catalog_->FindPublication(name)) {
      RETURN_IF_ERROR(CheckOwner(*publication, "publication"));
      ApplyChange({.definitions = {{publication->id, std::nullopt}}});
    } else {
      RETURN_IF_ERROR(SkipOrFail(statement.has_if_exists, MakeMissingPublicationError(name)));
    }
  }
  UpdatePublishedTables();
  return {};
}

Status DdlEditor::ChangeMembers(const ast::PublicationCommand& statement,
                                PublicationDefinition& publication) {
  if (statement.tables.empty() && statement.schemas.empty()) return {};
  if (publication.is_for_all_tables) {
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     R"(publication "{}" is defined as FOR ALL TABLES)", publication.name);
  }
  const bool is_drop = statement.kind == Kind::kDropMembers;
  std::map<ObjectId, std::string> descriptions;
  for (const ast::QualifiedName& name : statement.tables) {
    ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(*catalog_, options_.access, name));
    if (!relation.IsWritableTable()) {
      return MakeError(sql_state::kInvalidParameterValue,
                       R"(cannot add relation "{}" to publication)", name.name);
    }
    if (!is_drop) RETURN_IF_ERROR(CheckOwner(*relation.table, "table"));
    descriptions[relation.GetId()] = fmt::format(R"(relation "{}")", name.name);
  }
  for (const std::string& name : statement.schemas) {
    if (!is_drop) RETURN_IF_ERROR(CheckSuperuser("publish the tables of a schema"));
    ASSIGN_OR_RETURN(const SchemaDefinition* schema,
                     name.empty() ? ResolveCreationSchema({}) : ResolveSchema(name));
    descriptions[schema->id] = fmt::format(R"(schema "{}")", schema->name);
  }

  std::erase_if(publication.member_ids, [&](ObjectId id) {
    return statement.kind == Kind::kSetMembers || catalog_->Retain(id) == nullptr;
  });
  for (const auto& [id, description] : descriptions) {
    if (is_drop && publication.member_ids.erase(id) == 0)
      return MakeError(sql_state::kUndefinedObject, "{} is not part of the publication",
                       description);
    if (!is_drop && !publication.member_ids.insert(id).second) {
      return MakeError(sql_state::kDuplicateObject, R"({} is already member of publication "{}")",
                       description, publication.name);
    }
  }
  return {};
}

void DdlEditor::UpdatePublishedTables() {
  std::set<ObjectId> ids;
  for (const TableDefinition* table : catalog_->List<TableDefinition>()) {
    if (table->published_actions == ComputePublishedActions(*catalog_, *table)) continue;
    ids.insert(table->id);
    if (table->parent_id != 0) ids.insert(table->parent_id);
  }
  for (const ObjectId id : ids) StoreUnchanged(id, CopyTable(id));
}

Status DdlEditor::SetReplicaIdentity(TableDefinition table, const ast::AlterTableAction& action) {
  table.replica_identity = static_cast<ReplicaIdentity>(action.replica_identity);
  table.identity_index_id = 0;
  if (table.replica_identity == ReplicaIdentity::kIndex) {
    const auto index = std::ranges::find(table.indexes, action.name, &IndexDefinition::name);
    if (index == table.indexes.end()) {
      return MakeError(sql_state::kUndefinedObject, R"(index "{}" for table "{}" does not exist)",
                       action.name, table.name);
    }
    const auto is_not_null_column = [&](const IndexKey& key) {
      return key.GetColumn() && table.columns[*key.GetColumn()].is_not_null;
    };
    if (!index->is_unique || index->predicate ||
        !std::ranges::all_of(index->keys, is_not_null_column)) {
      return Error{
          .code = sql_state::kWrongObjectType,
          .message = fmt::format(R"(cannot use index "{}" as replica identity)", action.name),
          .detail =
              "The index must be unique, immediate and not partial, and its keys "
              "must be NOT NULL columns."};
    }
    depends_on_build_ |= index->builder_id != kInvalidTransactionId;
    table.identity_index_id = index->id;
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::CheckPublishedWrites(const Catalog& old_catalog) {
  for (const ObjectId id : affected_table_ids_) {
    const auto* old_table = old_catalog.Find<TableDefinition>(id);
    const auto* table = catalog_->Find<TableDefinition>(id);
    if (table == nullptr || old_table == nullptr) continue;
    const std::vector<ColumnPosition> identity = ListIdentityKeyColumns(*table);
    for (const ColumnPosition position : identity) {
      if (table->identity_index_id == 0 || table->columns[position].is_not_null) continue;
      return MakeError(sql_state::kInvalidTableDefinition,
                       R"(column "{}" is in index used as replica identity)",
                       table->columns[position].name);
    }
    const Transaction* transaction = options_.transaction;
    LoggedWriteState state = catalog_->GetLoggedWriteState(id);
    if (transaction == nullptr || (old_table->published_actions == 0 && !state.is_logged)) continue;
    state = UpdateLoggedWriteState(
        state, *old_table, *table,
        transaction->HasWrittenTable(id) || transaction->HasWrittenTable(old_table->parent_id));
    catalog_->SetLoggedWriteState(id, state);
    const uint8_t added_actions = table->published_actions & ~old_table->published_actions;
    const bool lacks_identity = state.is_written && state.may_lack_identity &&
                                (added_actions & (kPublishUpdate | kPublishDelete)) != 0;
    if (table->published_actions == 0 ||
        !(state.is_rewritten || state.has_other_identity || lacks_identity))
      continue;
    return Error{
        .code = sql_state::kFeatureNotSupported,
        .message = fmt::format(
            R"({} published table "{}" is not supported in a transaction )"
            "that has written its rows",
            state.is_rewritten ? "rewriting" : "changing the replica identity of", table->name),
        .hint = "Commit the changes of the rows first."};
  }
  return {};
}

void DdlEditor::RecordEndedRoutes(const Catalog& old_catalog) {
  const Transaction* transaction = options_.transaction;
  if (transaction == nullptr ||
      (old_catalog.ListPublications().empty() && catalog_->ListPublications().empty()))
    return;
  IntermediateCatalog intermediate;
  IntermediateCatalog join_marker;  // See IsJoinMarker() in stream_routes.cc.
  std::set<ObjectId> ended_ids;
  ObjectId new_parent_id = 0;  // Of a committed table that the statement has attached.
  bool is_truncation = false;
  for (const ObjectId id : ListReroutedTables(old_catalog, *catalog_)) {
    const auto* old_table = old_catalog.Find<TableDefinition>(id);
    const bool is_written = catalog_->GetLoggedWriteState(id).is_written ||
                            transaction->HasWrittenTable(id) ||
                            transaction->HasWrittenTable(old_table->parent_id);
    if (is_written && HasEndedRoute(old_catalog, *catalog_, *old_table)) ended_ids.insert(id);
    if (is_written && HasStartedRoute(old_catalog, *catalog_, *old_table)) {
      if (old_catalog.IsCommitted(id)) {
        ended_ids.insert(id);
        const ObjectId parent_id = catalog_->Find<TableDefinition>(id)->parent_id;
        if (parent_id != 0 && old_table->parent_id == 0) new_parent_id = parent_id;
      } else {
        join_marker.tables.push_back({id});
      }
    }
    const bool is_truncated = IsTruncated(old_catalog, *catalog_, id);
    is_truncation |= is_truncated;
    if (is_truncated && old_table->published_actions != 0) {
      intermediate.tables.push_back({id, catalog_->Find<TableDefinition>(id)->storage_id});
    } else if (ended_ids.contains(id)) {
      intermediate.tables.push_back({id});
    }
  }
  if (new_parent_id != 0) {
    ended_ids.insert(new_parent_id);
    intermediate.tables.push_back({new_parent_id});
  }
  const bool includes_logged_tables = !ended_ids.empty();
  for (const auto& entry : join_marker.tables) ended_ids.insert(entry.id);
  intermediate.is_split = !ended_ids.empty();
  if (intermediate.is_split)
    intermediate.split_table_ids =
        SplitTables(old_catalog, ended_ids, includes_logged_tables, *catalog_);
  if (!join_marker.tables.empty())
    catalog_->AddIntermediateCatalog(old_catalog, std::move(join_marker));
  if (intermediate.is_split || !intermediate.tables.empty())
    catalog_->AddIntermediateCatalog(old_catalog, std::move(intermediate));
  if (is_truncation) catalog_->OmitFromIntermediateCatalogs(old_catalog);
}

}  // namespace snapshard::sql
