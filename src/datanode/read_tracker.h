#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "datanode/local_transaction.h"

namespace snapshard::datanode {

// Finds out whether a request has read anything that its transaction has not locked against
// writers. A plan reads a row before it locks it, so the keys are checked before each response.
class ReadTracker {
 public:
  // The request may lock `key` later. A trial reads a hot row's newest version without the lock.
  void RecordKey(std::string_view key, bool is_newest_version = false) {
    has_snapshot_read_ |= !is_newest_version;
    has_unlocked_read_ |= keys_.size() == kMaxKeyCount;
    if (!has_unlocked_read_) keys_.emplace_back(key);
  }
  void RecordUnlockedRead() { has_unlocked_read_ = true; }
  bool HasRecordedUnlockedRead() const { return has_unlocked_read_; }
  // The request has locked a row whose newest version the snapshot does not see.
  void RecordNewerVersion() { has_outdated_key_ |= has_snapshot_read_ && !keys_.empty(); }

  // The request has read the newest version of `key`.
  void RecordNewestRead(std::string_view key) {
    if (first_newest_key_.empty()) first_newest_key_ = key;
    has_several_keys_ |= key != first_newest_key_;
  }
  bool HasSeveralKeys() const { return has_several_keys_; }

  void RequireRestart() { has_outdated_key_ = true; }
  bool HasOutdatedKey() const { return has_outdated_key_; }
  // Whether the reads are outdated, but would not be if the request ran again with its locks.
  bool NeedsRestart() const { return has_outdated_key_ && !has_unlocked_read_; }

  bool HasUnlockedRead(const LockTable& locks, const LocalTransaction* transaction) {
    has_unlocked_read_ |=
        has_outdated_key_ || std::ranges::any_of(keys_, [&](const std::string& key) {
          return !transaction->ExcludesWriters(locks, key);
        });
    keys_.clear();
    return has_unlocked_read_;
  }

 private:
  // Further keys between two responses count as unlocked.
  static constexpr size_t kMaxKeyCount = 4096;

  absl::InlinedVector<std::string, 2> keys_;
  std::string first_newest_key_;
  bool has_several_keys_ = false;
  bool has_unlocked_read_ = false;
  bool has_snapshot_read_ = false;
  bool has_outdated_key_ = false;
};

}  // namespace snapshard::datanode
