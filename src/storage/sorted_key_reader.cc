#include "storage/sorted_key_reader.h"

#include "storage/key_range.h"

namespace snapshard {

Status ReadSortedKeys(KeyValueStore& store, Keyspace keyspace, std::span<const BulkRow> rows,
                      absl::FunctionRef<void(size_t index, std::string_view value)> visitor) {
  // A point read costs about as much as scanning this many entries, and a seek as several reads.
  constexpr size_t kEntryCountPerRead = 16;
  constexpr size_t kInitialEntryCount = 64 * kEntryCountPerRead;
  if (rows.empty()) return {};
  size_t index = 0;
  size_t entry_count = 0;
  bool is_scan_stopped = false;
  const KeyRange range{std::string(rows.front().key), std::string(rows.back().key) + '\0'};
  RETURN_IF_ERROR(store.Scan(
      keyspace, range, ReadMode::kSequential, [&](std::string_view key, std::string_view value) {
        int order = -1;
        while (index < rows.size() && (order = CompareKeys(rows[index].key, key)) < 0) ++index;
        if (order == 0) visitor(index++, value);
        is_scan_stopped = ++entry_count > kInitialEntryCount + kEntryCountPerRead * index;
        return !is_scan_stopped;
      }));
  for (std::string value; is_scan_stopped && index < rows.size(); ++index) {
    ASSIGN_OR_RETURN(const bool is_found,
                     store.Read(keyspace, rows[index].key, ReadMode::kSequential, value));
    if (is_found) visitor(index, value);
  }
  return {};
}

}  // namespace snapshard
