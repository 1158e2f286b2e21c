#include "sql/routine/type_changes.h"

#include <algorithm>

#include "sql/catalog/user_types.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql::program {
namespace {

// A column keeps its position through renames, and no later one gets that of a dropped column.
std::vector<size_t> ListPositions(RowTypeVersion version) {
  const auto* table = version.catalog.Find<TableDefinition>(version.type.row_type_id);
  std::vector<size_t> positions;
  for (size_t position = 0; positions.size() < version.type.fields.size(); ++position) {
    if (table == nullptr || position >= table->columns.size() ||
        !table->columns[position].is_dropped)
      positions.push_back(position);
  }
  return positions;
}

// ATTACH PARTITION renumbers the columns.
bool HasSamePositions(RowTypeVersion source, RowTypeVersion target) {
  const auto get_parent_id = [](RowTypeVersion version) {
    const auto* table = version.catalog.Find<TableDefinition>(version.type.row_type_id);
    return table != nullptr ? table->parent_id : 0;
  };
  return source.type.row_type_id == target.type.row_type_id &&
         get_parent_id(source) == get_parent_id(target);
}

template <typename Key>
std::vector<std::optional<size_t>> MatchKeys(const std::vector<Key>& source,
                                             const std::vector<Key>& target) {
  std::map<Key, std::optional<size_t>> indexes_by_key;
  for (size_t index = 0; index < source.size(); ++index) indexes_by_key[source[index]] = index;
  std::vector<std::optional<size_t>> indexes;
  indexes.reserve(target.size());
  for (const Key& key : target) indexes.push_back(indexes_by_key[key]);
  return indexes;
}

std::vector<std::string_view> ListNames(const DataType& type) {
  std::vector<std::string_view> names;
  names.reserve(type.fields.size());
  for (const DataType& field : type.fields) names.push_back(field.name);
  return names;
}

}  // namespace

bool UpdateEnums(const Catalog& catalog, Type& type, Value& value) {
  if (type.id == TypeId::kEnum) {
    const Type old_type = std::exchange(type, GetCurrentType(catalog, type));
    if (type.enum_type == old_type.enum_type) return false;
    value = UpdateEnumLabels(type, value);
    return true;
  }
  if (type.id != TypeId::kRecord) return false;
  bool has_changed = false;
  if (value.GetKind() == ValueKind::kRecord) {
    Record record = value.AsRecord();
    for (size_t index = 0; index < record.types.size(); ++index)
      has_changed |= UpdateEnums(catalog, record.types[index], record.fields[index]);
    if (has_changed) value = Value::FromRecord(std::move(record));
  } else if (value.GetKind() == ValueKind::kArray) {
    Array array = value.AsArray();
    Type element_type = TypeId::kRecord;
    for (Value& element : array.elements)
      has_changed |= UpdateEnums(catalog, element_type, element);
    if (has_changed) value = Value::FromArray(std::move(array.elements), array.lower_bound);
  }
  return has_changed;
}

ObjectId FindSuccessorId(ObjectId id, const Catalog& old_catalog, const Catalog& new_catalog) {
  if (new_catalog.FindRelation(id).Exists() || new_catalog.Find<UserTypeDefinition>(id)) return id;
  const Relation old_relation = old_catalog.FindRelation(id);
  const OwnedObject* object = old_relation.Exists() ? &old_relation.GetOwnedObject()
                                                    : old_catalog.Find<UserTypeDefinition>(id);
  if (object == nullptr) return 0;
  const Relation relation = new_catalog.FindRelation(object->schema_id, object->name);
  if (relation.IsTable() || relation.view != nullptr) return relation.GetId();
  const UserTypeDefinition* type = new_catalog.FindType(object->schema_id, object->name);
  return type != nullptr && type->IsComposite() ? type->id : 0;
}

DataType UpdateDataType(DataType type, const Catalog& old_catalog, const Catalog& new_catalog) {
  if (type.row_type_id != 0) {
    if (const ObjectId id = FindSuccessorId(type.row_type_id, old_catalog, new_catalog))
      return GetDataType(new_catalog, id);
  }
  type.row_type_id = 0;
  type.type = GetCurrentType(new_catalog, type.type);
  for (DataType& field : type.fields) field.type = GetCurrentType(new_catalog, field.type);
  return type;
}

std::vector<std::optional<size_t>> MapFields(RowTypeVersion source, RowTypeVersion target) {
  return HasSamePositions(source, target)
             ? MatchKeys(ListPositions(source), ListPositions(target))
             : MatchKeys(ListNames(source.type), ListNames(target.type));
}

}  // namespace snapshard::sql::program
