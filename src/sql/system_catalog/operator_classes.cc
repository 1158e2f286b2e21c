// pg_opclass. Schema tools omit an index unless they find the class of each key there.

#include "sql/catalog/operator_classes.h"

#include <xxhash.h>

#include <set>

#include "sql/system_catalog/system_tables.h"

namespace snapshard::sql {
namespace {

// The OID of a class is a hash in a range that no object has.
constexpr ObjectId kFirstOperatorClassId = 0xe000'0000;
constexpr ObjectId kOperatorClassIdCount = 0x1000'0000;

std::string GetClassName(const IndexDefinition& index, size_t key_index) {
  if (!index.IsInverted() || index.operator_classes[key_index].empty())
    return GetDefaultClassName(index.keys[key_index].expression->type, index.method);
  const std::string& declared = index.operator_classes[key_index];
  return declared.substr(declared.rfind('.') + 1);  // Without its schema.
}

}  // namespace

ObjectId GetOperatorClassId(const IndexDefinition& index, size_t key_index) {
  const std::string text = index.method + " " + GetClassName(index, key_index);
  return kFirstOperatorClassId + XXH3_64bits(text.data(), text.size()) % kOperatorClassIdCount;
}

void WriteOperatorClasses(RowWriter& writer) {
  std::set<ObjectId> ids;
  for (const auto* table : writer.GetCatalog().List<TableDefinition>()) {
    for (const IndexDefinition& index : table->indexes) {
      for (size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
        const ObjectId id = GetOperatorClassId(index, key_index);
        if (!ids.insert(id).second) continue;
        const std::string name = GetClassName(index, key_index);
        const Type type = index.keys[key_index].expression->type;
        writer.AddRow({{"oid", id},
                       {"opcmethod", kIndexMethodIds.at(index.method)},
                       {"opcname", name},
                       {"opcnamespace", kSystemSchemaId},
                       {"opcowner", kAdministratorId},
                       {"opcdefault", name == GetDefaultClassName(type, index.method)}});
      }
    }
  }
}

}  // namespace snapshard::sql
