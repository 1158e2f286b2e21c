#include "storage/sorted_key_reader.h"

#include "storage/cache_record.h"
#include "storage/key_range.h"

namespace snapshard {

Status ReadSortedKeys(KeyValueStore& store, Keyspace keyspace, std::span<const BulkRow> rows,
                      absl::FunctionRef<void(size_t index, std::string_view value)> visitor) {
  // A point read costs about as much as scanning this many entries.
  constexpr size_t kEntryCountPerRead = 16;
  // Each chunk seeks in every level, so a chunk is large.
  constexpr size_t kChunkEntryCount = 4096;
  if (rows.empty()) return {};
  size_t index = 0;
  size_t entry_count = 0;
  std::string records;
  KeyRange range{std::string(rows.front().key), std::string(rows.back().key) + '\0'};
  while (!IsEmpty(range) && entry_count <= kEntryCountPerRead * index) {
    KeyRange chunk = range;
    RETURN_IF_ERROR(
        store.ReadChunk(keyspace, chunk, ReadMode::kSequential, kChunkEntryCount, records));
    for (std::string_view rest = records; !rest.empty(); ++entry_count) {
      const CacheRecord record = CacheRecord::TakeFrom(rest);
      int order = -1;
      while (index < rows.size() && (order = CompareKeys(rows[index].key, record.key)) < 0) ++index;
      if (order == 0 && record.value) visitor(index, *record.value);
    }
    RemovePrefix(range, chunk);
    while (index < rows.size() && rows[index].key < chunk.end) ++index;
  }
  for (std::string value; index < rows.size(); ++index) {
    ASSIGN_OR_RETURN(const bool is_found,
                     store.Read(keyspace, rows[index].key, ReadMode::kSequential, value));
    if (is_found) visitor(index, value);
  }
  return {};
}

}  // namespace snapshard
