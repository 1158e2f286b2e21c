#pragma once

#include <algorithm>
#include <span>

#include "common/hash_map.h"
#include "runtime/event_loop.h"
#include "txn/session_protocol.h"

namespace snapshard::coordinator {

// When a commit has last written, locked or checked rows of each table, as of the latest snapshot.
class TableUseHistory {
 public:
  virtual bool IsUnusedSince(ObjectId table_id, SnapshotVersion version) const = 0;
  // Whether the table is unlikely to be used before a running transaction commits.
  virtual bool IsRarelyUsed(ObjectId table_id) const = 0;

 protected:
  ~TableUseHistory() = default;
};

// The history that the manager's updates report.
class TableUses final : public TableUseHistory {
 public:
  explicit TableUses(EventLoop& loop) : loop_(loop) {}

  void Update(std::span<const session_protocol::TableUse> uses) {
    const TimePoint now = loop_.GetTime();
    if (now >= next_removal_time_) {
      next_removal_time_ = now + kRetentionTime;
      erase_if(uses_, [&](const auto& entry) {
        if (now - entry.second.time < kRetentionTime) return false;
        forgotten_version_ = std::max(forgotten_version_, entry.second.version);
        return true;
      });
    }
    for (const auto& [version, table_id] : uses) uses_[table_id] = {version, now};
  }

  bool IsUnusedSince(ObjectId table_id, SnapshotVersion version) const override {
    const auto entry = uses_.find(table_id);
    return (entry == uses_.end() ? forgotten_version_ : entry->second.version) <= version;
  }
  bool IsRarelyUsed(ObjectId table_id) const override {
    const auto entry = uses_.find(table_id);
    return entry == uses_.end() || loop_.GetTime() - entry->second.time >= kMinIdleTime;
  }

 private:
  static constexpr Duration kMinIdleTime = std::chrono::milliseconds(250);
  static constexpr Duration kRetentionTime = std::chrono::minutes(1);

  struct Use {
    SnapshotVersion version = 0;
    TimePoint time;
  };

  EventLoop& loop_;
  HashMap<ObjectId, Use> uses_;
  SnapshotVersion forgotten_version_ = 0;  // The highest of the removed entries.
  TimePoint next_removal_time_;
};

}  // namespace snapshard::coordinator
