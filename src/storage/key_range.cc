#include "storage/key_range.h"

#include <limits>
#include <utility>

namespace snapshard {
namespace {

std::string EncodeStoragePrefix(StorageId storage_id) {
  const StorageId big_endian = boost::endian::native_to_big(storage_id);
  return {reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)};
}

}  // namespace

void TruncateAfter(KeyRange& range, std::string_view key) {
  if (range.is_reverse) {
    range.begin = key;
  } else {
    range.end.assign(key).push_back('\0');
  }
}

void RemovePrefix(KeyRange& range, const KeyRange& prefix) {
  if (range.is_reverse) {
    range.end = prefix.begin;
  } else {
    range.begin = prefix.end;
  }
}

KeyRange ShortenBounds(const KeyRange& range) {
  if (IsEmpty(range)) return {};
  KeyRange result{range.begin.substr(0, kMaxShortBoundSize),
                  range.end.substr(0, kMaxShortBoundSize)};
  if (range.end.size() > kMaxShortBoundSize) {
    // A key starts with a StorageId below the highest one, so it has such a byte.
    result.end.resize(result.end.find_last_not_of('\xff') + 1);
    result.end.back() = static_cast<char>(static_cast<unsigned char>(result.end.back()) + 1);
  }
  return result;
}

KeyRange GetStorageRange(StorageId storage_id) {
  return {EncodeStoragePrefix(storage_id), EncodeStoragePrefix(storage_id + 1)};
}

KeyRange GetFullRange() { return {"", EncodeStoragePrefix(std::numeric_limits<StorageId>::max())}; }

KeyRangeSet::KeyRangeSet(std::vector<KeyRange> ranges) : ranges_(std::move(ranges)) {
  std::ranges::sort(ranges_, {}, &KeyRange::begin);
  for (size_t index = 1; index < ranges_.size(); ++index) {
    if (ranges_[index].end < ranges_[index - 1].end) ranges_[index].end = ranges_[index - 1].end;
  }
}

bool KeyRangeSet::ContainsKey(std::string_view key) const {
  const auto next_range = std::ranges::partition_point(
      ranges_, [&](const KeyRange& range) { return CompareKeys(range.begin, key) <= 0; });
  return next_range != ranges_.begin() && Contains(*std::prev(next_range), key);
}

}  // namespace snapshard
