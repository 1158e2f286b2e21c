#include "datanode/unrestored_lock_ranges.h"

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

std::string_view GetStoragePrefix(std::string_view key) { return key.substr(0, sizeof(StorageId)); }

}  // namespace

void UnrestoredLockRanges::AddKey(std::string_view key) {
  auto entry = ranges_.find(GetStoragePrefix(key));
  if (entry == ranges_.end())
    entry = ranges_.emplace(GetStoragePrefix(key), KeyRange{.begin = std::string(key)}).first;
  KeyRange& range = entry->second;
  if (CompareKeys(key, range.begin) < 0) range.begin = key;
  if (CompareKeys(key, range.end) >= 0) range.end.assign(key).push_back('\0');
}

void UnrestoredLockRanges::Clear() {
  ranges_.clear();
  cleared_.NotifyAll();
}

bool UnrestoredLockRanges::HasKey(std::string_view key) const {
  const auto entry = ranges_.find(GetStoragePrefix(key));
  return entry != ranges_.end() && Contains(entry->second, key);
}

Task<> UnrestoredLockRanges::WaitUntilRestored() {
  while (!ranges_.empty()) co_await cleared_.Wait();
}

}  // namespace snapshard::datanode
