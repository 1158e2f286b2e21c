#include "sql/catalog/virtual_table.h"

#include <map>
#include <mutex>
#include <shared_mutex>

namespace snapshard::sql {
namespace {

struct Registry {
  std::shared_mutex mutex;
  std::map<ObjectId, VirtualTable> tables_by_id;
  std::map<std::pair<ObjectId, std::string_view>, const VirtualTable*> tables_by_name;
};

Registry& GetRegistry() {
  static Registry& registry = *new Registry;  // Threads may use it during exit.
  return registry;
}

}  // namespace

void RegisterVirtualTables(std::vector<VirtualTable> tables) {
  Registry& registry = GetRegistry();
  const std::unique_lock lock(registry.mutex);
  for (VirtualTable& table : tables) {
    const ObjectId id = table.id;
    const VirtualTable& stored = registry.tables_by_id.emplace(id, std::move(table)).first->second;
    registry.tables_by_name[{stored.schema_id, stored.name}] = &stored;
  }
}

const VirtualTable* FindVirtualTable(ObjectId id) {
  Registry& registry = GetRegistry();
  const std::shared_lock lock(registry.mutex);
  const auto entry = registry.tables_by_id.find(id);
  return entry == registry.tables_by_id.end() ? nullptr : &entry->second;
}

const VirtualTable* FindVirtualTable(ObjectId schema_id, std::string_view name) {
  Registry& registry = GetRegistry();
  const std::shared_lock lock(registry.mutex);
  const auto entry = registry.tables_by_name.find({schema_id, name});
  return entry == registry.tables_by_name.end() ? nullptr : entry->second;
}

std::vector<const VirtualTable*> ListVirtualTables() {
  Registry& registry = GetRegistry();
  const std::shared_lock lock(registry.mutex);
  std::vector<const VirtualTable*> tables;
  tables.reserve(registry.tables_by_id.size());
  for (const auto& [id, table] : registry.tables_by_id) tables.push_back(&table);
  return tables;
}

}  // namespace snapshard::sql
