#include "archive/checkpoint_verifier.h"

#include <xxhash.h>

#include <algorithm>
#include <list>
#include <utility>

#include "storage/rocksdb_scrub.h"

namespace snapshard::archive {
namespace {

// The scan of a table file alternates between its data and its index.
constexpr size_t kCachedChunkCount = 3;

}  // namespace

uint64_t CheckpointVerifier::ComputeChecksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

Status CheckpointVerifier::VerifyFiles(ReadFunction read_chunk) const {
  std::list<std::pair<uint64_t, std::string>> cache;  // By chunk index. The last used one is first.
  const auto load_chunk = [&](const std::string& name,
                              const Chunk& chunk) -> Result<std::string_view> {
    const auto entry = std::ranges::find(cache, chunk.index, &decltype(cache)::value_type::first);
    if (entry != cache.end()) {
      cache.splice(cache.begin(), cache, entry);
    } else {
      ASSIGN_OR_RETURN(std::string bytes, read_chunk(name, chunk));
      if (ComputeChecksum(bytes) != chunk.checksum) {
        return MakeError(sql_state::kDataCorrupted, "two reads of {} at offset {} differ", name,
                         chunk.offset);
      }
      if (cache.size() == kCachedChunkCount) cache.pop_back();
      cache.emplace_front(chunk.index, std::move(bytes));
    }
    return std::string_view(cache.front().second);
  };
  const auto read_file = [&](const std::string& name, uint64_t offset,
                             size_t size) -> Result<std::string> {
    const auto& chunks = files_.at(name);
    std::string bytes;
    for (auto entry = chunks.upper_bound(offset); entry != chunks.end() && bytes.size() < size;
         ++entry) {
      ASSIGN_OR_RETURN(const std::string_view chunk_bytes, load_chunk(name, entry->second));
      bytes +=
          chunk_bytes.substr(offset + bytes.size() - entry->second.offset, size - bytes.size());
    }
    return bytes;
  };
  std::map<std::string, uint64_t> file_sizes;
  for (const auto& [name, chunks] : files_)
    file_sizes[name] = chunks.empty() ? 0 : chunks.rbegin()->first;
  return VerifyCheckpointFiles(file_sizes, read_file);
}

}  // namespace snapshard::archive
