#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard::sql {

// Recently read entries of global unique indexes, by the hash of their key. Nothing invalidates
// them: a result is only a guess, which the row's group checks. Thread-safe, because the loops of a
// coordinator share one. It grows to 64 MiB, which hold a million entries.
class GlobalKeyCache {
 public:
  // Returns false if there is no entry.
  bool Find(uint64_t hash, std::string& entry);
  // Has no effect for an entry above kMaxEntrySize.
  void Insert(uint64_t hash, std::string_view entry);
  void Erase(uint64_t hash);

  static constexpr size_t kMaxEntrySize = 59;

 private:
  static constexpr size_t kShardCount = 256;
  static constexpr size_t kSetCountPerShard = 512;
  static constexpr size_t kSlotCountPerSet = 8;

  struct Set {
    // Returns kSlotCountPerSet if there is none.
    size_t FindSlot(uint32_t tag) const { return std::ranges::find(tags, tag) - tags.begin(); }

    std::array<uint32_t, kSlotCountPerSet> tags{};  // 0 marks a free slot.
    std::array<uint8_t, kSlotCountPerSet> sizes{};
    std::array<std::array<char, kMaxEntrySize>, kSlotCountPerSet> entries;
  };

  struct Shard {
    std::mutex mutex;
    std::vector<Set> sets;  // Empty until the first insertion.
    size_t eviction_count = 0;
  };

  Shard& GetShard(uint64_t hash) { return shards_[hash % kShardCount]; }
  // Requires: the shard is locked and not empty.
  Set& GetSet(uint64_t hash) { return GetShard(hash).sets[hash / kShardCount % kSetCountPerShard]; }

  std::array<Shard, kShardCount> shards_;
};

}  // namespace snapshard::sql
