#include "sql/catalog/catalog.h"

#include <algorithm>

#include "common/codec.h"
#include "common/functional.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/virtual_table.h"

namespace snapshard::sql {
namespace {

std::string EncodeBuiltInSchema(ObjectId id, std::string name) {
  return Encode(
      CatalogObject(SchemaDefinition{{.id = id,
                                      .name = std::move(name),
                                      .grants = {{std::string(kPublicRole), kUsagePrivilege}}}}));
}

// These exist unless the image has another definition for their ID.
const std::map<ObjectId, std::string>& GetBuiltInDefinitions() {
  static const std::map<ObjectId, std::string> kDefinitions = {
      {kSystemSchemaId, EncodeBuiltInSchema(kSystemSchemaId, "pg_catalog")},
      {kPublicSchemaId, EncodeBuiltInSchema(kPublicSchemaId, "public")},
      {kInformationSchemaId, EncodeBuiltInSchema(kInformationSchemaId, "information_schema")}};
  return kDefinitions;
}

std::vector<ObjectId> ListReferencedIds(const CatalogObject& object) {
  std::vector<ObjectId> ids;
  if (const auto* view = std::get_if<ViewDefinition>(&object)) {
    for (const ViewReference& reference : view->references) ids.push_back(reference.relation_id);
  } else if (const auto* sequence = std::get_if<SequenceDefinition>(&object)) {
    if (sequence->owning_table_id != 0) ids.push_back(sequence->owning_table_id);
  } else if (const auto* table = std::get_if<TableDefinition>(&object)) {
    for (const ColumnDefinition& column : table->columns) {
      std::ranges::copy(ListNamedRelations(column.default_value), std::back_inserter(ids));
    }
  }
  return ids;
}

template <typename Map, typename Key>
typename Map::mapped_type FindOrDefault(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? typename Map::mapped_type() : entry->second;
}

}  // namespace

ObjectId Relation::GetId() const { return index != nullptr ? index->id : GetOwnedObject().id; }

const std::string& Relation::GetName() const {
  return index != nullptr ? index->name : GetOwnedObject().name;
}

const char* Relation::GetKindName() const {
  if (index != nullptr) return "index";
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

Result<std::shared_ptr<const Catalog>> Catalog::Decode(const CatalogImage& image,
                                                       const Catalog* previous) {
  RegisterCatalogFunctions();  // Stored expressions refer to them.
  auto catalog = std::make_shared<Catalog>();
  catalog->version_ = image.version;
  for (const auto* definitions : {&GetBuiltInDefinitions(), &image.definitions}) {
    for (const auto& [id, bytes] : *definitions) {
      auto entry = previous == nullptr ? nullptr : FindOrDefault(previous->entries_, id);
      if (entry == nullptr || entry->bytes != bytes) {
        ASSIGN_OR_RETURN(entry, DecodeEntry(bytes));
      }
      catalog->SetEntry(id, std::move(entry));
    }
  }
  return catalog;
}

Status Catalog::Apply(const CatalogChange& change) {
  CatalogChange& total = uncommitted_change_;
  for (const auto& [id, bytes] : change.definitions) {
    total.definitions[id] = bytes;
    std::shared_ptr<const Entry> entry;
    if (bytes) {
      ASSIGN_OR_RETURN(entry, DecodeEntry(*bytes));
    }
    SetEntry(id, std::move(entry));
  }
  std::ranges::copy(change.dropped_storage_ids, std::back_inserter(total.dropped_storage_ids));
  for (const ObjectId id : change.scanned_table_ids) {
    if (std::ranges::count(total.scanned_table_ids, id) == 0) total.scanned_table_ids.push_back(id);
  }
  return {};
}

bool Catalog::HasUncommittedChange() const { return !uncommitted_change_.definitions.empty(); }

std::shared_ptr<const void> Catalog::Retain(ObjectId id) const {
  return FindOrDefault(entries_, id);
}

std::shared_ptr<const TableDefinition> Catalog::GetTable(ObjectId id) const {
  const auto* table = Find<TableDefinition>(id);
  if (table == nullptr) return nullptr;
  return {Retain(id), table};
}

const SchemaDefinition* Catalog::FindSchema(std::string_view name) const {
  return FindOrDefault(schemas_, name);
}

const RoleDefinition* Catalog::FindRole(std::string_view name) const {
  return FindOrDefault(roles_, name);
}

Relation Catalog::FindRelation(ObjectId id) const {
  if (id < kFirstUserObjectId) return {.virtual_table = FindVirtualTable(id)};
  return FindOrDefault(relations_by_id_, id);
}

Relation Catalog::FindRelation(ObjectId schema_id, std::string_view name) const {
  if (schema_id == kSystemSchemaId || schema_id == kInformationSchemaId) {
    return {.virtual_table = FindVirtualTable(schema_id, name)};
  }
  return FindOrDefault(relations_by_name_, std::pair(schema_id, name));
}

Result<std::shared_ptr<const Catalog::Entry>> Catalog::DecodeEntry(const std::string& bytes) {
  ASSIGN_OR_RETURN(CatalogObject object, snapshard::Decode<CatalogObject>(bytes));
  std::vector<ObjectId> referenced_ids = ListReferencedIds(object);
  return std::make_shared<const Entry>(Entry{bytes, std::move(object), std::move(referenced_ids)});
}

void Catalog::SetEntry(ObjectId id, std::shared_ptr<const Entry> entry) {
  if (const auto previous = entries_.extract(id)) UpdateIndexes(id, *previous.mapped(), false);
  if (entry == nullptr) return;
  UpdateIndexes(id, *entry, true);
  entries_.emplace(id, std::move(entry));
}

void Catalog::UpdateIndexes(ObjectId id, const Entry& entry, bool is_added) {
  const auto update = [&](auto& container, const auto& key, const auto&... value) {
    if (is_added) {
      container.emplace(key, value...);
    } else {
      container.erase(key);
    }
  };
  const auto update_relation = [&](Relation relation) {
    update(relations_by_id_, relation.GetId(), relation);
    update(relations_by_name_,
           std::pair(relation.GetOwnedObject().schema_id, std::string_view(relation.GetName())),
           relation);
  };
  for (const ObjectId referenced_id : entry.referenced_ids)
    update(dependencies_, std::pair(referenced_id, id));
  std::visit(
      Overloaded{
          [](std::monostate) {},
          [&](const SchemaDefinition& schema) { update(schemas_, schema.name, &schema); },
          [&](const RoleDefinition& role) { update(roles_, role.name, &role); },
          [&](const ViewDefinition& view) { update_relation({.view = &view}); },
          [&](const SequenceDefinition& sequence) { update_relation({.sequence = &sequence}); },
          [&](const TableDefinition& table) {
            update_relation({.table = &table});
            for (const auto& index : table.indexes) update_relation({&table, &index});
          }},
      entry.object);
}

}  // namespace snapshard::sql
