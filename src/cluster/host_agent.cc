#include "cluster/host_agent.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <utility>

#include "cluster/administration.h"
#include "cluster/config_file.h"
#include "cluster/data_directory.h"
#include "cluster/files.h"
#include "cluster/launcher.h"
#include "cluster/manager_client.h"
#include "cluster/membership.h"
#include "cluster/node_status.h"
#include "cluster/placement.h"
#include "cluster/process.h"
#include "cluster/store_prefetcher.h"
#include "cluster/zones.h"
#include "common/logging.h"
#include "files/system_file_system.h"

namespace snapshard::cluster {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kReportInterval = std::chrono::milliseconds(500);
constexpr Duration kPrimarySearchInterval = std::chrono::milliseconds(100);
constexpr Duration kRestartDelay = std::chrono::seconds(2);
constexpr Duration kStoreSizeInterval = std::chrono::seconds(10);

bool Contains(const std::vector<NodeId>& node_ids, NodeId node_id) {
  return std::ranges::count(node_ids, node_id) > 0;
}

// A file that a compaction removes meanwhile counts as empty.
uint64_t MeasureStoreSize(const Path& data_directory) {
  uint64_t total_size = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(data_directory / "store" / "current", error), end;
       entry != end; entry.increment(error)) {
    const uint64_t size = entry->file_size(error);
    if (!error) total_size += size;
  }
  return total_size;
}

std::array<StandbyHealth, kMemberCount> DescribeStandbys(const GroupView& view) {
  std::array<StandbyHealth, kMemberCount> standbys{};
  for (uint16_t index = 0; index < kMemberCount; ++index) {
    if (view.current_standbys[index]) standbys[index] = StandbyHealth::kCurrent;
    if (view.non_voters[index] && !view.connected_peers[index])
      standbys[index] = StandbyHealth::kAbsent;
  }
  return standbys;
}

class HostAgent {
 public:
  explicit HostAgent(AgentOptions options) : options_(std::move(options)) {}

  // Reads cluster.toml and the saved membership.
  Status ReadConfig() {
    ASSIGN_OR_RETURN(Config config, LoadConfig(options_.config_file));
    ASSIGN_OR_RETURN(host_, RegisterHost(config, options_.host));
    // This checks the host's name, and that it has a zone if the others do.
    RETURN_IF_ERROR(PlaceNode(config, NodeRole::kData, host_, config.GetFirstPort()).GetStatus());
    needs_reload_ |= ExtractMembership(config) != ExtractMembership(config_);
    config_ = std::move(config);
    return CreatePrivateDirectories(config_.ResolvePath(config_.log_directory));
  }

  // A failed step does not prevent the next one, so the nodes also run without the managers.
  [[noreturn]] void Run() {
    while (true) {
      while (waitpid(-1, nullptr, WNOHANG) > 0) {
      }
      LogChange("read the configuration", ReadConfig());
      reply_ = {};
      const Status report_status = ExchangeReport();
      // A manager on an old image can answer with an earlier cluster version.
      needs_confirmation_ =
          !report_status.HasCode(sql_state::kFeatureNotSupported) || HasSavedMembership(config_);
      LogChange("report to the managers", report_status);
      LogChange("prefetch a store", UpdatePrefetch());
      LogChange("reload the nodes", ReloadNodes());
      for (const NodeId node_id : config_.GetNodes())
        LogChange("update " + node_id.GetName(), UpdateNode(node_id));
      const bool awaits_primary = !stopped_members_.empty() && !reply_.is_from_primary;
      client_.Wait(awaits_primary ? kPrimarySearchInterval : kReportInterval);
    }
  }

 private:
  void LogChange(const std::string& action, const Status& status) {
    const std::string message = status.IsOk() ? "" : status.GetError().message;
    if (std::exchange(last_errors_[action], message) != message && !status.IsOk())
      LogWarning("cannot {}: {}", action, message);
  }

  bool IsLocal(NodeId node_id) const { return config_.nodes.at(node_id).host == host_; }

  Result<HostReport> BuildReport() {
    const Path directory = config_.ResolvePath(config_.data_directory);
    RETURN_IF_ERROR(CreatePrivateDirectories(directory));
    HostReport report{.host = host_,
                      .max_member_count = options_.max_member_count,
                      .known_revision = logged_revision_};
    ASSIGN_OR_RETURN(report.available_size, GetSystemFileSystem().GetAvailableSize(directory));
    const Membership local = ExtractMembership(config_);
    if (logged_revision_ == 0 || MergeMemberships(logged_, local) != logged_)
      report.membership = local;
    if (Clock::now() >= store_size_deadline_) {
      store_sizes_.clear();
      store_size_deadline_ = Clock::now() + kStoreSizeInterval;
    }
    status_ = RunUntilDone(client_.GetLoop(),
                           QueryStatus(client_.GetLoop(), config_, config_.GetNodesOfHost(host_)));
    if (prefetcher_) report.prefetch = prefetcher_->GetProgress();
    stopped_members_ = config_.GetNodesOfHost(host_);
    std::erase_if(stopped_members_, [this](NodeId node_id) {
      return node_id.role != NodeRole::kData || FindNodeProcess(config_, node_id);
    });
    report.needs_current_membership = !stopped_members_.empty();
    for (const NodeId node_id : config_.GetNodes()) {
      if (node_id.role == NodeRole::kCoordinator) continue;
      if (const std::optional<uint32_t> generation = FindDirectoryGeneration(config_, node_id))
        report.members.push_back(DescribeMember(node_id, *generation));
    }
    return report;
  }

  MemberReport DescribeMember(NodeId member, uint32_t generation) {
    MemberReport report{member, generation};
    if (!IsLocal(member)) return report;
    if (!store_sizes_.contains(member))
      store_sizes_[member] = MeasureStoreSize(config_.GetDataDirectory(member));
    const NodeStatus& status = status_.at(member);
    report.store_size = store_sizes_[member];
    report.is_running = status.state != NodeState::kDown;
    report.is_ready = status.is_ready;
    if (status.state == NodeState::kPrimary && status.group_view)
      report.standbys = DescribeStandbys(*status.group_view);
    for (uint16_t index = 0; status.group_view && index < kMemberCount; ++index) {
      if (status.group_view->non_voters[index]) report.non_voter_index = index;
    }
    return report;
  }

  Status ExchangeReport() {
    ASSIGN_OR_RETURN(const HostReport report, BuildReport());
    ASSIGN_OR_RETURN(HostReply reply, client_.SendRequest<HostReply>(config_, report));
    if (reply.membership) {
      RETURN_IF_ERROR(AdoptMembership(*reply.membership));
      logged_ = *reply.membership;
      logged_revision_ = reply.revision;
    }
    if (!reply.is_from_primary) client_.SwitchMember();
    reply_ = std::move(reply);
    return {};
  }

  // The saved copy only advances, also if the managers return with an earlier one.
  Status AdoptMembership(Membership membership) {
    ASSIGN_OR_RETURN(const std::optional<Membership> saved, LoadMembership(config_));
    if (saved) membership = MergeMemberships(std::move(membership), *saved);
    if (membership == saved) return {};
    RETURN_IF_ERROR(
        CheckMembership(config_, MergeMemberships(ExtractMembership(config_), membership)));
    RETURN_IF_ERROR(SaveMembership(config_, membership));
    LogInfo("saved a new membership");
    return ReadConfig();
  }

  Status ReloadNodes() {
    if (!needs_reload_) return {};
    RETURN_IF_ERROR(SignalRemovedMembers(config_));
    for (const NodeId node_id : config_.GetNodesOfHost(host_))
      RETURN_IF_ERROR(SignalNode(config_, node_id, SIGHUP));
    needs_reload_ = false;
    return {};
  }

  Status UpdatePrefetch() {
    const bool is_assigned = reply_.prefetch && config_.nodes.contains(reply_.prefetch->member);
    if (prefetcher_) {
      const NodeId member = prefetcher_->GetProgress().member;
      if (!config_.nodes.contains(member) || IsLocal(member) ||
          (reply_.is_from_primary && (!is_assigned || reply_.prefetch->member != member)))
        prefetcher_.reset();
    }
    const auto awaits_installation = [this](NodeId member) {
      return StorePrefetcher::HasDownload(config_, member) &&
             !FindDirectoryGeneration(config_, member);
    };
    if (!reply_.is_from_primary ||
        std::ranges::any_of(config_.GetNodesOfHost(host_), awaits_installation))
      return {};
    if (!prefetcher_ &&
        (!is_assigned || !StorePrefetcher::HasDownload(config_, reply_.prefetch->member)))
      RETURN_IF_ERROR(StorePrefetcher::RemoveDownloads(config_));
    if (!is_assigned) return {};
    if (!prefetcher_) prefetcher_.emplace(client_.GetLoop(), config_, reply_.prefetch->member);
    return prefetcher_->Poll(reply_.prefetch->source_index);
  }

  Status UpdateNode(NodeId node_id) {
    const bool is_member = node_id.role != NodeRole::kCoordinator;
    const uint32_t generation = config_.nodes.at(node_id).generation;
    const std::optional<uint32_t> stored_generation =
        is_member ? FindDirectoryGeneration(config_, node_id) : std::nullopt;
    if (stored_generation && *stored_generation < generation) return RetireMember(node_id);
    if (!IsLocal(node_id)) return {};
    if (FindNodeProcess(config_, node_id)) {
      // The delay lets `remove-coordinator` save the configuration after it has stopped the node.
      restart_times_[node_id] = Clock::now() + kRestartDelay;
      return HandOverIfDraining(node_id);
    }
    // A member of a new group must wait for `cluster prepare`.
    if (is_member && !stored_generation && !IsSeedable(node_id)) return {};
    if (node_id.role == NodeRole::kData && !AreGenerationsConfirmed(node_id)) return {};
    if (Clock::now() < restart_times_[node_id]) return {};
    restart_times_[node_id] = Clock::now() + kRestartDelay;
    if (!stored_generation && StorePrefetcher::HasDownload(config_, node_id))
      RETURN_IF_ERROR(StorePrefetcher::InstallDownload(config_, node_id));
    LogInfo("starting {}", node_id.GetName());
    return StartNodeProcess(config_, node_id).GetStatus();
  }

  // Whether the manager primary has shown, since `member` stopped, that it has logged the
  // generations with which the member would start. An old disk cannot tell that a peer has been
  // replaced.
  bool AreGenerationsConfirmed(NodeId member) const {
    if (!needs_confirmation_) return true;
    const auto logged = logged_.nodes.find(member);
    return reply_.is_from_primary && Contains(stopped_members_, member) &&
           logged != logged_.nodes.end() &&
           logged->second.generation == config_.nodes.at(member).generation;
  }

  // The managers may need this one to answer, and only they can have supplied a saved membership.
  bool IsSeedable(NodeId member) const {
    if (member.role == NodeRole::kData) return Contains(reply_.seedable_members, member);
    return HasSavedMembership(config_);
  }

  Status RetireMember(NodeId member) {
    if (FindNodeProcess(config_, member)) return SignalNode(config_, member, SIGINT);
    if (!Contains(reply_.obsolete_directories, member)) return {};
    LogInfo("removing the directory of the replaced {}", member.GetName());
    return RemoveDataDirectory(config_, member);
  }

  Status HandOverIfDraining(NodeId member) {
    const auto status = status_.find(member);
    if (reply_.state == HostState::kActive || status == status_.end() ||
        status->second.state != NodeState::kPrimary || !status->second.group_view) {
      return {};
    }
    // The standbys take turns, because one of them may be on another draining host.
    const auto index = static_cast<uint16_t>(
        (member.index + 1 + client_.GetLoop().GenerateRandom() % 2) % kMemberCount);
    if (!status->second.group_view->current_standbys[index]) return {};
    return RequestHandover(config_, member, {member.role, member.group, index});
  }

  const AgentOptions options_;
  std::string host_;
  Config config_;
  ManagerClient client_;
  Membership logged_;
  uint64_t logged_revision_ = 0;
  // Of this round. The reply is empty if the managers have not answered.
  ClusterStatus status_;
  std::vector<NodeId> stopped_members_;  // Of data groups, before the report.
  HostReply reply_;
  bool needs_confirmation_ = true;  // False below cluster version 6, which removes no voter.
  bool needs_reload_ = false;
  std::map<NodeId, Clock::time_point> restart_times_;
  std::map<NodeId, uint64_t> store_sizes_;
  Clock::time_point store_size_deadline_;
  std::map<std::string, std::string> last_errors_;
  std::optional<StorePrefetcher> prefetcher_;
};

}  // namespace

Status RunHostAgent(const AgentOptions& options) {
  std::ignore = signal(SIGPIPE, SIG_IGN);  // The reader of stderr may go away.
  std::ignore = GetProgramPath();
  HostAgent agent(options);
  RETURN_IF_ERROR(agent.ReadConfig());
  agent.Run();
}

}  // namespace snapshard::cluster
