#pragma once

#include <optional>
#include <vector>

#include "common/fields.h"
#include "txn/history_position.h"

namespace snapshard::manager {

// The recent manager primaries, each with the last version before its first step.
class HistoryIndex {
 public:
  static constexpr size_t kMaxPrimaryCount = 1024;

  HistoryId GetCurrentId() const { return starts_.empty() ? 0 : starts_.back().history_id; }

  void RecordStart(HistoryPosition start) {
    if (start.history_id == GetCurrentId()) return;
    if (starts_.size() == kMaxPrimaryCount) starts_.erase(starts_.begin());
    starts_.push_back(start);
  }

  // Returns the last version under `history_id`, or nothing if that ID is unknown.
  std::optional<SnapshotVersion> FindLastVersion(HistoryId history_id,
                                                 SnapshotVersion current_version) const {
    SnapshotVersion last_version = current_version;
    for (auto start = starts_.rbegin(); start != starts_.rend(); ++start) {
      if (start->history_id == history_id) return last_version;
      last_version = start->version;
    }
    return std::nullopt;
  }

  // Returns false only if `position` is certainly not in this history. RecordStart() may have
  // evicted the ID of a position that precedes the first start.
  bool MayContainPosition(HistoryPosition position, SnapshotVersion current_version) const {
    if (position.history_id == 0) return true;
    if (const auto last_version = FindLastVersion(position.history_id, current_version))
      return position.version <= *last_version;
    return starts_.size() == kMaxPrimaryCount && position.version <= starts_.front().version;
  }

  SNAPSHARD_FIELDS(starts_)

 private:
  std::vector<HistoryPosition> starts_;
};

}  // namespace snapshard::manager
