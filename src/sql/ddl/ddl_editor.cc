#include "sql/ddl/ddl_editor.h"

#include <algorithm>

#include "common/codec.h"
#include "common/computation.h"
#include "sql/catalog/function_versions.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/catalog/sequence_state.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/ddl/views.h"
#include "sql/types/text.h"
#include "txn/catalog_limit.h"

namespace snapshard::sql {
namespace {

constexpr size_t kObjectCost = 10'000;     // For AddWork(): to store or drop one definition.
constexpr int64_t kDecodedSizeFactor = 2;  // Relative to the encoded size of a definition.

// Shortens the longer part first, as PostgreSQL does.
std::string JoinName(std::string_view table, std::string_view detail, std::string_view suffix) {
  const size_t available_size = kMaxNameSize - suffix.size() - (detail.empty() ? 1 : 2);
  size_t table_size = table.size();
  size_t detail_size = detail.size();
  while (table_size + detail_size > available_size) {
    --(table_size > detail_size ? table_size : detail_size);
  }
  return fmt::format("{}{}{}_{}", TruncateUtf8(table, table_size), detail.empty() ? "" : "_",
                     TruncateUtf8(detail, detail_size), suffix);
}

}  // namespace

Status DdlEditor::Apply(const ast::Ddl& statement) {
  // An object of a role that is not in the catalog would count as the administrator's.
  const AccessContext& access = options_.access;
  if (!access.is_administrator && catalog_->FindRole(access.role) == nullptr) {
    return MakeError(sql_state::kUndefinedObject, R"(the current role "{}" was dropped)",
                     access.role);
  }
  // A text view would not follow the changes of the statement.
  ApplyChange(PlanViewResolution(*catalog_).change);
  const size_t max_size = std::max(kMaxCatalogSize, catalog_->GetEncodedSize());
  const Catalog old_catalog = *catalog_;
  Status status = std::visit([&](const auto& node) { return Apply(node); }, statement.node);
  // The statement may have created the object of a literal.
  if (status.IsOk()) ApplyChange(PlanViewResolution(*catalog_).change);
  if (status.IsOk()) UpdatePartitionCopies();
  // A release after the computation would not lower the share of its transaction.
  replacement_charge_.SetSize(0);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(CheckTemporaryObjects(old_catalog));
  RETURN_IF_ERROR(CheckPartitionedTables(old_catalog));
  for (const ObjectId id : reservable_table_ids_) {
    if (const auto* table = catalog_->Find<TableDefinition>(id))
      RETURN_IF_ERROR(CheckReservableColumns(*table));
  }
  RETURN_IF_ERROR(FinishChange());
  RETURN_IF_ERROR(CheckPublishedWrites(old_catalog));
  RecordEndedRoutes(old_catalog);
  if (catalog_->GetEncodedSize() <= max_size) return {};
  return MakeError(
      sql_state::kProgramLimitExceeded,
      "the definitions of all objects would take {} bytes, above the limit of {} bytes",
      catalog_->GetEncodedSize(), kMaxCatalogSize);
}

Status DdlEditor::Apply(const ast::DoBlock& block) {
  // A statement that fails can leave its editor with a part of its changes.
  DdlEditor trial(*catalog_, options_);
  if (!trial.Apply(*block.statement).HasCode(sql_state::kDuplicateObject))
    return Apply(*block.statement);
  opened_table_ids_.merge(trial.opened_table_ids_);
  target_id_ = trial.target_id_;
  for (const TableDefinition* table : catalog_->ListTablesWithBuilds())
    depends_on_build_ |= opened_table_ids_.contains(table->id);
  return {};
}

BindContext DdlEditor::GetBindContext() const {
  return {.catalog = *catalog_,
          .access = options_.access,
          .allows_parameters = false,
          .settings = &options_.evaluation.settings};
}

Status DdlEditor::FinishChange() {
  UpdatePartitionCopies();
  for (const StorageId id : dropped_storage_ids_) {
    if (!catalog_->IsStorageUsed(id)) continue;
    return MakeError(sql_state::kInternalError,
                     "the change would drop storage {}, which a table or an index still uses", id);
  }
  return {};
}

void DdlEditor::ApplyChange(const CatalogChange& change) {
  std::ranges::copy(change.dropped_storage_ids, std::back_inserter(dropped_storage_ids_));
  for (const auto& [id, bytes] : change.definitions) {
    replaced_definitions_.push_back(catalog_->Retain(id));
    if (bytes && replaced_definitions_.back() != nullptr)
      replacement_charge_.AddSize(kDecodedSizeFactor * std::ssize(*bytes));
    // Store() decides for a changed sequence. One that is dropped as a dependent needs no lock.
    if (drop_targets_.contains(id) || catalog_->Find<SequenceDefinition>(id) == nullptr)
      AddAffectedTable(id);
    AddWork(kObjectCost);
  }
  CHECK_OK(catalog_->Apply(change));  // It decodes only what this class has just encoded.
}

void DdlEditor::AddAffectedTable(ObjectId id) {
  if (catalog_->IsCommitted(id) &&
      (catalog_->Find<TableDefinition>(id) || catalog_->Find<SequenceDefinition>(id)))
    affected_table_ids_.insert(id);
}

void DdlEditor::Store(ObjectId id, const CatalogObject& object) {
  if (const auto* sequence = std::get_if<SequenceDefinition>(&object)) {
    // A change of only the owner, the grants or the comment blocks no draw.
    const auto* old_sequence = catalog_->Find<SequenceDefinition>(id);
    if (old_sequence != nullptr && !AreSequencesEquivalent(*old_sequence, *sequence))
      AddAffectedTable(id);
  }
  const auto* table = std::get_if<TableDefinition>(&object);
  if (table != nullptr && table->IsPartitioned()) {
    const auto old_table = catalog_->GetTable(id);
    StorePartitionedTable(*table);
    // The partitions belong to the publications of their parent's schema.
    if (old_table != nullptr && old_table->schema_id != table->schema_id) UpdatePublishedTables();
    return;
  }
  StoreUnchanged(id, object);
  if (table == nullptr || table->parent_id == 0) return;
  changed_parent_ids_.insert(table->parent_id);
  outdated_parent_ids_.insert(table->parent_id);
}

void DdlEditor::StoreUnchanged(ObjectId id, const CatalogObject& object) {
  const auto* table = std::get_if<TableDefinition>(&object);
  if (table != nullptr && std::ranges::any_of(table->columns, &ColumnDefinition::is_reservable))
    reservable_table_ids_.insert(id);
  const auto is_current = [&](const TableDefinition& definition) {
    return definition.published_actions == ComputePublishedActions(*catalog_, definition);
  };
  if (table == nullptr ||
      (is_current(*table) && std::ranges::all_of(table->partitions, is_current)))
    return ApplyChange({.definitions = {{id, Encode(object)}}});
  TableDefinition copy = *table;
  copy.published_actions = ComputePublishedActions(*catalog_, copy);
  for (TableDefinition& partition : copy.partitions)
    partition.published_actions = ComputePublishedActions(*catalog_, partition);
  ApplyChange({.definitions = {{id, Encode(CatalogObject(std::move(copy)))}}});
}

void DdlEditor::StoreTable(TableDefinition table) {
  std::set<ObjectId> parent_ids;
  for (const auto* version : {catalog_->Find<TableDefinition>(table.id), &std::as_const(table)}) {
    if (version == nullptr) continue;
    for (const ForeignKeyDefinition& key : version->foreign_keys) {
      if (version->OwnsKey(key)) parent_ids.insert(key.referenced_table_id);
    }
  }
  std::ranges::sort(table.checks, {}, &CheckDefinition::name);
  ApplyDomains(table);
  Store(table.id, table);
  for (const ObjectId parent_id : parent_ids) {
    const auto referenced = catalog_->GetTable(parent_id);
    std::vector<ForeignKeyDefinition> keys = referenced->incoming_foreign_keys;
    const auto is_replaced = [&](const ForeignKeyDefinition& key) {
      return table.OwnsKey(key) && key.referenced_table_id == parent_id;
    };
    std::erase_if(keys, is_replaced);
    std::ranges::copy_if(table.foreign_keys, std::back_inserter(keys), is_replaced);
    std::ranges::sort(keys, {}, &ForeignKeyDefinition::id);
    // A needless change would abort the parent's writers.
    if (Encode(keys) == Encode(referenced->incoming_foreign_keys)) continue;
    TableDefinition parent = *referenced;
    parent.incoming_foreign_keys = std::move(keys);
    // In earlier releases, a direct reference to a partition has replaced its inherited ones.
    if (parent.parent_id != 0) InheritForeignKeys(*catalog_->GetTable(parent.parent_id), parent);
    Store(parent_id, parent);
  }
  if (table.IsPartitioned() && !table.foreign_keys.empty()) AdoptForeignKeys(table);
}

// Replaces the header of a table, a view or a sequence.
void DdlEditor::StoreObject(const Relation& relation, const OwnedObject& header) {
  const auto store = [&](auto definition) {
    static_cast<OwnedObject&>(definition) = header;
    Store(header.id, definition);
  };
  if (relation.table != nullptr) store(*relation.table);
  if (relation.view != nullptr) store(*relation.view);
  if (relation.sequence != nullptr) store(*relation.sequence);
}

void DdlEditor::AddNotice(SqlState code, std::string message) {
  notices_.push_back({.code = code, .message = std::move(message)});
}

Status DdlEditor::SkipOrFail(bool is_skipped, Error error) {
  if (!is_skipped) return error;
  const bool is_duplicate = error.message.ends_with("exists");
  AddNotice(is_duplicate ? error.code : sql_state::kSuccessfulCompletion,
            error.message + ", skipping");
  return {};
}

Status DdlEditor::CheckOwner(const OwnedObject& object, std::string_view kind) const {
  if (object.id < kFirstUserObjectId && object.id != kPublicSchemaId) {
    return MakeError(sql_state::kInsufficientPrivilege,
                     "permission denied: \"{}\" is a system catalog", object.name);
  }
  if (HasRole(*catalog_, options_.access, object.owner)) return {};
  const auto* schema = catalog_->Find<SchemaDefinition>(object.schema_id);
  if (is_drop_statement_ && schema != nullptr && HasRole(*catalog_, options_.access, schema->owner))
    return {};
  return MakeError(sql_state::kInsufficientPrivilege, "must be owner of {} {}", kind, object.name);
}

Result<const SchemaDefinition*> DdlEditor::ResolveSchema(const std::string& name) const {
  if (const SchemaDefinition* schema = catalog_->FindSchema(name)) return schema;
  return MakeError(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Result<const SchemaDefinition*> DdlEditor::ResolveCreationSchema(const ast::QualifiedName& name,
                                                                 bool allows_temporary) const {
  if (IsInTemporarySchema(name)) {
    if (allows_temporary) return &GetTemporarySchema();
    return MakeError(sql_state::kFeatureNotSupported,
                     "only a new table or sequence is supported in the temporary schema");
  }
  const SchemaDefinition* schema = nullptr;
  if (!name.schema.empty()) {
    ASSIGN_OR_RETURN(schema, ResolveSchema(name.schema));
  } else if (const auto schemas = GetSearchSchemas(*catalog_, options_.access); !schemas.empty()) {
    schema = schemas.front();
  } else {
    return MakeError(sql_state::kInvalidSchemaName, "no schema has been selected to create in");
  }
  if (schema->id == kSystemSchemaId || schema->id == kInformationSchemaId) {
    return MakeError(sql_state::kInsufficientPrivilege, "permission denied to create \"{}.{}\"",
                     schema->name, name.name);
  }
  RETURN_IF_ERROR(CheckPrivilege(*catalog_, options_.access, *schema, kCreatePrivilege, "schema"));
  return schema;
}

Status DdlEditor::CheckRelationNameIsFree(ObjectId schema_id, const std::string& name) const {
  if (!catalog_->FindRelation(schema_id, name).Exists()) return {};
  return MakeError(sql_state::kDuplicateTable, "relation \"{}\" already exists", name);
}

Result<std::optional<OwnedObject>> DdlEditor::PrepareRelation(const ast::QualifiedName& name,
                                                              bool has_if_not_exists,
                                                              bool has_row_type) {
  ASSIGN_OR_RETURN(const SchemaDefinition* schema,
                   ResolveCreationSchema(name, /*allows_temporary=*/true));
  target_id_ = schema->id;
  if (HasTemporaryTarget()) RETURN_IF_ERROR(PrepareTemporarySchema());
  if (const Status status = CheckRelationNameIsFree(schema->id, name.name); !status.IsOk()) {
    RETURN_IF_ERROR(SkipOrFail(has_if_not_exists && status.HasCode(sql_state::kDuplicateTable),
                               status.GetError()));
    return std::nullopt;
  }
  if (has_row_type) RETURN_IF_ERROR(CheckTypeNameIsFree(schema->id, name.name));
  OwnedObject header{AllocateId(), schema->id, name.name, options_.access.role};
  ApplyDefaultPrivileges(*catalog_, has_row_type ? 'r' : 'S', header);
  return std::optional(std::move(header));
}

Result<Relation> DdlEditor::OpenRelation(const ast::QualifiedName& name,
                                         std::optional<ast::ObjectKind> kind, bool has_if_exists) {
  has_only_ |= name.has_only;
  if (!name.schema.empty() && !has_if_exists)
    RETURN_IF_ERROR(ResolveSchema(name.schema).GetStatus());
  ASSIGN_OR_RETURN(const Relation relation, LookUpRelation(*catalog_, options_.access, name));
  if (!relation.Exists()) {
    RETURN_IF_ERROR(SkipOrFail(
        has_if_exists,
        MakeError(sql_state::kUndefinedTable, "relation \"{}\" does not exist", name.ToString())));
    return relation;
  }
  if (kind && std::string_view(ast::GetKindName(*kind)) != relation.GetKindName()) {
    return MakeError(sql_state::kWrongObjectType, "\"{}\" is not {} {}", name.name,
                     kind == ast::ObjectKind::kIndex ? "an" : "a", ast::GetKindName(*kind));
  }
  RETURN_IF_ERROR(CheckOwner(relation.GetOwnedObject(),
                             relation.table != nullptr ? "table" : relation.GetKindName()));
  target_id_ = relation.GetId();
  if (relation.table != nullptr && catalog_->IsCommitted(relation.table->id))
    opened_table_ids_.insert(relation.table->id);
  return relation;
}

std::string DdlEditor::ChooseName(const TableDefinition& table, std::string_view detail,
                                  std::string_view suffix, bool is_unique_in_schema) const {
  std::string name = JoinName(table.name, detail, suffix);
  std::vector<const TableDefinition*> tables;
  if (is_unique_in_schema) tables = catalog_->List<TableDefinition>();
  const auto has_name = [&](const TableDefinition* other) {
    return other->schema_id == table.schema_id && other->id != table.id &&
           HasConstraint(*other, name);
  };
  for (int number = 1; HasConstraint(table, name) || std::ranges::any_of(tables, has_name) ||
                       std::ranges::count(table.indexes, name, &IndexDefinition::name) > 0 ||
                       catalog_->FindRelation(table.schema_id, name).Exists();
       ++number) {
    name = JoinName(table.name, detail, fmt::format("{}{}", suffix, number));
  }
  return name;
}

bool DdlEditor::HasConstraint(const TableDefinition& table, std::string_view name) {
  bool is_found = false;
  VisitConstraints(table, [&](const auto& member) { is_found |= member.name == name; });
  return is_found;
}

Error DdlEditor::MakeMissingConstraintError(const TableDefinition& table, std::string_view name) {
  return MakeError(sql_state::kUndefinedObject,
                   "constraint \"{}\" of relation \"{}\" does not exist", name, table.name);
}

Result<ColumnPosition> DdlEditor::ResolveColumn(const TableDefinition& table,
                                                const std::string& name) {
  if (const auto position = table.FindColumn(name)) return *position;
  return MakeError(sql_state::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                   name, table.name);
}

Status DdlEditor::FinishBuild(TransactionId builder_id, bool is_successful) {
  const auto is_built = [&](const auto& member) { return member.builder_id == builder_id; };
  for (const TableDefinition* listed : catalog_->ListTablesWithBuilds()) {
    bool is_affected = false;
    VisitMembers(*listed, [&](const auto& member) { is_affected |= is_built(member); });
    if (!is_affected) continue;
    TableDefinition table = CopyTable(listed->id);
    if (!is_successful) {
      for (const IndexDefinition& index : table.indexes) {
        if (is_built(index)) ApplyChange({.dropped_storage_ids = {index.storage_id}});
      }
      std::erase_if(table.indexes, is_built);
      std::erase_if(table.checks, is_built);
      std::erase_if(table.foreign_keys, is_built);
    }
    std::erase_if(table.checks, [&](const CheckDefinition& check) {
      if (!is_built(check) || !check.not_null_column) return false;
      table.columns[*check.not_null_column].is_not_null = true;
      return true;
    });
    for (IndexDefinition& index : table.indexes) {
      if (is_built(index)) index.build_progress.reset();
    }
    VisitMembers(table, [&](auto& member) {
      if (!is_built(member)) return;
      if (member.state == BuildState::kBuilding) member.state = BuildState::kValid;
      member.builder_id = kInvalidTransactionId;
    });
    StoreTable(std::move(table));
  }
  return FinishChange();
}

Status DdlEditor::SetBuildProgress(ObjectId index_id, TransactionId builder_id,
                                   const BuildProgress& progress) {
  const Relation relation = catalog_->FindRelation(index_id);
  const TransactionId old_builder_id = relation.index->builder_id;
  std::vector<ObjectId> table_ids = {relation.table->id};
  if (builder_id != old_builder_id)
    std::ranges::copy(ListPartitionIds(table_ids[0]), std::back_inserter(table_ids));
  for (const ObjectId table_id : table_ids) {
    TableDefinition table = CopyTable(table_id);
    for (IndexDefinition& index : table.indexes) {
      if (index.builder_id == old_builder_id) index.builder_id = builder_id;
      if (index.id == index_id) index.build_progress = progress;
    }
    StoreTable(std::move(table));
  }
  return FinishChange();
}

Status DdlEditor::AdvanceRebuild(ObjectId index_id) {
  TableDefinition table = *catalog_->FindRelation(index_id).table;
  IndexDefinition& index = *std::ranges::find(table.indexes, index_id, &IndexDefinition::id);
  CHECK(index.NeedsRebuild());
  if (index.state == BuildState::kStale) {
    ApplyChange({.dropped_storage_ids = {std::exchange(index.storage_id, AllocateId())}});
    index.function_version = kFunctionVersion;
    index.state = BuildState::kRebuilding;
  } else {
    index.state = BuildState::kValid;
  }
  StoreTable(std::move(table));
  return FinishChange();
}

}  // namespace snapshard::sql
