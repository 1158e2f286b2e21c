#include "sql/executor/shared_tables.h"

#include <list>
#include <map>
#include <mutex>
#include <tuple>
#include <utility>

namespace snapshard::sql {
namespace {

constexpr size_t kMaxRetainedSizeBytes = 4 * kMaxSharedTableSizeBytes;  // Of the encodings.

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::weak_ptr<const StoredTable>> tables;  // By digest.
  std::list<std::shared_ptr<const StoredTable>> retained_tables;   // The latest is first.
};

Registry& GetRegistry() {
  static auto* const registry = new Registry();  // Other threads may use it during the exit.
  return *registry;
}

// The definitions that one state of the catalog has for a table differ in this key.
auto GetRetentionKey(const StoredTable& table) {
  const TableDefinition& definition = table.GetDefinition();
  return std::tuple(definition.id, definition.published_actions, definition.is_restore_target);
}

}  // namespace

std::shared_ptr<const StoredTable> FindSharedTable(const std::string& digest) {
  Registry& registry = GetRegistry();
  const std::scoped_lock lock(registry.mutex);
  const auto entry = registry.tables.find(digest);
  return entry == registry.tables.end() ? nullptr : entry->second.lock();
}

std::shared_ptr<const StoredTable> RegisterSharedTable(std::shared_ptr<const StoredTable> table) {
  Registry& registry = GetRegistry();
  const std::scoped_lock lock(registry.mutex);
  std::erase_if(registry.tables, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const StoredTable>& entry = registry.tables[table->GetDigest()];
  if (std::shared_ptr<const StoredTable> earlier_table = entry.lock()) return earlier_table;
  entry = table;
  return table;
}

void RetainSharedTable(std::shared_ptr<const StoredTable> table) {
  std::list<std::shared_ptr<const StoredTable>> released_tables;  // Destroyed without the mutex.
  Registry& registry = GetRegistry();
  const std::scoped_lock lock(registry.mutex);
  auto& tables = registry.retained_tables;
  const auto key = GetRetentionKey(*table);
  size_t total_size_bytes = table->GetSharedCode()->bytes.size();
  for (auto next = tables.begin(); next != tables.end();) {
    const auto entry = next++;
    const size_t size_bytes = (*entry)->GetSharedCode()->bytes.size();
    if (GetRetentionKey(**entry) == key || total_size_bytes + size_bytes > kMaxRetainedSizeBytes) {
      released_tables.splice(released_tables.end(), tables, entry);
    } else {
      total_size_bytes += size_bytes;
    }
  }
  tables.push_front(std::move(table));
}

}  // namespace snapshard::sql
