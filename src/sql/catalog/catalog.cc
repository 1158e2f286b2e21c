#include "sql/catalog/catalog.h"

#include <algorithm>

#include "common/codec.h"
#include "common/computation.h"
#include "common/functional.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/function_versions.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partition_defects.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/stored_calls.h"
#include "sql/catalog/system_view_ids.h"
#include "sql/catalog/triggers.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/virtual_table.h"

namespace snapshard::sql {
namespace {

constexpr size_t kDefinitionOverhead = 32;  // Its ID, version and size in a CatalogDelta.

// No encoded CatalogObject starts with it. A varint of the database's ID follows.
constexpr char kDatabaseTagByte = 0x7f;

bool IsInAllDatabases(std::string_view bytes) {
  static const size_t kIndexes[] = {CatalogObject(RoleDefinition()).index(),
                                    CatalogObject(DatabaseDefinition()).index()};
  return std::ranges::count(kIndexes, Decoder(bytes).Read<size_t>()) > 0;
}

std::string EncodeBuiltInSchema(ObjectId id, std::string name) {
  return Encode(
      CatalogObject(SchemaDefinition{{.id = id,
                                      .name = std::move(name),
                                      .grants = {{std::string(kPublicRole), kUsagePrivilege}}}}));
}

// These exist unless the image has another definition for their ID.
const std::map<ObjectId, std::string>& GetBuiltInDefinitions() {
  static const auto kDefinitions = [] {
    std::map<ObjectId, std::string> definitions = {
        {kSystemSchemaId, EncodeBuiltInSchema(kSystemSchemaId, "pg_catalog")},
        {kPublicSchemaId, EncodeBuiltInSchema(kPublicSchemaId, "public")},
        {kInformationSchemaId, EncodeBuiltInSchema(kInformationSchemaId, "information_schema")}};
    for (const RoleDefinition& role : ListPredefinedRoles())
      definitions[role.id] = Encode(CatalogObject(role));
    return definitions;
  }();
  return kDefinitions;
}

std::vector<ObjectId> ListReferencedIds(const CatalogObject& object) {
  std::vector<ObjectId> ids = ListUsedTypeIds(object);
  if (const auto* view = std::get_if<ViewDefinition>(&object)) {
    for (const auto& dependency : view->query.dependencies) ids.push_back(dependency.object_id);
  } else if (const auto* sequence = std::get_if<SequenceDefinition>(&object)) {
    if (sequence->owning_table_id != 0) ids.push_back(sequence->owning_table_id);
  } else if (const auto* table = std::get_if<TableDefinition>(&object)) {
    for (const auto& dependency : table->query.dependencies) ids.push_back(dependency.object_id);
    for (const PolicyDefinition& policy : table->policies) {
      for (const ExpressionPtr& expression : {policy.condition, policy.check})
        std::ranges::copy(ListCalledRoutines(expression), std::back_inserter(ids));
    }
    for (const TriggerDefinition& trigger : table->triggers) {
      ids.push_back(trigger.id);  // So that the trigger's ID finds its table.
      std::ranges::copy(ListTriggerRoutines(trigger), std::back_inserter(ids));
    }
    for (const ColumnDefinition& column : table->columns) {
      std::ranges::copy(ListNamedRelations(column.default_value), std::back_inserter(ids));
      std::ranges::copy(ListCalledRoutines(column.default_value), std::back_inserter(ids));
    }
  } else if (const auto* database = std::get_if<DatabaseDefinition>(&object)) {
    if (database->id != kDatabaseId) ids.push_back(kDatabaseId);  // For ListDatabases().
  } else if (const auto* routine = std::get_if<RoutineDefinition>(&object)) {
    return routine->event_triggers.empty() ? routine->dependency_ids
                                           : std::vector{kEventTriggerTypeId};
  }
  return ids;
}

void PrepareTextView(ViewDefinition& view) {
  UpgradeSystemViewIds(view);
  view.query.dependencies.clear();
  for (const ViewReference& reference : view.references) {
    view.query.dependencies.push_back(
        {reference.relation_id, {reference.used_columns.begin(), reference.used_columns.end()}});
  }
}

}  // namespace

std::string AddDatabaseTag(ObjectId database_id, std::string_view bytes) {
  if (database_id == kDatabaseId || bytes.starts_with(kDatabaseTagByte) || IsInAllDatabases(bytes))
    return std::string(bytes);
  return (kDatabaseTagByte + Encode(database_id)).append(bytes);
}

ObjectId RemoveDatabaseTag(std::string_view& bytes) {
  if (!bytes.starts_with(kDatabaseTagByte)) return kDatabaseId;
  Decoder decoder(bytes.substr(1));
  const auto database_id = decoder.Read<ObjectId>();
  bytes = decoder.GetRemainingBytes();
  return database_id;
}

std::vector<const OwnedObject*> ListOwnedObjects(const Catalog& catalog) {
  std::vector<const OwnedObject*> objects;
  std::ranges::copy(catalog.List<SchemaDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.List<TableDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.List<ViewDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.List<SequenceDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.List<UserTypeDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.List<RoutineDefinition>(), std::back_inserter(objects));
  std::ranges::copy(catalog.ListPublications(), std::back_inserter(objects));
  return objects;
}

ObjectId Relation::GetId() const { return index != nullptr ? index->id : GetOwnedObject().id; }

const std::string& Relation::GetName() const {
  return index != nullptr ? index->name : GetOwnedObject().name;
}

const char* Relation::GetKindName() const {
  if (index != nullptr) return "index";
  if (IsMaterializedView()) return "materialized view";
  if (sequence != nullptr) return "sequence";
  const bool is_system_view = virtual_table != nullptr && !virtual_table->query_text.empty();
  return view != nullptr || is_system_view ? "view" : "table";
}

const OwnedObject& Relation::GetOwnedObject() const {
  if (table != nullptr) return *table;
  if (view != nullptr) return *view;
  if (sequence != nullptr) return *sequence;
  CHECK(virtual_table != nullptr);
  return *virtual_table;
}

const std::string* Relation::FindColumnName(ColumnPosition position) const {
  if (view != nullptr && position < view->columns.size()) return &view->columns[position].name;
  if (!IsTable() || position >= table->columns.size() || table->columns[position].is_dropped)
    return nullptr;
  return &table->columns[position].name;
}

std::optional<ColumnPosition> Relation::FindColumn(std::string_view name) const {
  if (IsTable()) return table->FindColumn(name);
  for (size_t position = 0; view != nullptr && position < view->columns.size(); ++position) {
    if (view->columns[position].name == name) return position;
  }
  return std::nullopt;
}

Result<std::shared_ptr<const Catalog>> Catalog::Decode(const CatalogImage& image,
                                                       const Catalog* previous,
                                                       ObjectId database_id) {
  RegisterCatalogFunctions();  // Stored expressions refer to them.
  auto catalog = std::make_shared<Catalog>(previous == nullptr ? Catalog() : *previous);
  if (previous == nullptr) catalog->database_id_ = database_id;
  const auto& built_in_definitions = GetBuiltInDefinitions();
  PersistentSet<ObjectId> changed_ids;
  for (const ObjectId id : image.definitions.ListDifferences(catalog->image_.definitions)) {
    changed_ids.Set(id);
  }
  for (const ObjectId id : catalog->changed_definitions_.ListKeys()) changed_ids.Set(id);
  for (const ObjectId id : catalog->ListTemporaryIds()) changed_ids.Set(id);
  for (const auto& [id, bytes] : built_in_definitions) {
    if (catalog->entries_.Find(id) == nullptr) changed_ids.Set(id);
  }
  const std::vector<ObjectId> ids = changed_ids.ListKeys();
  for (const ObjectId id : ids) catalog->encoded_size_ -= catalog->GetDefinitionSize(id);
  catalog->image_ = image;
  catalog->changed_definitions_ = {};
  catalog->committed_entries_ = {};
  catalog->dropped_storage_ids_ = catalog->consumed_table_ids_ =
      catalog->compatible_table_ids_ = {};
  catalog->committed_parent_ids_ = {};
  catalog->stored_partition_ids_ = {};
  catalog->logged_write_states_ = {};
  catalog->intermediate_catalogs_ = {};
  catalog->intermediate_size_ = catalog->intermediate_count_ = catalog->split_index_ = 0;
  catalog->intermediate_definitions_ = {};

  // A name may have moved from one object to another, so all removals come first.
  for (const ObjectId id : ids) catalog->RemoveEntry(id);
  for (const ObjectId id : ids) {
    if (const auto* definition = image.definitions.Find(id)) {
      AddWork((*definition)->bytes.size());
      RETURN_IF_ERROR(catalog->AddEntry(id, (*definition)->bytes));
    } else if (built_in_definitions.contains(id)) {
      RETURN_IF_ERROR(catalog->AddEntry(id, built_in_definitions.at(id)));
    }
    catalog->encoded_size_ += catalog->GetDefinitionSize(id);
  }
  // Release 3f5e11b6 changes a routine without updating its stored calls.
  for (const ObjectId id : ids) {
    if (catalog->Find<RoutineDefinition>(id) == nullptr) continue;
    for (const TableDefinition* table : catalog->ListDependents<TableDefinition>(id))
      changed_ids.Set(table->id);
  }
  for (const ObjectId id : changed_ids.ListKeys()) {
    const auto* table = catalog->Find<TableDefinition>(id);
    auto updated = table == nullptr ? std::nullopt : UpdateStoredCalls(*catalog, *table);
    if (!updated) continue;
    auto entry = std::make_shared<Entry>(**catalog->entries_.Find(id));
    entry->object = *std::move(updated);
    catalog->UpdateIndexes(id, **catalog->entries_.Find(id), false);
    catalog->UpdateIndexes(id, *entry, true);
    catalog->entries_.Set(id, std::move(entry));
  }
  return catalog;
}

Status Catalog::Apply(const CatalogChange& change) {
  for (const auto& [id, bytes] : change.definitions) {
    if (changed_definitions_.Find(id) == nullptr) {
      RecordCommittedPartitions(id);
      committed_entries_.Set(id, entries_.FindOrDefault(id));
    }
    encoded_size_ -= GetDefinitionSize(id);
    RemoveEntry(id);
    compatible_table_ids_.Erase(id);
  }
  for (auto [id, bytes] : change.definitions) {
    if (bytes) bytes = AddDatabaseTag(database_id_, *bytes);
    changed_definitions_.Set(id, std::make_shared<std::optional<std::string>>(bytes));
    if (bytes) RETURN_IF_ERROR(AddEntry(id, *bytes));
    encoded_size_ += GetDefinitionSize(id);
    if (const auto* table = Find<TableDefinition>(id); table != nullptr && table->parent_id != 0)
      stored_partition_ids_.Set({table->parent_id, id});
  }
  for (const StorageId id : change.dropped_storage_ids) dropped_storage_ids_.Set(id);
  for (const ObjectId id : change.consumed_table_ids) consumed_table_ids_.Set(id);
  for (const ObjectId id : change.compatible_table_ids) compatible_table_ids_.Set(id);
  return {};
}

void Catalog::VisitUncommittedObjects(ObjectVisitor visit) const {
  committed_entries_.VisitAll([&](ObjectId id, const std::shared_ptr<const Entry>& committed) {
    if (IsTemporaryId(id)) return;
    const auto entry = entries_.FindOrDefault(id);
    visit(committed ? &committed->object : nullptr, entry ? &entry->object : nullptr);
  });
}

bool Catalog::VisitConcurrentObjects(const Catalog& newer, ObjectVisitor visit) const {
  for (const ObjectId id : image_.definitions.ListDifferences(newer.image_.definitions)) {
    bool has_conflict = changed_definitions_.Find(id) != nullptr;
    dependencies_.VisitRange({id, kTemporarySchemaId}, {id, kFirstProvisionalTemporaryId},
                             [&](const auto& /*edge*/, std::monostate) { has_conflict = true; });
    if (has_conflict) return false;
    const auto entry = entries_.FindOrDefault(id);
    const auto new_entry = newer.entries_.FindOrDefault(id);
    if (entry || new_entry)
      visit(entry ? &entry->object : nullptr, new_entry ? &new_entry->object : nullptr);
  }
  return true;
}

std::shared_ptr<const Catalog> Catalog::Rebase(const Catalog& newer) const {
  auto catalog = std::make_shared<Catalog>(*this);
  catalog->image_ = newer.image_;
  const std::vector<ObjectId> ids = image_.definitions.ListDifferences(newer.image_.definitions);
  for (const ObjectId id : ids) catalog->RemoveEntry(id);
  for (const ObjectId id : ids) {
    catalog->encoded_size_ += newer.GetDefinitionSize(id) - GetDefinitionSize(id);
    const auto entry = newer.entries_.FindOrDefault(id);
    if (entry == nullptr) continue;
    catalog->UpdateIndexes(id, *entry, /*is_added=*/true);
    catalog->entries_.Set(id, entry);
  }
  return catalog;
}

std::shared_ptr<const Catalog> Catalog::AddTemporaryObjects(const Catalog& source) const {
  auto catalog = std::make_shared<Catalog>(*this);
  for (const ObjectId id : source.ListTemporaryIds()) {
    const auto entry = source.entries_.FindOrDefault(id);
    catalog->UpdateIndexes(id, *entry, /*is_added=*/true);
    catalog->entries_.Set(id, entry);
    catalog->encoded_size_ += catalog->GetDefinitionSize(id);
  }
  return catalog;
}

void Catalog::RecordCommittedPartitions(ObjectId id) {
  const auto* table = Find<TableDefinition>(id);
  if (table == nullptr) return;
  for (const TableDefinition& partition : table->partitions)
    committed_parent_ids_.Set(partition.id, id);
}

void Catalog::AddIntermediateCatalog(const Catalog& earlier, IntermediateCatalog intermediate) {
  for (const ObjectId id :
       earlier.changed_definitions_.ListDifferences(intermediate_definitions_)) {
    if (IsTemporaryId(id)) continue;
    const auto* table = earlier.Find<TableDefinition>(id);
    if (table == nullptr || table->partitions.empty()) {
      intermediate.definitions[id] = **earlier.changed_definitions_.Find(id);
      continue;
    }
    TableDefinition parent = *table;
    parent.partitions.clear();
    intermediate.definitions[id] =
        AddDatabaseTag(database_id_, Encode(CatalogObject(std::move(parent))));
  }
  intermediate_definitions_ = earlier.changed_definitions_;
  intermediate_size_ += intermediate.ComputeSize();
  if (intermediate.is_split) split_index_ = intermediate_count_ + 1;
  intermediate_catalogs_.Set(intermediate_count_++,
                             std::make_shared<IntermediateCatalog>(std::move(intermediate)));
}

void Catalog::OmitFromIntermediateCatalogs(const Catalog& earlier) {
  for (const ObjectId id : ListChangesSince(earlier)) {
    if (intermediate_definitions_.FindOrDefault(id) ==
        earlier.changed_definitions_.FindOrDefault(id))
      intermediate_definitions_.Set(id, changed_definitions_.FindOrDefault(id));
  }
}

bool Catalog::HasUncommittedChange() const { return !changed_definitions_.IsEmpty(); }

size_t Catalog::ComputeUnsharedSize(const Catalog* base) const {
  const std::vector<ObjectId> ids =
      base == nullptr ? changed_definitions_.ListKeys()
                      : changed_definitions_.ListDifferences(base->changed_definitions_);
  size_t size = 0;
  for (const ObjectId id : ids) {
    const auto bytes = changed_definitions_.FindOrDefault(id);
    if (bytes != nullptr && bytes->has_value()) size += (*bytes)->size();
  }
  return size;
}

CatalogChange Catalog::ComputePrivilegeChange(const Catalog& newer) const {
  CatalogChange change;
  for (const ObjectId id : image_.definitions.ListDifferences(newer.image_.definitions)) {
    if (changed_definitions_.Find(id) != nullptr) continue;
    const auto* entry = entries_.Find(id);
    const auto* new_entry = newer.entries_.Find(id);
    if (new_entry == nullptr) {
      if (Find<RoleDefinition>(id) != nullptr) change.definitions[id] = std::nullopt;
      continue;
    }
    const auto add_definition = [&]<typename Definition>(const Definition& new_definition) {
      if constexpr (std::is_same_v<Definition, RoleDefinition>) {
        change.definitions[id] = Encode((*new_entry)->object);
      } else if constexpr (std::is_base_of_v<OwnedObject, Definition>) {
        if (entry == nullptr) return;
        CatalogObject object = (*entry)->object;
        auto* definition = std::get_if<Definition>(&object);
        if (definition == nullptr) return;
        bool is_changed = definition->owner != new_definition.owner ||
                          definition->grants != new_definition.grants;
        if constexpr (std::is_same_v<Definition, SchemaDefinition>) {
          is_changed |= definition->function_grants != new_definition.function_grants;
          definition->function_grants = new_definition.function_grants;
        }
        if constexpr (requires { new_definition.column_grants; }) {
          // The catalog lacks a column that was added later.
          ColumnGrants grants = new_definition.column_grants;
          grants.erase(grants.lower_bound(definition->columns.size()), grants.end());
          is_changed |= definition->column_grants != grants;
          definition->column_grants = std::move(grants);
        }
        if (!is_changed) return;
        definition->owner = new_definition.owner;
        definition->grants = new_definition.grants;
        change.definitions[id] = Encode(object);
      }
    };
    std::visit(add_definition, (*new_entry)->object);
  }
  return change;
}

CatalogChange Catalog::GetUncommittedChange() const {
  CatalogChange change{.dropped_storage_ids = dropped_storage_ids_.ListKeys(),
                       .consumed_table_ids = consumed_table_ids_.ListKeys(),
                       .base_version = GetVersion(),
                       .compatible_table_ids = compatible_table_ids_.ListKeys()};
  std::ranges::sort(change.compatible_table_ids);
  changed_definitions_.VisitAll(
      [&](ObjectId id, const auto& bytes) { change.definitions.emplace(id, *bytes); });
  intermediate_catalogs_.VisitAll([&](uint32_t /*index*/, const auto& intermediate) {
    change.intermediate_catalogs.push_back(intermediate);
  });
  committed_parent_ids_.VisitAll([&](ObjectId partition_id, ObjectId parent_id) {
    change.related_table_ids[partition_id].push_back(parent_id);
    change.related_table_ids[parent_id].push_back(partition_id);
  });
  // Other transactions write the rows of an attached table under its ID and its former parent's.
  for (const auto& [parent_id, partition_id] : stored_partition_ids_.ListKeys()) {
    const ObjectId former_parent_id = committed_parent_ids_.FindOrDefault(partition_id);
    if (former_parent_id == parent_id) continue;
    change.related_table_ids[parent_id].push_back(partition_id);
    if (former_parent_id != 0) change.related_table_ids[parent_id].push_back(former_parent_id);
  }
  return change;
}

std::shared_ptr<const void> Catalog::Retain(ObjectId id) const {
  return entries_.FindOrDefault(id);
}

std::shared_ptr<const TableDefinition> Catalog::GetTable(ObjectId id) const {
  const auto* table = Find<TableDefinition>(id);
  if (table == nullptr) return nullptr;
  return {Retain(id), table};
}

const SchemaDefinition* Catalog::FindSchema(std::string_view name) const {
  return schemas_.FindOrDefault(name == kTemporarySchemaAlias ? kTemporarySchemaName : name);
}

const RoleDefinition* Catalog::FindRole(std::string_view name) const {
  return roles_.FindOrDefault(name);
}

const PublicationDefinition* Catalog::FindPublication(std::string_view name) const {
  return publications_.FindOrDefault(name);
}

std::vector<const PublicationDefinition*> Catalog::ListPublications() const {
  std::vector<const PublicationDefinition*> publications;
  publications_.VisitAll(
      [&](std::string_view, const auto* publication) { publications.push_back(publication); });
  return publications;
}

const UserTypeDefinition* Catalog::FindType(ObjectId schema_id, std::string_view name) const {
  return types_.FindOrDefault({schema_id, name});
}

std::vector<const RoutineDefinition*> Catalog::ListRoutines(std::string_view name) const {
  std::vector<const RoutineDefinition*> routines;
  routines_.VisitRange(
      {name, 0}, {name, ~ObjectId{0}},
      [&](const auto&, const RoutineDefinition* routine) { routines.push_back(routine); });
  return routines;
}

Relation Catalog::FindRelation(ObjectId id) const {
  if (id < kFirstUserObjectId) return {.virtual_table = FindVirtualTable(id)};
  return relations_by_id_.FindOrDefault(id);
}

Relation Catalog::FindRelation(ObjectId schema_id, std::string_view name) const {
  if (schema_id == kSystemSchemaId || schema_id == kInformationSchemaId) {
    return {.virtual_table = FindVirtualTable(schema_id, name)};
  }
  return relations_by_name_.FindOrDefault(std::pair(schema_id, name));
}

std::vector<const TableDefinition*> Catalog::ListTablesWithBuilds() const {
  std::vector<const TableDefinition*> tables;
  building_table_ids_.VisitAll(
      [&](ObjectId id, std::monostate) { tables.push_back(Find<TableDefinition>(id)); });
  return tables;
}

Status Catalog::AddEntry(ObjectId id, std::string_view bytes) {
  CatalogObject object;
  if (RemoveDatabaseTag(bytes) == database_id_ || IsInAllDatabases(bytes)) {
    ASSIGN_OR_RETURN(object, snapshard::Decode<CatalogObject>(bytes));
  } else if (id == kSystemSchemaId || id == kInformationSchemaId) {
    object = *snapshard::Decode<CatalogObject>(GetBuiltInDefinitions().at(id));
  } else if (!GetBuiltInDefinitions().contains(id)) {
    return {};
  }
  if (auto* sequence = std::get_if<SequenceDefinition>(&object)) {
    sequence->committed_version = image_.GetDefinitionVersion(id);
    if (const auto* committed = image_.definitions.Find(id); committed && sequence->is_cyclic) {
      std::string_view old_bytes = (*committed)->bytes;
      RemoveDatabaseTag(old_bytes);
      ASSIGN_OR_RETURN(const auto decoded, snapshard::Decode<CatalogObject>(old_bytes));
      const auto& old = std::get<SequenceDefinition>(decoded);
      sequence->has_uncommitted_cycle =
          old.counter_id == sequence->counter_id &&
          (!old.is_cyclic || old.minimum != sequence->minimum || old.maximum != sequence->maximum);
    }
  } else if (auto* view = std::get_if<ViewDefinition>(&object)) {
    if (view->IsText()) PrepareTextView(*view);
  } else if (auto* table = std::get_if<TableDefinition>(&object)) {
    UpgradeSystemViewIds(*table);
    if (changed_definitions_.Find(id) == nullptr) RepairStoredTable(image_, *table);
    for (IndexDefinition& index : table->indexes) {
      if (index.state == BuildState::kValid && UsesChangedFunction(index))
        index.state = BuildState::kStale;
    }
  }
  std::vector<ObjectId> referenced_ids = ListReferencedIds(object);
  auto entry = std::make_shared<const Entry>(
      Entry{std::move(object), std::move(referenced_ids), bytes.size()});
  UpdateIndexes(id, *entry, true);
  entries_.Set(id, std::move(entry));
  return {};
}

void Catalog::RemoveEntry(ObjectId id) {
  const auto* entry = entries_.Find(id);
  if (entry == nullptr) return;
  UpdateIndexes(id, **entry, false);
  entries_.Erase(id);
}

size_t Catalog::GetDefinitionSize(ObjectId id) const {
  std::string_view bytes;
  if (const auto* changed = changed_definitions_.Find(id)) {
    if (!(*changed)->has_value()) return 0;
    bytes = ***changed;
  } else if (const auto* committed = image_.definitions.Find(id)) {
    bytes = (*committed)->bytes;
  } else if (const auto* entry = entries_.Find(id)) {
    if (IsTemporaryId(id)) return (*entry)->encoded_size + kDefinitionOverhead;
    bytes = GetBuiltInDefinitions().at(id);
  } else {
    return 0;
  }
  RemoveDatabaseTag(bytes);
  return bytes.size() + kDefinitionOverhead;
}

void Catalog::UpdateIndexes(ObjectId id, const Entry& entry, bool is_added) {
  const auto update = [&](auto& container, const auto& key, const auto&... value) {
    if (is_added) {
      container.Set(key, value...);
    } else {
      container.Erase(key);
    }
  };
  const auto update_relation = [&](Relation relation) {
    update(relations_by_id_, relation.GetId(), relation);
    update(relations_by_name_,
           std::pair(relation.GetOwnedObject().schema_id, std::string_view(relation.GetName())),
           relation);
  };
  if (IsTemporaryId(id)) update(temporary_ids_, id);
  for (const ObjectId referenced_id : entry.referenced_ids)
    update(dependencies_, std::pair(referenced_id, id));
  std::visit(
      Overloaded{
          [](std::monostate) {}, [](const DatabaseDefinition&) {},
          [&](const SchemaDefinition& schema) { update(schemas_, schema.name, &schema); },
          [&](const RoleDefinition& role) { update(roles_, role.name, &role); },
          [&](const PublicationDefinition& publication) {
            update(publications_, publication.name, &publication);
          },
          [&](const UserTypeDefinition& type) {
            update(types_, std::pair(type.schema_id, std::string_view(type.name)), &type);
          },
          [&](const RoutineDefinition& routine) {
            update(routines_, std::pair(std::string_view(routine.name), id), &routine);
          },
          [&](const ViewDefinition& view) {
            update_relation({.view = &view});
            if (view.IsText() || view.query.has_unresolved_literal)
              update(unresolved_view_ids_, id);
          },
          [&](const SequenceDefinition& sequence) { update_relation({.sequence = &sequence}); },
          [&](const TableDefinition& table) {
            update_relation({.table = &table});
            update(used_storage_ids_, table.storage_id);
            for (const auto& index : table.indexes) {
              update_relation({&table, &index});
              if (index.storage_id != table.storage_id) update(used_storage_ids_, index.storage_id);
              if (index.NeedsRebuild() && index.parent_id == 0)
                update(rebuild_index_ids_, index.id);
            }
            VisitMembers(table, [&](const auto& member) {
              if (member.builder_id != kInvalidTransactionId) update(building_table_ids_, id);
            });
          }},
      entry.object);
}

}  // namespace snapshard::sql
