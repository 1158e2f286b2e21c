#pragma once

#include <map>
#include <string>
#include <string_view>

#include "runtime/event_loop.h"
#include "txn/shard_access.h"

namespace snapshard::datanode {

// One key range for each storage, which covers the inherited locks and lock markers that a new
// primary restores while it already serves. No request may lock a key of these ranges.
class UnrestoredLockRanges {
 public:
  explicit UnrestoredLockRanges(EventLoop& loop) : cleared_(loop) {}

  void AddKey(std::string_view key);
  void Clear();

  bool HasKey(std::string_view key) const;
  Task<> WaitUntilRestored();

 private:
  std::map<std::string, KeyRange, std::less<>> ranges_;  // By storage prefix.
  Condition cleared_;
};

}  // namespace snapshard::datanode
