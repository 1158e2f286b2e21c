#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "txn/identifiers.h"

namespace snapshard {

// A use of the key `begin`, or of the keys in [begin, end). They all start with one StorageId.
struct KeyAccess {
  // A kLocked key cannot change before the transaction ends, and neither can a kWrite one.
  enum class Kind : uint8_t { kRead, kLocked, kWrite };

  bool IsRange() const { return !end.empty(); }
  std::string_view GetStoragePrefix() const {
    return std::string_view(begin).substr(0, sizeof(StorageId));
  }
  auto operator<=>(const KeyAccess&) const = default;

  Kind kind = Kind::kRead;
  std::string begin;
  std::string end;
  CommandId command_id = 0;  // Only the coordinator knows it.

  SNAPSHARD_FIELDS(kind, begin, end)
};

// A superset of the keys that a SERIALIZABLE transaction has used. To bound its size, it truncates
// long keys, and merges the accesses of one kind to one storage into a range, largest group first.
class KeyAccessSet {
 public:
  static constexpr size_t kMaxKeySize = 128;
  static constexpr size_t kMaxAccessCount = 1024;  // Or twice the number of groups.

  void Add(KeyAccess::Kind kind, std::string_view begin, std::string_view end = {},
           CommandId command_id = 0);
  // The commands from `command_id` on have released their locks, but their results remain known.
  void RecordRollback(CommandId command_id);

  bool HasKind(KeyAccess::Kind kind) const;
  // Whether any access was not a read, even if it has been rolled back or taken since.
  bool HasLockedOrWritten() const { return has_locked_or_written_; }
  std::vector<KeyAccess> TakeAccesses();

 private:
  void MergeAccesses();

  std::vector<KeyAccess> accesses_;
  size_t merge_threshold_ = kMaxAccessCount;
  bool has_locked_or_written_ = false;
};

}  // namespace snapshard
