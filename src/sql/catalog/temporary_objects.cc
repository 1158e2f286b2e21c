#include "sql/catalog/temporary_objects.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

bool IsRoleDropped(const Catalog& catalog, const Catalog& newer, std::string_view name) {
  const RoleDefinition* old_role = catalog.FindRole(name);
  const RoleDefinition* role = newer.FindRole(name);
  return old_role != nullptr && (role == nullptr || role->id != old_role->id);
}

}  // namespace

const SchemaDefinition& GetTemporarySchema() {
  static const SchemaDefinition kSchema{
      {.id = kTemporarySchemaId,
       .name = std::string(kTemporarySchemaName),
       .grants = {{std::string(kPublicRole), kUsagePrivilege | kCreatePrivilege}}}};
  return kSchema;
}

bool LacksTemporaryOwner(const Catalog& catalog, const Catalog& newer) {
  return std::ranges::any_of(catalog.ListTemporaryIds(), [&](ObjectId id) {
    const Relation relation = catalog.FindRelation(id);
    return relation.Exists() && IsRoleDropped(catalog, newer, relation.GetOwnedObject().owner);
  });
}

CatalogChange RemoveDroppedGrantees(const Catalog& catalog, const Catalog& newer) {
  CatalogChange change;
  if (!catalog.HasTemporaryObjects()) return change;
  const auto is_dropped = [&](const std::string& name) {
    return IsRoleDropped(catalog, newer, name);
  };
  if (std::ranges::none_of(catalog.List<RoleDefinition>(), is_dropped, &RoleDefinition::name))
    return change;
  const auto remove_grants = [&](Grants& grants) {
    return std::erase_if(grants, [&](const auto& entry) { return is_dropped(entry.first); });
  };
  for (const ObjectId id : catalog.ListTemporaryIds()) {
    if (const auto* old_sequence = catalog.Find<SequenceDefinition>(id)) {
      SequenceDefinition sequence = *old_sequence;
      if (remove_grants(sequence.grants) > 0)
        change.definitions[id] = Encode(CatalogObject(std::move(sequence)));
    } else if (const auto* old_table = catalog.Find<TableDefinition>(id)) {
      TableDefinition table = *old_table;
      size_t removed_count = remove_grants(table.grants);
      for (auto& [position, grants] : table.column_grants) removed_count += remove_grants(grants);
      for (auto& policy : table.policies) removed_count += std::erase_if(policy.roles, is_dropped);
      std::erase_if(table.column_grants, [](const auto& entry) { return entry.second.empty(); });
      std::erase_if(table.policies, [](const auto& policy) { return policy.roles.empty(); });
      if (removed_count > 0) change.definitions[id] = Encode(CatalogObject(std::move(table)));
    }
  }
  return change;
}

bool IsTemporaryIdUsed(const Catalog& catalog, ObjectId id) {
  return catalog.Retain(id) != nullptr || catalog.FindRelation(id).Exists() ||
         catalog.IsStorageUsed(id);
}

Result<std::shared_ptr<const Catalog>> DropTemporaryObjects(const Catalog& catalog) {
  CatalogChange change;
  for (const ObjectId id : catalog.ListTemporaryIds()) change.definitions[id] = std::nullopt;
  auto result = std::make_shared<Catalog>(catalog);
  RETURN_IF_ERROR(result->Apply(change));
  return result;
}

}  // namespace snapshard::sql
