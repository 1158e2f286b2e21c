#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "replication/messages.h"
#include "runtime/event_loop.h"

namespace snapshard::replication {

// A member that is catching up counts as absent once it has been silent for this long.
inline constexpr Duration kCatchUpTimeout = std::chrono::seconds(30);
// Bounds the log that is retained for an absent member, and with it the size of its summary.
inline constexpr uint64_t kMaxAbsenceLogSize = uint64_t{32} << 30;

// Both in bytes.
struct DiskUsage {
  uint64_t store_size = 0;
  uint64_t available_size = 0;
};

// Decides how much of the log a member retains for peers that lack it, without I/O. No safety
// argument depends on it: a member whose entries are gone is seeded from a checkpoint.
class LogRetention {
 public:
  // `min_size` bytes are retained whatever the DiskUsage.
  explicit LogRetention(uint64_t min_size) : min_size_(min_size) {}

  // `member` needs entries that are on the disk only, or a checkpoint. It is catching up until it
  // has flushed `last_index`, or has been silent for kCatchUpTimeout.
  void StartCatchUp(Duration now, MemberIndex member, LogIndex last_index);
  // Records a standby's answer to an append. `last_index` is that of this member's log.
  void HandleMessage(Duration now, MemberIndex sender, const Message& message, LogIndex last_index);

  // Whether the limit may soon depend on the DiskUsage, which the caller must then keep current.
  bool NeedsDiskUsage(uint64_t log_size) const { return log_size > min_size_ / 2; }
  void SetDiskUsage(std::optional<DiskUsage> usage) { usage_ = usage; }

  // Returns the size in bytes beyond which entries that a member lacks are discarded. It is
  // unlimited while the DiskUsage is unknown.
  uint64_t ComputeMaxSize(Duration now) const;

 private:
  struct CatchUp {
    LogIndex last_index = 0;
    Duration deadline{};
  };

  const uint64_t min_size_;
  std::array<CatchUp, kMemberCount> catch_ups_;
  std::optional<DiskUsage> usage_;
};

}  // namespace snapshard::replication
