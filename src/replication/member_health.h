#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "replication/messages.h"

namespace snapshard::replication {

// A measurement for which more is worse. Times are in microseconds.
enum class Signal : uint8_t {
  kFlushTime,  // Of a member's log.
  kCpuWait,    // Of a member's loop, from becoming runnable until it runs.
  kRoundTrip,  // Of a link.
  kLossPpm,    // Of a link, in both directions together.
};

// Finds the members of a group whose machine is much worse than both others. A state machine
// without I/O, on the primary. One rule applies to every Signal: a member is *slow* in a window if
// its median there far exceeds the 90th percentile of each peer over the last kWindowCount windows.
// For a link's signal, both links of the member must exceed the link between its peers. A single
// stall therefore counts for one window, and a group that is slow as a whole has no slow member.
class MemberHealth {
 public:
  static constexpr size_t kWindowCount = 10;

  void RecordMemberSample(Signal signal, MemberIndex member_index, int64_t value);
  void RecordLinkSample(MemberIndex first, MemberIndex second, const LinkSample& sample);
  // `exempt_index` does not count as slow in this window.
  void EndWindow(std::optional<MemberIndex> exempt_index);

  // Of the last kWindowCount.
  size_t CountSlowWindows(MemberIndex member_index) const {
    return slow_windows_[member_index].count();
  }
  // The comparison that last made the member slow.
  const std::string& GetReason(MemberIndex member_index) const { return reasons_[member_index]; }

 private:
  static constexpr size_t kSignalCount = 4;

  class Series {
   public:
    void Add(int64_t value);
    void EndWindow();
    // Both are as of the last EndWindow(), and empty without samples.
    std::optional<int64_t> GetMedian() const { return median_; }
    std::optional<int64_t> GetBaseline() const { return baseline_; }

   private:
    std::vector<int64_t> samples_;  // The latest ones of the current window, in any order.
    size_t added_count_ = 0;
    std::deque<std::vector<int64_t>> windows_;
    std::optional<int64_t> median_;
    std::optional<int64_t> baseline_;
  };

  bool CompareWithPeers(Signal signal, MemberIndex member_index);

  // By signal and member. A link has the index of the member that is not one of its ends.
  std::array<std::array<Series, kMemberCount>, kSignalCount> series_;
  std::array<std::bitset<kWindowCount>, kMemberCount> slow_windows_;
  std::array<std::string, kMemberCount> reasons_;
};

}  // namespace snapshard::replication
