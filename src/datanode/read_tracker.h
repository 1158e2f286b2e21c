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
  // `transaction` is null if it has no state on this group.
  void RecordKey(std::string_view key, const LocalTransaction* transaction) {
    has_unlocked_read_ |= transaction == nullptr || keys_.size() == kMaxKeyCount;
    if (!has_unlocked_read_) keys_.emplace_back(key);
  }
  void RecordRange() { has_unlocked_read_ = true; }

  bool HasUnlockedRead(LockTable& locks, const LocalTransaction* transaction) {
    has_unlocked_read_ |= std::ranges::any_of(keys_, [&](const std::string& key) {
      const LockHolder* holder = locks.FindHolder(key, transaction->owner);
      return holder == nullptr || holder->mode == LockMode::kKeyShare;
    });
    keys_.clear();
    return has_unlocked_read_;
  }

 private:
  // Further keys between two responses count as unlocked.
  static constexpr size_t kMaxKeyCount = 4096;

  absl::InlinedVector<std::string, 2> keys_;
  bool has_unlocked_read_ = false;
};

}  // namespace snapshard::datanode
