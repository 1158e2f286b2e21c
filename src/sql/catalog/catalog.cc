#include "sql/catalog/catalog.h"

#include <algorithm>

#include "common/codec.h"
#include "common/functional.h"
#include "sql/catalog/catalog_functions.h"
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
      if (entry != nullptr && entry->bytes == bytes) {
        catalog->entries_[id] = std::move(entry);
      } else {
        RETURN_IF_ERROR(catalog->AddEntry(id, bytes));
      }
    }
  }
  catalog->IndexEntries();
  return catalog;
}

Result<std::shared_ptr<const Catalog>> Catalog::Apply(const CatalogChange& change) const {
  auto catalog = std::make_shared<Catalog>();
  catalog->version_ = version_;
  catalog->entries_ = entries_;
  CatalogChange& total = catalog->uncommitted_change_ = uncommitted_change_;
  for (const auto& [id, bytes] : change.definitions) {
    total.definitions[id] = bytes;
    if (bytes) {
      RETURN_IF_ERROR(catalog->AddEntry(id, *bytes));
    } else {
      catalog->entries_.erase(id);
    }
  }
  std::ranges::copy(change.dropped_storage_ids, std::back_inserter(total.dropped_storage_ids));
  for (const ObjectId id : change.scanned_table_ids) {
    if (std::ranges::count(total.scanned_table_ids, id) == 0) total.scanned_table_ids.push_back(id);
  }
  catalog->IndexEntries();
  return catalog;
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

Status Catalog::AddEntry(ObjectId id, const std::string& bytes) {
  ASSIGN_OR_RETURN(CatalogObject object, snapshard::Decode<CatalogObject>(bytes));
  entries_[id] = std::make_shared<const Entry>(Entry{bytes, std::move(object)});
  return {};
}

void Catalog::IndexEntries() {
  const auto add_relation = [&](Relation relation) {
    relations_by_id_[relation.GetId()] = relation;
    relations_by_name_[{relation.GetOwnedObject().schema_id, relation.GetName()}] = relation;
  };
  for (const auto& [id, entry] : entries_) {
    std::visit(Overloaded{[](std::monostate) {},
                          [&](const SchemaDefinition& schema) { schemas_[schema.name] = &schema; },
                          [&](const RoleDefinition& role) { roles_[role.name] = &role; },
                          [&](const ViewDefinition& view) { add_relation({.view = &view}); },
                          [&](const SequenceDefinition& sequence) {
                            add_relation({.sequence = &sequence});
                          },
                          [&](const TableDefinition& table) {
                            add_relation({.table = &table});
                            for (const auto& index : table.indexes) add_relation({&table, &index});
                          }},
               entry->object);
  }
}

}  // namespace snapshard::sql
