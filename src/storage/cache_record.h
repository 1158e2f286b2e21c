#pragma once

// The encoding of the row cache's pages: a sequence of records in key order.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/key_range.h"

namespace snapshard {

struct CacheRecord {
  // Removes the first record from `bytes`, which AppendTo() has written.
  [[gnu::always_inline]] static CacheRecord TakeFrom(std::string_view& bytes) {
    const char* position = bytes.data();
    const uint32_t key_field = ReadField(position);
    const uint32_t value_field = ReadField(position);
    CacheRecord record{.key = {position, key_field >> 1}, .is_dirty = (key_field & 1) != 0};
    position += record.key.size();
    if (value_field > 0) {
      record.value.emplace(position, value_field - 1);
      position += value_field - 1;
    }
    bytes.remove_prefix(position - bytes.data());
    return record;
  }

  void AppendTo(std::string& bytes) const {
    AppendField(key.size() << 1 | (is_dirty ? 1 : 0), bytes);
    AppendField(value ? value->size() + 1 : 0, bytes);
    bytes.append(key);
    if (value) bytes.append(*value);
  }

  // Clears is_dirty in the encoded record that starts at `position`.
  static void MarkClean(char* position) {
    if (*position == kLongFieldMarker) ++position;
    *position = static_cast<char>(*position & ~1);
  }

  std::string_view key;
  std::optional<std::string_view> value;  // Nothing for a deletion, which is always dirty.
  bool is_dirty = false;                  // The underlying store may lack it.

 private:
  // A field is one byte, or this marker and four little-endian bytes.
  static constexpr char kLongFieldMarker = '\xff';

  static uint32_t ReadField(const char*& position) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(position);
    if (*position++ != kLongFieldMarker) [[likely]]
      return bytes[0];
    position += sizeof(uint32_t);
    return boost::endian::load_little_u32(bytes + 1);
  }

  static void AppendField(size_t field, std::string& bytes) {
    if (field < 0xff) [[likely]]
      return bytes.push_back(static_cast<char>(field));
    const auto little_endian = boost::endian::native_to_little(static_cast<uint32_t>(field));
    bytes.push_back(kLongFieldMarker);
    bytes.append(reinterpret_cast<const char*>(&little_endian), sizeof(little_endian));
  }
};

// Calls `visitor` with each record of `bytes` until it returns false, and returns whether it never
// did.
template <typename Visitor>
bool VisitCacheRecords(std::string_view bytes, Visitor visitor) {
  while (!bytes.empty()) {
    if (!visitor(CacheRecord::TakeFrom(bytes))) return false;
  }
  return true;
}

inline std::vector<CacheRecord> ListCacheRecords(std::string_view bytes) {
  std::vector<CacheRecord> records;
  while (!bytes.empty()) records.push_back(CacheRecord::TakeFrom(bytes));
  return records;
}

// Visits two sequences as one, in key order. A record of `newer` hides that of `older`.
template <typename Visitor>
bool VisitMergedCacheRecords(std::string_view newer, std::string_view older, Visitor visitor) {
  while (!newer.empty() && !older.empty()) {
    std::string_view newer_rest = newer;
    std::string_view older_rest = older;
    const CacheRecord newer_record = CacheRecord::TakeFrom(newer_rest);
    const CacheRecord older_record = CacheRecord::TakeFrom(older_rest);
    const int order = CompareKeys(newer_record.key, older_record.key);
    if (order <= 0) newer = newer_rest;
    if (order >= 0) older = older_rest;
    if (!visitor(order <= 0 ? newer_record : older_record)) return false;
  }
  return VisitCacheRecords(newer.empty() ? older : newer, visitor);
}

}  // namespace snapshard
