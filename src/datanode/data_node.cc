#include "datanode/data_node.h"

#include <array>
#include <optional>

#include "common/metrics.h"
#include "datanode/built_in_fragments.h"
#include "datanode/group_state.h"
#include "datanode/import_space_monitor.h"
#include "datanode/manager_probe.h"
#include "datanode/primary.h"
#include "datanode/published_write_server.h"
#include "datanode/replica_reader.h"

namespace snapshard {
namespace datanode {
namespace {

// A member that was demoted during slow reads reports itself as stalled for this long, so that the
// role does not circulate while every member's disk is slow.
constexpr Duration kSlowReadBackoff = std::chrono::seconds(60);

// A standby reports 0 for each.
Gauge prepared_gauge("data_prepared_transactions", "Prepared transactions without a decision.");
Gauge prepared_age_gauge("data_oldest_prepared_age_seconds",
                         "Time for which the oldest of them has been prepared on this primary.");
Gauge lock_wait_gauge("data_lock_waits", "Transactions that wait for a row lock.");
Gauge version_gauge("data_retained_versions",
                    "Recent row versions in memory, plus an estimate of the rows with older "
                    "versions that are stored for long-lived snapshots.");

Gauge slot_backlog_gauge(
    "data_slot_backlog_ratio",
    "The log that is kept for replication slots, relative to slot_backlog_mb.");

class Member final : public DataNode, private ReplicatedStateMachine {
 public:
  Member(NodeEnvironment& environment, std::unique_ptr<GroupState> state,
         FragmentDecoder fragment_decoder, const DataNodeOptions& options)
      : environment_(environment),
        state_(std::move(state)),
        read_workers_(environment.loop, options.scan_thread_count),
        fragment_decoder_(AddBuiltInFragments(std::move(fragment_decoder))),
        options_(options) {}

  Status Start(const ReplicationOptions& options) {
    ASSIGN_OR_RETURN(log_, ReplicatedLog::Open(environment_, options, *this));
    HoldEntriesForSlots();
    space_monitor_.Update();
    published_write_server_.emplace(environment_, *state_, *log_);
    environment_.network.Listen(
        Service::kData, [this](std::unique_ptr<Link> link) { AcceptLink(std::move(link)); });
    environment_.network.Listen(Service::kImport, [this](std::unique_ptr<Link> link) {
      if (primary_) primary_->AcceptImportLink(std::move(link));
    });
    return {};
  }

  ReplicatedLog& GetLog() override { return *log_; }
  LogIndex GetAppliedIndex() const override { return state_->GetAppliedIndex(); }
  HistoryId GetHistoryId() const override {
    return state_->GetLoggedTerm() == log_->GetEpoch().term ? state_->GetHistoryId() : 0;
  }
  HistoryId GetLastHistoryId() const override { return state_->GetHistoryId(); }
  Term GetLoggedTerm() const override { return state_->GetLoggedTerm(); }
  SnapshotVersion GetCommitVersion() const override { return state_->GetKnownVersion(); }
  TimePoint GetManagerReplyTime() const override {
    return primary_ ? primary_->GetManagerReplyTime() : TimePoint::min();
  }
  ReplicaReader& GetReplicaReader() override { return replica_reader_; }

 private:
  void AcceptLink(std::unique_ptr<Link> link) {
    const NodeId peer = link->GetPeer();
    if (peer.role == NodeRole::kData && peer.index < kMemberCount) {
      probe_responders_[peer.index].emplace(environment_, std::move(link));
    } else if (primary_) {
      primary_->AcceptLink(std::move(link));
    }
  }

  // The primary has the slots invalidated at half of this limit.
  void HoldEntriesForSlots() {
    const SlotHoldRecord& hold = state_->GetSlotHold();
    log_->HoldEntries(LogHolder::kSlots, hold.first_index,
                      hold.is_active ? 2 * options_.max_slot_backlog_size : 0);
  }

  void SampleGauges() {
    const auto statistics = primary_ ? primary_->CollectStatistics() : TransactionStatistics();
    prepared_gauge.Set(static_cast<double>(statistics.prepared_count));
    prepared_age_gauge.Set(statistics.oldest_prepared_age);
    lock_wait_gauge.Set(static_cast<double>(statistics.lock_wait_count));
    version_gauge.Set(static_cast<double>(statistics.retained_version_count));
    const SlotHoldRecord& hold = state_->GetSlotHold();
    const uint64_t held_size = hold.is_active ? log_->GetSizeAfter(hold.first_index) : 0;
    slot_backlog_gauge.Set(static_cast<double>(held_size) /
                           static_cast<double>(options_.max_slot_backlog_size));
  }

  void Apply(LogIndex index, std::string_view payload) override {
    state_->Apply(index, payload);
    HoldEntriesForSlots();
    space_monitor_.Update();
  }
  void HandlePromotion(Term term) override {
    primary_.emplace(environment_, term, *state_, *log_, read_workers_, fragment_decoder_,
                     options_);
  }
  void HandleDemotion() override {
    if (primary_ && primary_->HasSlowReads())
      backoff_end_time_ = environment_.loop.GetTime() + kSlowReadBackoff;
    primary_.reset();
  }
  bool PollHandoverDrain() override { return primary_->PollHandoverDrain(); }
  void HandleSynchronousIndex(LogIndex index) override { primary_->HandleSynchronousIndex(index); }
  // Above the primary's limit, so that a standby that keeps up with it is not excluded.
  bool IsBacklogged() const override {
    return state_->GetBacklogSize() / 2 > options_.max_backlog_size;
  }
  bool IsStalled() const override {
    return state_->GetWriteBackStallTime() >= kStandbyStallTime ||
           read_workers_.GetSlowReadTime() >= kStandbyStallTime ||
           environment_.loop.GetTime() < backoff_end_time_;
  }
  bool LacksFreeSpace() const override { return space_monitor_.LacksFreeSpace(); }
  LogIndex GetDurableIndex() const override { return state_->GetDurableIndex(); }
  LogIndex GetRequiredIndex() const override { return state_->GetRequiredIndex(); }
  Status ScrubFiles(uint64_t max_bytes_per_second) override {
    return state_->GetRowStore().ScrubFiles(max_bytes_per_second);
  }
  uint64_t GetFileSize() override { return state_->GetRowStore().GetFileSize(); }
  void RequestFlush() override { state_->RequestFlush(); }
  void StartErasure(Function<void(Status)> done) override { state_->StartErasure(std::move(done)); }
  void CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) override {
    // Entries without a write start no write-back, so an idle member's index can be very old.
    state_->RequestFlush();
    state_->CreateCheckpoint(directory, std::move(done));
  }
  void CreateUnverifiedCheckpoint(const Path& directory,
                                  Function<void(Result<LogIndex>)> done) override {
    state_->RequestFlush();
    state_->CreateUnverifiedCheckpoint(directory, std::move(done));
  }
  Status VerifyCheckpointFile(FileSystem& file_system, const std::string& name,
                              const Path& path) const override {
    return state_->VerifyCheckpointFile(file_system, name, path);
  }
  void InstallCheckpoint(const Path& directory, Function<void(Status)> done) override {
    CHECK(!primary_);
    read_workers_.CallAfterSubmittedJobs([this, directory, done = std::move(done)]() mutable {
      replica_reader_.CancelReads();
      state_->InstallCheckpoint(directory, std::move(done));
    });
  }

  NodeEnvironment& environment_;
  std::unique_ptr<GroupState> state_;
  ReplicaReader replica_reader_{environment_, *state_};
  ReadWorkers read_workers_;
  ImportSpaceMonitor space_monitor_{environment_, *state_, read_workers_.move_worker};
  FragmentDecoder fragment_decoder_;
  const DataNodeOptions options_;
  std::unique_ptr<ReplicatedLog> log_;
  std::optional<PublishedWriteServer> published_write_server_;
  std::optional<Primary> primary_;
  TimePoint backoff_end_time_ = TimePoint::min();
  std::array<std::optional<ManagerProbeResponder>, kMemberCount> probe_responders_;
  GaugeSampler sampler_{[this] { SampleGauges(); }};
};

}  // namespace
}  // namespace datanode

Result<std::unique_ptr<DataNode>> DataNode::Open(NodeEnvironment& environment,
                                                 const ReplicationOptions& options,
                                                 KeyValueStoreFactory& store_factory,
                                                 FragmentDecoder fragment_decoder,
                                                 const DataNodeOptions& node_options) {
  ASSIGN_OR_RETURN(auto state, datanode::GroupState::Open(environment, store_factory));
  auto member = std::make_unique<datanode::Member>(environment, std::move(state),
                                                   std::move(fragment_decoder), node_options);
  RETURN_IF_ERROR(member->Start(options));
  return member;
}

}  // namespace snapshard
