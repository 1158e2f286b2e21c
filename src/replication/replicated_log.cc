#include "replication/replicated_log.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "common/logging.h"
#include "common/metrics.h"
#include "replication/eraser.h"
#include "replication/fencing.h"
#include "replication/log_repair.h"
#include "replication/log_retention.h"
#include "replication/log_store.h"
#include "replication/peer_link.h"
#include "replication/raft.h"
#include "replication/scrubber.h"
#include "replication/seeding.h"
#include "replication/store_repair.h"
#include "runtime/blocking_call.h"

namespace snapshard::replication {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The timer fires at least this often, so a longer gap between two events means that the process
// did not run. Such a gap counts as kMaxClockStep only: the peers' messages may be waiting.
constexpr Duration kMaxTimerDelay = milliseconds(400);
constexpr Duration kMaxClockStep = milliseconds(500);
constexpr Duration kMaintenanceInterval = milliseconds(200);
constexpr Duration kTransferPollInterval = milliseconds(200);
// A lagging standby that withholds its acknowledgement receives only heartbeats, so it cannot rely
// on messages to notice the end of its backlog.
constexpr Duration kBacklogPollInterval = milliseconds(1);
// A flush of the state machine may not advance its durable index. The request is then repeated when
// the log has grown as much again, or after this long.
constexpr Duration kFlushRequestInterval = seconds(20);
constexpr size_t kMaxHeldMessageCount = 256;

Histogram flush_histogram("replication_flush_seconds", "Duration of a write and flush of the log.");
Counter election_counter("replication_elections_total", "Elections that this member has won.");
Gauge term_gauge("replication_term", "The member's current term.");
Gauge lag_gauge("replication_lag_entries",
                "On a primary, the entries that its slowest standby has not flushed.");
Gauge voter_gauge("replication_voters", "The voters of the group according to this member's log.");
Gauge synchronous_gauge("replication_synchronous_standbys",
                        "On a primary, the standbys that keep up with its commits.");

// Connects a Raft to the network, the disk, the clock and the state machine.
class GroupMember final : public ReplicatedLog,
                          private RaftHost,
                          private PeerLinkHandler,
                          private SeedingHandler,
                          private LogRepairHost {
 public:
  GroupMember(NodeEnvironment& environment, const ReplicationOptions& options,
              ReplicatedStateMachine& state_machine, OpenedLog opened, LogIndex durable_index);

  LogIndex Propose(std::string payload) override;
  void ExpediteBatch() override { raft_.ExpediteBatch(); }
  MemberState GetState() const override;
  GroupView GetGroupView() const override { return raft_.GetGroupView(); }
  bool IsCurrent() const override { return raft_.IsCurrent(); }
  bool AreAllStandbysAvailable() const override { return raft_.AreAllStandbysAvailable(); }
  bool DoesAnyMemberLackSpace() const override { return raft_.DoesAnyMemberLackSpace(); }
  LogIndex GetSynchronousIndex() const override {
    return std::max(synchronous_index_, raft_.GetSynchronousIndex());
  }
  LogIndex GetReplicatedIndex() const override { return raft_.GetReplicatedIndex(); }
  Duration GetSecondStandbyWait() const override { return options_.second_standby_wait; }
  MemberEpoch GetEpoch() const override {
    return {raft_.GetTerm(), raft_.GetGenerations(), raft_.FindNonVoter()};
  }
  std::optional<uint16_t> GetPrimaryIndex() const override { return raft_.GetPrimaryIndex(); }
  void TransferPrimary(std::optional<uint16_t> member_index) override;
  void AssignPrimary(uint16_t member_index) override;
  std::optional<PlacementReport> TakePlacementReport() override {
    return raft_.TakePlacementReport();
  }
  void MovePrimary(const HandoverRequest& request) override {
    raft_.MovePrimary(request);
    batch_call_.Schedule();
  }
  void AdvanceTerm(Term term) override;
  Status FencePeer(MemberIndex member_index, uint32_t generation, Function<void()> on_saved);
  LogBounds GetBounds() const override {
    return {GetRetainedBaseIndex(raft_, store_), raft_.GetApplicableIndex(), applied_index_,
            state_machine_.GetDurableIndex()};
  }
  bool MayContainEntry(LogIndex index, Term term) const override {
    return index < raft_.GetLog().GetBase().index || raft_.GetLog().Contains({term, index});
  }
  Function<Result<std::vector<LogEntry>>()> PrepareRead(LogIndex first_index, LogIndex last_index,
                                                        size_t max_size) const override {
    last_index = std::min(last_index, raft_.GetApplicableIndex());
    if (first_index >= raft_.GetLog().GetFirstCachedIndex()) {
      std::vector<LogEntry> entries;
      for (const EntryView& entry : raft_.GetLog().GetEntries(first_index, last_index, max_size))
        entries.push_back({entry.term, std::string(entry.payload)});
      return [entries = std::move(entries)]() mutable { return std::move(entries); };
    }
    // A cached read of the last segment could race with the direct writes to it.
    return PrepareLogRead(LogDirectory(environment_, environment_.file_system.GetUncachedView()),
                          store_.GetIndex(), first_index, last_index, max_size, read_failures_);
  }
  uint64_t GetSizeAfter(LogIndex index) const override {
    return store_.GetIndex().GetSizeAfter(index);
  }
  void HoldEntries(LogHolder holder, LogIndex first_index, uint64_t max_size) override {
    (holder == LogHolder::kArchive ? archive_hold_ : slot_hold_) = {first_index, max_size};
  }
  bool IsHeldBefore(LogHolder holder, LogIndex end_index) const override {
    const Hold& hold = holder == LogHolder::kArchive ? archive_hold_ : slot_hold_;
    return hold.max_size > 0 && hold.first_index < end_index;
  }
  std::optional<std::string> EraseThrough(LogIndex index) override {
    return eraser_.EraseThrough(index);
  }
  void CreateCheckpoint(const Path& directory, Function<void(Result<Checkpoint>)> done) override {
    seeding_.CreateLocalCheckpoint(directory, std::move(done));
  }

 private:
  struct Hold {
    bool KeepsEntry(LogIndex index, uint64_t log_size) const {
      return index >= first_index && log_size <= max_size;
    }

    LogIndex first_index = 0;
    uint64_t max_size = 0;
  };

  struct HeldMessage {
    MemberIndex receiver = 0;
    std::string bytes;
  };

  void SendMessage(MemberIndex receiver, const Message& message) override;
  void SaveState(const DurableState& state) override;
  void WriteLog(const LogWrite& write) override;
  void ReadEntries(MemberIndex receiver, LogIndex first_index) override;
  void FetchCheckpoint(MemberIndex source) override { seeding_.Fetch(source); }
  void HandleReplacement(uint32_t generation) override;
  void HandleDataLoss(const Status& reason) override { Stop(reason); }
  void ReportHandover(std::string_view reason) override;
  void ReportVoterChange(MemberIndex member_index, bool is_voter) override;
  bool PollHandoverDrain() override {
    return !promoted_term_ || state_machine_.PollHandoverDrain();
  }
  uint64_t GenerateRandom() override { return environment_.loop.GenerateRandom(); }

  void HandleLinkOpened(MemberIndex peer_index) override;
  void HandleLinkClosed(MemberIndex peer_index) override;
  void HandlePeerMessage(MemberIndex peer_index, const Message& message) override;

  void HandleInstallStarted() override {
    Demote();
    eraser_.Reset();
  }
  void HandleInstallFinished(LogPosition position) override;
  void HandleStoreDamage(const Status& damage) override { scrubber_.RecordStoreDamage(damage); }
  bool IsStoreDamaged() const override { return scrubber_.IsStoreDamaged(); }
  void Stop(const Status& reason) override;

  bool IsEntryHeld(LogIndex index) const override { return FindHolder(index).has_value(); }
  bool PollDurableIndex(LogIndex index) override;

  void Listen(Service service, Function<void(std::unique_ptr<Link>)> accept);
  // Runs `input`, which calls the Raft, and then passes the consequences to the state machine.
  template <typename Input>
  void Step(Input input);
  void ReportFlush();
  void AdvanceClock();
  void UpdateStateMachine();
  void Demote();
  void ApplyEntries();
  void ApplyEntry(const EntryView& entry);
  bool HasApplicableEntries() const;
  // Whether the state machine is being replaced, or lacks entries that have been evicted since.
  bool IsRebuildingState() const;
  void ReplayEvictedEntries();
  void RepairStore();
  void ProduceBatch();
  void RunMaintenance();
  void PollTransfers();
  void StartTimer();
  void TruncateLog();
  void SampleDiskUsage();
  std::optional<LogHolder> FindHolder(LogIndex index) const;
  std::optional<LogHolder> FindFirstSegmentHolder() const;
  void SampleGauges() const;

  NodeEnvironment& environment_;
  const ReplicationOptions options_;
  ReplicatedStateMachine& state_machine_;
  Raft raft_;
  LogStore store_;
  Seeding seeding_;
  LogRepair log_repair_{environment_, raft_, store_, *this};
  Scrubber scrubber_;
  StoreRepair store_repair_;
  Eraser eraser_{environment_, raft_, store_, state_machine_};
  std::array<std::optional<PeerLink>, kMemberCount> links_;
  DeferredCall batch_call_;
  std::unique_ptr<Timer> timer_;
  GaugeSampler sampler_{[this] { SampleGauges(); }};
  bool is_stopped_ = false;
  bool has_unreported_flush_ = false;
  bool is_replay_read_pending_ = false;
  bool is_disk_usage_pending_ = false;

  TimePoint clock_reading_;
  TimePoint flush_start_time_;
  Duration now_{};
  std::optional<Duration> timer_deadline_;
  Duration maintenance_deadline_{};
  Duration transfer_poll_deadline_{};
  Duration flush_request_deadline_{};
  size_t size_since_flush_request_ = 0;
  LogRetention retention_{options_.max_retained_size};

  LogIndex applied_index_;
  // The bytes that may still be applied before yielding. Flushed bytes add to it, so that a standby
  // applies at least as fast as it receives.
  size_t apply_budget_ = 0;
  std::optional<Term> promoted_term_;
  Term min_term_ = 0;
  const std::shared_ptr<ReadFailures> read_failures_ = std::make_shared<ReadFailures>();
  Hold archive_hold_;
  Hold slot_hold_;
  LogIndex synchronous_index_ = 0;  // As last reported to the state machine.

  std::string encoding_buffer_;
  int pending_save_count_ = 0;
  std::vector<HeldMessage> held_messages_;
  std::vector<Function<void()>> save_callbacks_;  // Called once no save is pending.
  std::unique_ptr<Worker> disk_usage_worker_;     // Null until the log first grows long.
};

GroupMember::GroupMember(NodeEnvironment& environment, const ReplicationOptions& options,
                         ReplicatedStateMachine& state_machine, OpenedLog opened,
                         LogIndex durable_index)
    : environment_(environment),
      options_(options),
      state_machine_(state_machine),
      raft_(*this, environment.node_id.index, std::move(opened.recovered), options),
      store_(environment.loop, LogDirectory(environment), options, std::move(opened.tail),
             [this](const Status& status) { Stop(status); }),
      seeding_(environment, raft_, state_machine, options, *this),
      scrubber_(environment, options.scrub, raft_, store_, log_repair_, state_machine),
      // In the last phase, so that a batch includes what the state machine proposes in kBatch.
      batch_call_(environment.loop, TurnPhase::kOutput, [this] { ProduceBatch(); }),
      timer_(environment.loop.CreateTimer([this] {
        timer_deadline_.reset();
        Step([] {});
      })),
      clock_reading_(environment.loop.GetTime()),
      applied_index_(durable_index) {
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    if (index == environment.node_id.index) continue;
    links_[index].emplace(environment, index, static_cast<PeerLinkHandler&>(*this));
  }
  Listen(Service::kReplication, [this](std::unique_ptr<Link> link) {
    const MemberIndex peer_index = link->GetPeer().index;
    links_[peer_index]->Accept(std::move(link));
  });
  Listen(Service::kCheckpoint,
         [this](std::unique_ptr<Link> link) { seeding_.Serve(std::move(link)); });
  timer_->Start(Duration::zero());
}

void GroupMember::Listen(Service service, Function<void(std::unique_ptr<Link>)> accept) {
  environment_.network.Listen(
      service, [this, service, accept = std::move(accept)](std::unique_ptr<Link> link) mutable {
        // An agent is no node, and names the receiver as the sender.
        const bool is_prefetch =
            service == Service::kCheckpoint && link->GetPeer() == environment_.node_id;
        if (!is_stopped_ && (is_prefetch || IsPeer(environment_.node_id, link->GetPeer())))
          accept(std::move(link));
      });
}

LogIndex GroupMember::Propose(std::string payload) {
  CHECK(promoted_term_.has_value());
  CHECK(!payload.empty() && payload.size() <= kMaxLogEntrySize);
  batch_call_.Schedule();
  return raft_.Propose(std::move(payload));
}

MemberState GroupMember::GetState() const {
  if (promoted_term_) return MemberState::kPrimary;
  const bool is_non_voter = raft_.FindNonVoter() == environment_.node_id.index;
  return raft_.IsRecovering() || raft_.IsCatchingUp() || IsRebuildingState() || is_non_voter
             ? MemberState::kRecovering
             : MemberState::kStandby;
}

void GroupMember::TransferPrimary(std::optional<uint16_t> member_index) {
  raft_.TransferPrimary(member_index);
  batch_call_.Schedule();
}

void GroupMember::AssignPrimary(uint16_t member_index) {
  raft_.AssignPrimary(member_index);
  batch_call_.Schedule();
}

// A joint state counts, because the peer may already have logged the entry with two voters.
Status GroupMember::FencePeer(MemberIndex member_index, uint32_t generation,
                              Function<void()> on_saved) {
  if (const MemberIndex non_voter = raft_.FindNonVoter().value_or(member_index);
      non_voter != member_index) {
    const NodeId self = environment_.node_id;
    return MakeError(sql_state::kObjectNotInPrerequisiteState,
                     "{} is one of only two voters, because {} is no voter",
                     NodeId{self.role, self.group, member_index}.GetName(),
                     NodeId{self.role, self.group, non_voter}.GetName());
  }
  raft_.FencePeer(member_index, generation);
  batch_call_.Schedule();
  pending_save_count_ == 0 ? on_saved() : save_callbacks_.push_back(std::move(on_saved));
  return {};
}

void GroupMember::AdvanceTerm(Term term) {
  min_term_ = std::max(min_term_, term);
  batch_call_.Schedule();
}

void GroupMember::ReportHandover(std::string_view reason) {
  LogWarning("{} hands over term {}: {}", environment_.node_id.GetName(), raft_.GetTerm(), reason);
}

void GroupMember::ReportVoterChange(MemberIndex member_index, bool is_voter) {
  const std::string name = GetPeerId(environment_.node_id, member_index).GetName();
  if (is_voter) return LogInfo("{} has caught up, and is a voter again", name);
  LogWarning("{} is absent, and is no voter until it has caught up", name);
}

void GroupMember::SendMessage(MemberIndex receiver, const Message& message) {
  encoding_buffer_.clear();
  Encoder(encoding_buffer_).Write(message);
  if (pending_save_count_ == 0) {
    links_[receiver]->Send(encoding_buffer_);
  } else if (held_messages_.size() < kMaxHeldMessageCount) {
    held_messages_.push_back({receiver, encoding_buffer_});
  }
  if (encoding_buffer_.capacity() > 4 * options_.max_batch_size)
    std::string().swap(encoding_buffer_);
}

void GroupMember::SaveState(const DurableState& state) {
  ++pending_save_count_;
  store_.SaveState(state, [this] {
    if (--pending_save_count_ > 0 || is_stopped_) return;
    for (const HeldMessage& message : std::exchange(held_messages_, {})) {
      links_[message.receiver]->Send(message.bytes);
    }
    for (Function<void()>& callback : std::exchange(save_callbacks_, {})) callback();
  });
}

void GroupMember::WriteLog(const LogWrite& write) {
  flush_start_time_ = clock_reading_;
  store_.Append(write, [this, size = GetTotalSize(write.entries)] {
    apply_budget_ += size;
    size_since_flush_request_ += size;
    Step([&] {
      flush_histogram.Record(clock_reading_ - flush_start_time_);
      has_unreported_flush_ = true;
    });
  });
}

void GroupMember::ReadEntries(MemberIndex receiver, LogIndex first_index) {
  retention_.StartCatchUp(now_, receiver, raft_.GetLog().GetLast().index);
  store_.ReadEntries(first_index, [this, receiver, first_index,
                                   term = raft_.GetTerm()](std::vector<EntryView> entries) {
    Step([&] { raft_.HandleEntriesRead(receiver, term, first_index, std::move(entries)); });
  });
}

void GroupMember::HandleReplacement(uint32_t generation) {
  Stop(MakeError(sql_state::kConfigFileError,
                 "{} has generation {}, and has been replaced by generation {}",
                 environment_.node_id.GetName(),
                 options_.member_generations[environment_.node_id.index], generation));
}

void GroupMember::HandleLinkOpened(MemberIndex peer_index) {
  Step([&] { raft_.HandleLinkOpened(peer_index); });
}

void GroupMember::HandleLinkClosed(MemberIndex peer_index) {
  Step([&] { raft_.HandleLinkClosed(peer_index); });
}

void GroupMember::HandlePeerMessage(MemberIndex peer_index, const Message& message) {
  if (!is_stopped_ && log_repair_.HandleMessage(peer_index, message)) return;
  if (const auto* request = std::get_if<AppendRequest>(&message.body))
    seeding_.SetPrimaryBaseIndex(request->needs_checkpoint ? request->previous.index : 0);
  Step([&] {
    raft_.HandleMessage(peer_index, message);
    retention_.HandleMessage(now_, peer_index, message, raft_.GetLog().GetLast().index);
  });
}

void GroupMember::HandleInstallFinished(LogPosition position) {
  applied_index_ = position.index;
  scrubber_.RecordStoreReplacement();
  raft_.HandleCheckpointInstalled(position, state_machine_.GetRequiredIndex());
  // The state machine is calling, so it is updated in a later turn.
  batch_call_.Schedule();
}

template <typename Input>
void GroupMember::Step(Input input) {
  if (is_stopped_) return;
  AdvanceClock();
  raft_.SetStalled(state_machine_.IsStalled() || IsRebuildingState());
  raft_.SetLacksFreeSpace(state_machine_.LacksFreeSpace());
  input();
  ReportFlush();
  UpdateStateMachine();
  batch_call_.Schedule();
}

// The primary sends only a window of unacknowledged entries, so this bounds a standby's backlog.
void GroupMember::ReportFlush() {
  if (!has_unreported_flush_) return;
  if (!promoted_term_ && !seeding_.IsInstalling() && state_machine_.IsBacklogged()) return;
  has_unreported_flush_ = false;
  raft_.HandleLogFlushed();
}

void GroupMember::AdvanceClock() {
  const TimePoint previous_reading = std::exchange(clock_reading_, environment_.loop.GetTime());
  now_ += std::min(clock_reading_ - previous_reading, kMaxClockStep);
  raft_.SetTime(now_);
}

void GroupMember::UpdateStateMachine() {
  if (is_stopped_) return;
  if (IsRebuildingState()) {
    raft_.LimitCache(options_.max_cache_size);
    return ReplayEvictedEntries();
  }
  if (!raft_.IsPrimary() || promoted_term_ != raft_.GetTerm()) Demote();
  ApplyEntries();
  raft_.EvictThrough(std::min(applied_index_, raft_.GetApplicableIndex()), options_.max_cache_size,
                     /*keeps_replicated_entries=*/slot_hold_.max_size > 0);
}

void GroupMember::Demote() {
  if (!promoted_term_) return;
  LogInfo("{} is no longer the primary of term {}", environment_.node_id.GetName(),
          *std::exchange(promoted_term_, std::nullopt));
  state_machine_.HandleDemotion();
}

void GroupMember::ApplyEntries() {
  apply_budget_ += options_.max_batch_size / 4;
  while (HasApplicableEntries() && apply_budget_ > 0) {
    const EntryView entry = raft_.GetLog().GetEntry(applied_index_ + 1);
    apply_budget_ -= std::min(apply_budget_, GetEntrySize(entry));
    ApplyEntry(entry);
  }
  apply_budget_ = std::min(apply_budget_, 2 * options_.max_batch_size);
}

void GroupMember::ApplyEntry(const EntryView& entry) {
  state_machine_.Apply(++applied_index_, entry.payload);
  if (!promoted_term_ && raft_.IsPrimary() && entry.term == raft_.GetTerm()) {
    promoted_term_ = entry.term;
    election_counter.Increment();
    LogInfo("{} is the primary of term {}", environment_.node_id.GetName(), entry.term);
    state_machine_.HandlePromotion(entry.term);
  }
}

bool GroupMember::HasApplicableEntries() const {
  return !IsRebuildingState() && applied_index_ < raft_.GetApplicableIndex();
}

bool GroupMember::IsRebuildingState() const {
  return seeding_.IsInstalling() || applied_index_ + 1 < raft_.GetLog().GetFirstCachedIndex();
}

void GroupMember::ReplayEvictedEntries() {
  if (seeding_.IsInstalling() || is_replay_read_pending_ || state_machine_.IsBacklogged()) return;
  is_replay_read_pending_ = true;
  store_.ReadEntries(applied_index_ + 1,
                     [this, previous_index = applied_index_,
                      last_index = raft_.GetApplicableIndex()](std::vector<EntryView> entries) {
                       is_replay_read_pending_ = false;
                       Step([&] {
                         if (seeding_.IsInstalling() || applied_index_ != previous_index) return;
                         for (const EntryView& entry : entries) {
                           if (applied_index_ < last_index) ApplyEntry(entry);
                         }
                       });
                     });
}

void GroupMember::RepairStore() {
  const std::optional<MemberIndex> source = raft_.FindRepairSource();
  const bool starts_repair = store_repair_.UpdateState(
      now_, {.is_damaged = IsStoreDamaged(),
             .is_permitted = source.has_value(),
             .is_in_progress = seeding_.IsFetching() || IsRebuildingState()});
  // A repeated call replaces a source that has stalled.
  if (source && (starts_repair || seeding_.IsFetching())) seeding_.Fetch(*source);
  raft_.SetStoreHealth(store_repair_.GetHealth());
  if (IsRebuildingState()) {
    raft_.TransferPrimary(std::nullopt);
  } else if (const auto successor = raft_.FindIntactStandby(); successor && IsStoreDamaged()) {
    ReportHandover("its store is damaged");
    raft_.TransferPrimary(successor);
  }
}

bool GroupMember::PollDurableIndex(LogIndex index) {
  if (is_stopped_ || seeding_.IsInstalling()) return false;
  if (state_machine_.GetDurableIndex() >= index) return true;
  state_machine_.RequestFlush();
  return false;
}

void GroupMember::ProduceBatch() {
  if (is_stopped_) return;
  AdvanceClock();
  raft_.AdoptTerm(min_term_);
  PollTransfers();
  raft_.ProduceBatch();
  if (!raft_.IsPrimary()) Demote();
  if (promoted_term_ && raft_.GetSynchronousIndex() > synchronous_index_) {
    synchronous_index_ = raft_.GetSynchronousIndex();
    state_machine_.HandleSynchronousIndex(synchronous_index_);
  }
  if (now_ >= maintenance_deadline_) RunMaintenance();
  StartTimer();
}

void GroupMember::RunMaintenance() {
  maintenance_deadline_ = now_ + kMaintenanceInterval;
  RepairStore();
  if (seeding_.IsInstalling()) return;
  if (scrubber_.TakeStateDamage()) raft_.RewriteDurableState();
  std::deque<std::pair<Extent, Status>> failures;
  read_failures_->PopAll(failures);
  for (const auto& [extent, status] : failures) scrubber_.RecordLogRead(extent, status);
  log_repair_.Poll();
  seeding_.RemoveUnneededDownload();
  SampleDiskUsage();
  TruncateLog();
  eraser_.Poll(FindFirstSegmentHolder(), IsStoreDamaged());
  if (applied_index_ > 0) store_.RemoveFoundingMarker();
}

void GroupMember::PollTransfers() {
  if (now_ < transfer_poll_deadline_) return;
  transfer_poll_deadline_ = now_ + kTransferPollInterval;
  raft_.SetLargeMessageSize(environment_.network.GetLargeMessageSize());
  for (MemberIndex index = 0; index < kMemberCount; ++index) {
    if (links_[index] && links_[index]->PollProgress()) raft_.HandleTransferProgress(index);
  }
}

// Deadlines mostly move later. A timer that fires early is cheaper than restarting it per message.
void GroupMember::StartTimer() {
  const Duration max_delay = has_unreported_flush_ ? kBacklogPollInterval : kMaxTimerDelay;
  const Duration deadline =
      HasApplicableEntries() ? now_ : std::clamp(raft_.GetDeadline(), now_, now_ + max_delay);
  if (timer_deadline_ && *timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_->Start(deadline - now_);
}

std::optional<LogHolder> GroupMember::FindHolder(LogIndex index) const {
  const uint64_t log_size = store_.GetIndex().GetTotalSize();
  if (archive_hold_.KeepsEntry(index, log_size)) return LogHolder::kArchive;
  if (slot_hold_.KeepsEntry(index, log_size)) return LogHolder::kSlots;
  return std::nullopt;
}

std::optional<LogHolder> GroupMember::FindFirstSegmentHolder() const {
  const std::optional<LogIndex> end_index = store_.GetIndex().GetFirstSegmentEnd();
  return end_index ? FindHolder(*end_index) : std::nullopt;
}

void GroupMember::SampleDiskUsage() {
  if (!retention_.NeedsDiskUsage(store_.GetIndex().GetTotalSize()))
    return retention_.SetDiskUsage(std::nullopt);
  if (std::exchange(is_disk_usage_pending_, true)) return;
  if (disk_usage_worker_ == nullptr)
    disk_usage_worker_ = environment_.loop.CreateWorker({.name = "disk-usage"});
  RunBlockingCall(
      *disk_usage_worker_,
      [this] {
        const auto size = environment_.file_system.GetAvailableSize(environment_.data_directory);
        return DiskUsage{state_machine_.GetFileSize(), size.IsOk() ? *size : 0};
      },
      [this](DiskUsage usage) {
        is_disk_usage_pending_ = false;
        retention_.SetDiskUsage(usage);
      });
}

void GroupMember::TruncateLog() {
  const SegmentIndex& index = store_.GetIndex();
  const LogIndex durable_index = state_machine_.GetDurableIndex();
  // A repair replays the log from the index of its checkpoint.
  const LogIndex obsolete_index = seeding_.IsFetching() ? 0 : raft_.GetReplicatedIndex();
  if (seeding_.IsFetching())
    retention_.StartCatchUp(now_, environment_.node_id.index, raft_.GetLog().GetLast().index);
  const uint64_t max_size = retention_.ComputeMaxSize(now_);
  while (const std::optional<LogIndex> end_index = index.GetFirstSegmentEnd()) {
    if (*end_index > std::min(durable_index, raft_.GetApplicableIndex())) break;
    if (*end_index > obsolete_index && index.GetTotalSize() <= max_size) break;
    if (FindFirstSegmentHolder() || store_.IsReplacingSegment()) break;
    raft_.DiscardThrough(*end_index);
    store_.RemoveFirstSegment();
  }
  store_.SummarizeSegments(raft_.GetLog(), std::min(durable_index, raft_.GetApplicableIndex()));
  const bool may_repeat_request =
      now_ >= flush_request_deadline_ || size_since_flush_request_ >= options_.flush_request_size;
  if (may_repeat_request && applied_index_ > durable_index &&
      index.GetSizeAfter(durable_index) > options_.flush_request_size) {
    size_since_flush_request_ = 0;
    flush_request_deadline_ = now_ + kFlushRequestInterval;
    state_machine_.RequestFlush();
  }
}

void GroupMember::SampleGauges() const {
  term_gauge.Set(raft_.GetTerm());
  lag_gauge.Set(raft_.IsPrimary() ? raft_.GetLog().GetLast().index - raft_.GetReplicatedIndex()
                                  : 0);
  voter_gauge.Set(raft_.FindNonVoter() ? kMemberCount - 1 : kMemberCount);
  synchronous_gauge.Set(raft_.CountSynchronousStandbys());
}

void GroupMember::Stop(const Status& reason) {
  if (!std::exchange(is_stopped_, true)) environment_.stop_node(reason);
}

}  // namespace

Status FencePeer(ReplicatedLog& log, uint16_t member_index, uint32_t generation,
                 Function<void()> on_saved) {
  return dynamic_cast<GroupMember&>(log).FencePeer(member_index, generation, std::move(on_saved));
}

}  // namespace snapshard::replication

namespace snapshard {

Status ReplicatedLog::RemoveTransfers(NodeEnvironment& environment) {
  return replication::Seeding::PrepareRootDirectory(environment);
}

Result<std::unique_ptr<ReplicatedLog>> ReplicatedLog::Open(NodeEnvironment& environment,
                                                           const ReplicationOptions& options,
                                                           ReplicatedStateMachine& state_machine) {
  RETURN_IF_ERROR(RemoveTransfers(environment));
  const LogIndex durable_index = state_machine.GetDurableIndex();
  ASSIGN_OR_RETURN(replication::OpenedLog opened,
                   replication::OpenLog(replication::LogDirectory(environment), options,
                                        environment.node_id.index, durable_index,
                                        state_machine.GetRequiredIndex(),
                                        environment.loop.GenerateRandom() | 1));
  return std::make_unique<replication::GroupMember>(environment, options, state_machine,
                                                    std::move(opened), durable_index);
}

}  // namespace snapshard
