#include "sql/catalog/temporary_objects.h"

#include <algorithm>

namespace snapshard::sql {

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
    if (!relation.Exists()) return false;
    const std::string& owner = relation.GetOwnedObject().owner;
    const RoleDefinition* old_role = catalog.FindRole(owner);
    const RoleDefinition* role = newer.FindRole(owner);
    return old_role != nullptr && (role == nullptr || role->id != old_role->id);
  });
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
