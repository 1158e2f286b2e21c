#include "sql/executor/global_key_cache.h"

namespace snapshard::sql {
namespace {

uint32_t GetTag(uint64_t hash) { return static_cast<uint32_t>(hash >> 32) | 1; }

}  // namespace

bool GlobalKeyCache::Find(uint64_t hash, std::string& entry) {
  const std::scoped_lock lock(GetShard(hash).mutex);
  if (GetShard(hash).sets.empty()) return false;
  const Set& set = GetSet(hash);
  const size_t index = set.FindSlot(GetTag(hash));
  if (index == kSlotCountPerSet) return false;
  entry.assign(set.entries[index].data(), set.sizes[index]);
  return true;
}

void GlobalKeyCache::Insert(uint64_t hash, std::string_view entry) {
  if (entry.size() > kMaxEntrySize) return;
  Shard& shard = GetShard(hash);
  const std::scoped_lock lock(shard.mutex);
  shard.sets.resize(kSetCountPerShard);
  Set& set = GetSet(hash);
  size_t index = set.FindSlot(GetTag(hash));
  if (index == kSlotCountPerSet) index = set.FindSlot(0);
  if (index == kSlotCountPerSet) index = shard.eviction_count++ % kSlotCountPerSet;
  set.tags[index] = GetTag(hash);
  set.sizes[index] = entry.size();
  std::ranges::copy(entry, set.entries[index].begin());
}

void GlobalKeyCache::Erase(uint64_t hash) {
  const std::scoped_lock lock(GetShard(hash).mutex);
  if (GetShard(hash).sets.empty()) return;
  Set& set = GetSet(hash);
  if (const size_t index = set.FindSlot(GetTag(hash)); index < kSlotCountPerSet)
    set.tags[index] = 0;
}

}  // namespace snapshard::sql
