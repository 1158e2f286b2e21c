#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "cluster/config.h"
#include "cluster/host_protocol.h"
#include "runtime/event_loop.h"

namespace snapshard::cluster {

// A host whose last report is older counts as silent.
inline constexpr Duration kHostReportTimeout = std::chrono::seconds(5);
// No replacement starts while this many members are catching up, unless its group has stopped.
inline constexpr int kMaxSeedingMemberCount = 4;
// A host needs this many bytes free, and twice the size of the store.
inline constexpr uint64_t kMinAvailableSize = uint64_t{512} << 20;

struct Replacement {
  NodeId member;
  std::string host;

  bool operator==(const Replacement&) const = default;
};

// Decides from the agents' reports which member moves to which host, without I/O. It belongs to one
// term of the manager primary. To its group, a replacement is a member that has lost its disk. It
// never chooses one of only two voters.
class ReplacementPlanner {
 public:
  // `config` and `host_states` must outlive it, and may change between the calls.
  ReplacementPlanner(const Config& config, const HostStates& host_states)
      : config_(config), host_states_(host_states) {}

  // `now` is measured from the construction.
  void SetTime(Duration now) { now_ = now; }
  void RecordReport(HostReport report);
  // Also notes which members are absent, and assigns prefetches, so it must be called regularly.
  std::optional<Replacement> ChooseReplacement();

  // Returns the host for `member` of a draining or lost host, or why it cannot move now.
  Result<std::string> ChooseHost(NodeId member) const;
  bool HasPrimary(NodeId member) const { return FindPrimaryReport(member) != nullptr; }
  // Whether `member` is the primary, or a current standby, in its configured generation.
  bool IsHealthy(NodeId member) const;
  // Whether the group can do without an earlier generation's directory of `member` on `host`.
  bool IsDirectoryObsolete(NodeId member, const std::string& host) const;
  // Returns the download that `host` must run now.
  std::optional<Prefetch> FindPrefetch(const std::string& host) const;

 private:
  struct ReportedHost {
    HostReport report;
    Duration time{};
  };

  struct Absence {
    uint32_t generation = 0;
    Duration start_time{};
  };

  // Whether `member` is a copy that its group keeps until its next host has prefetched the store.
  bool NeedsPrefetch(NodeId member) const;
  bool IsPrefetchObsolete(const std::string& host, NodeId member) const;
  bool IsPrefetching(const std::string& host, NodeId member) const;
  HostState GetHostState(const std::string& host) const;
  // These return null unless a recent report has it.
  const HostReport* FindHostReport(const std::string& host) const;
  const MemberReport* FindMemberReport(NodeId member) const;
  const MemberReport* FindPrimaryReport(NodeId member) const;

  void UpdateAbsence(NodeId member);
  bool IsOverdue(NodeId member) const;
  bool IsSeeding(NodeId member) const;
  // Whether the group of `member` has no primary, and waits only for this member of a lost host.
  bool IsBlockingGroup(NodeId member) const;
  Status CheckCanMove(NodeId member) const;
  bool CanHostTake(const HostReport& report, NodeId member) const;

  const Config& config_;
  const HostStates& host_states_;
  Duration now_{};
  std::map<std::string, ReportedHost> hosts_;
  std::map<NodeId, Absence> absences_;
  std::map<std::string, NodeId> prefetched_members_;  // By host. At most one of each group.
  size_t failed_attempt_count_ = 0;                   // Since the last replacement.
};

}  // namespace snapshard::cluster
