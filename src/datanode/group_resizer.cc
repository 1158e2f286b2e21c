#include "datanode/group_resizer.h"

#include "common/cluster_version.h"
#include "common/metrics.h"
#include "storage/lock_marker.h"

namespace snapshard::datanode {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(5);
constexpr Duration kHoldInterval = std::chrono::milliseconds(100);
// As long as a coordinator waits for a group without a primary.
constexpr std::chrono::seconds kMapTimeout{30};
// While a source is unavailable, the commits on a target's own buckets must not pile up in memory.
constexpr Duration kMaxCleanupDeferral = std::chrono::seconds(5);

Counter purged_row_counter(
    "data_purged_rows_total",
    "Rows and index entries that were deleted because another group has them.");

bool HasUntaggedWrites(const LoggedTransaction& transaction) {
  return std::ranges::any_of(transaction.write_set.segments, [](const std::string& segment) {
    const auto write = Decoder(segment).Read<RowWrite>();
    return write.bucket == kUnknownBucket && !IsLockMarker(write.key);
  });
}

}  // namespace

GroupResizer::GroupResizer(NodeEnvironment& environment, GroupState& state,
                           const ReplicatedLog& log, LogWriter& log_writer,
                           TransactionTable& transactions, Worker& worker,
                           Function<void()> request_heartbeat)
    : state_(state),
      group_(environment.node_id.group),
      context_(environment, state, log, log_writer, transactions, worker),
      request_heartbeat_(std::move(request_heartbeat)),
      readiness_(context_, request_heartbeat_),
      received_revision_(state.GetLayout().revision),
      received_map_version_(state.GetLayout().map.version),
      map_receipt_time_(environment.loop.GetTime()),
      is_importing_(!state.GetResizeState().import_cursors.empty()),
      advance_call_(environment.loop, TurnPhase::kBatch, [this] { Advance(); }),
      timer_(environment.loop.CreateTimer([this] { RunPeriodicWork(); })) {
  state.SetResizeListener([this] { advance_call_.Schedule(); });
  if (state.GetLayout().revision > 0) advance_call_.Schedule();
}

GroupResizer::~GroupResizer() { state_.SetResizeListener(nullptr); }

void GroupResizer::AcceptImportLink(std::unique_ptr<Link> link) {
  const NodeId peer = link->GetPeer();
  import_links_.erase(peer);
  import_links_.try_emplace(peer, context_, std::move(link));
}

Task<Status> GroupResizer::WaitForMap(const data_protocol::Execute& request) {
  if (request.map_version > received_revision_) request_heartbeat_();
  const TimePoint deadline = context_.environment.loop.GetTime() + kMapTimeout;
  while (!state_.CanServeMap(request.map_version, request.source_groups)) {
    if (context_.environment.loop.GetTime() >= deadline) {
      co_return MakeError(sql_state::kCannotConnectNow,
                          "group {} has waited {} s for the last rows of a resize", group_,
                          kMapTimeout.count());
    }
    co_await context_.changed.Wait();
  }
  co_return {};
}

void GroupResizer::Advance() {
  const std::optional<Resize>& resize = state_.GetLayout().resize;
  const auto phase = resize ? std::optional(std::pair(resize->id, resize->phase)) : std::nullopt;
  if (const auto previous = std::exchange(started_phase_, phase); previous != phase) {
    const bool is_same_resize = resize && previous && previous->first == resize->id;
    if (!is_same_resize || !resize->IsTransferring()) {
      exports_.clear();
      is_seal_proposed_ = false;
      purged_row_count_ = 0;
      phase_work_.clear();
      phase_task_ = RunPhase();
      phase_task_.Start();
    }
    timer_->Start(kTickInterval);
    request_heartbeat_();
  }
  context_.changed.NotifyAll();
}

void GroupResizer::RunPeriodicWork() {
  if (!state_.GetLayout().resize) return;
  timer_->Start(kTickInterval);
  context_.changed.NotifyAll();
  AdvanceHold();
  readiness_.RunPeriodicWork();
  // Only a reply tells of the switch, and the targets pause from then until the seal.
  if (readiness_.IsSwitchImminent() || NeedsSeal() || readiness_.MayBeBrieflyReady())
    request_heartbeat_();
}

void GroupResizer::AdvanceHold() {
  const TimePoint now = context_.environment.loop.GetTime();
  const std::optional<LogIndex> hold_index = state_.GetResizeState().hold_index;
  if (!hold_index || exports_.empty() || now < next_hold_time_) return;
  next_hold_time_ = now + kHoldInterval;
  LogIndex index = state_.GetAppliedIndex();
  for (BucketExport& bucket_export : exports_) {
    bucket_export.LimitBacklog();
    index = std::min(index, bucket_export.GetExportedIndex());
  }
  if (std::min(index, state_.GetLastCommitIndex()) > *hold_index)
    context_.log_writer.AppendLazily(ExportHoldRecord{index});
}

bool GroupResizer::DefersCleanup() const {
  if (!is_importing_) return false;
  return readiness_.IsSwitchImminent() ||
         (!state_.CanServeMap(received_map_version_) &&
          context_.environment.loop.GetTime() < map_receipt_time_ + kMaxCleanupDeferral);
}

bool GroupResizer::NeedsSeal() const {
  const ResizeState& resize = state_.GetResizeState();
  return state_.GetLayout().IsInPhase(ResizePhase::kSwitched) && resize.hold_index &&
         resize.seal_index == 0 && !is_seal_proposed_;
}

void GroupResizer::CompleteHeartbeat(group_protocol::Heartbeat& heartbeat) {
  readiness_.RecordHeartbeat();
  heartbeat.resize = BuildReport();
  heartbeat.needs_catalog = context_.needs_catalog;
  heartbeat.lists_all_transactions = NeedsSeal();
  if (heartbeat.lists_all_transactions)
    heartbeat.unresolved_ids = context_.transactions.ListAllIds();
}

ResizeReport GroupResizer::BuildReport() const {
  const BucketLayout& layout = state_.GetLayout();
  ResizeReport report{.revision = layout.revision};
  if (!layout.resize) return report;
  const Resize& resize = *layout.resize;
  if (started_phase_ != std::pair(resize.id, resize.phase)) {
    report.pending_work = "enters the phase";
    return report;
  }
  report.pending_work = phase_work_;
  report.expects_switch = readiness_.ExpectsSwitch();
  report.purged_row_count = purged_row_count_;
  if (resize.phase == ResizePhase::kCopying && phase_work_.empty())
    report.pending_work = readiness_.FindPendingWork();
  if (resize.phase == ResizePhase::kSwitched && !state_.CanServeMap(layout.map.version))
    report.pending_work = "waits for the last commits of its sources";
  for (const BucketExport& bucket_export : exports_) bucket_export.AddProgress(report);
  if (!exports_.empty()) {
    const auto old_count = std::ranges::count(resize.old_map.groups, group_);
    const auto new_count = std::ranges::count(resize.new_map.groups, group_);
    report.estimated_row_count =
        state_.GetRowStore().EstimateTotalRowCount() * (old_count - new_count) / old_count;
  }
  return report;
}

void GroupResizer::HandleHeartbeatReply(const group_protocol::HeartbeatReply& reply) {
  readiness_.HandleHeartbeatReply(reply.is_switch_imminent);
  if (reply.has_all_outcomes && NeedsSeal()) {
    is_seal_proposed_ = true;
    context_.log_writer.Append(SealRecord{});
  }
  if (reply.layout != nullptr && reply.layout->revision > received_revision_) {
    received_revision_ = reply.layout->revision;
    if (std::exchange(received_map_version_, reply.layout->map.version) !=
        reply.layout->map.version)
      map_receipt_time_ = context_.environment.loop.GetTime();
    unlogged_layout_ = reply.layout;
    const std::optional<Resize>& resize = reply.layout->resize;
    is_importing_ = resize && resize->IsTransferring() && !resize->ListSources(group_).empty();
  }
  ProposeLayout();
  if (reply.catalog == nullptr) return;
  CatalogImage image;
  image.ApplyDelta(*reply.catalog);
  auto resolver = context_.transactions.GetOptions().create_bucket_resolver(image);
  if (!resolver.IsOk()) return context_.environment.stop_node(resolver.GetStatus());
  context_.resolver = *std::move(resolver);
  context_.needs_catalog = false;
}

void GroupResizer::ProposeLayout() {
  if (unlogged_layout_ == nullptr) return;
  if (unlogged_layout_->IsInPhase(ResizePhase::kCopying) &&
      state_.GetLayout().revision < unlogged_layout_->resize->id &&
      !MayJoinResize(*unlogged_layout_->resize))
    return;
  context_.log_writer.Append(LayoutRecord{*std::exchange(unlogged_layout_, nullptr)});
}

bool GroupResizer::MayJoinResize(const Resize& resize) const {
  if (!resize.ListTargets(group_).empty() &&
      state_.GetDroppedThroughVersion() < resize.dropped_through_version)
    return false;
  // Only the rows of the store can be tagged later.
  return std::ranges::none_of(state_.GetCommittedTransactions(),
                              [](const auto& commit) { return HasUntaggedWrites(*commit); }) &&
         std::ranges::none_of(state_.GetPreparedTransactions(),
                              [](const auto& entry) { return HasUntaggedWrites(*entry.second); });
}

Task<> GroupResizer::RunPhase() {
  const std::optional<Resize> resize = state_.GetLayout().resize;
  if (!resize) co_return;
  if (resize->IsTransferring()) {
    for (const GroupId target : resize->ListTargets(group_))
      exports_.emplace_back(context_, *resize, target);
    co_await RestartInvalidImports(*resize);
  } else if (resize->phase == ResizePhase::kPurging && !resize->ListTargets(group_).empty()) {
    co_await PurgeMovedRows(*resize);
  } else if (resize->phase == ResizePhase::kCancelled && !resize->ListSources(group_).empty()) {
    co_await PurgeBuckets(~resize->old_map.ListBuckets(group_));
  }
  phase_work_.clear();
}

Task<> GroupResizer::RestartInvalidImports(const Resize& resize) {
  const std::vector<GroupId> sources = resize.ListSources(group_);
  while (true) {
    for (const GroupId source : sources) {
      const ImportCursor* const cursor = state_.GetResizeState().FindCursor(resize.id, source);
      if (cursor == nullptr || cursor->state != ImportCursor::State::kInvalid) continue;
      const ImportRecord record{resize.id, source, {.sequence = cursor->sequence + 1}};
      co_await PurgeBuckets(resize.ListMovedBuckets(source, group_));
      context_.log_writer.Append(record);
      while (state_.GetResizeState().AcceptsImport(record)) co_await context_.changed.Wait();
      phase_work_.clear();
    }
    co_await context_.changed.Wait();
  }
}

Task<> GroupResizer::PurgeMovedRows(const Resize& resize) {
  phase_work_ = "waits for the transactions that began before the switch";
  while (state_.GetRetention().GetOldestVersion() < resize.new_map.version)
    co_await context_.changed.Wait();
  // One of them could spill a row after its bucket has returned to this group.
  context_.transactions.AbortActiveBefore(resize.new_map.version);
  const GroupState::CommittedTransactions& commits = state_.GetCommittedTransactions();
  while (!commits.empty() && commits.front()->decision_index <= state_.GetResizeState().seal_index)
    co_await context_.changed.Wait();
  // A group that leaves discards all its rows at the end of the resize.
  if (group_ < resize.new_map.group_count)
    co_await PurgeBuckets(~resize.new_map.ListBuckets(group_));
}

Task<> GroupResizer::PurgeBuckets(BucketSet buckets) {
  struct Slice {
    KeyRange range;
    std::string deletions;
    uint64_t row_count = 0;
  };
  phase_work_ = "purges";
  co_await context_.WaitForStore();
  // An import that starts again is purged as a whole each time.
  const bool is_resumable =
      !state_.GetLayout().resize->IsTransferring() && GetActiveClusterVersion() >= 6;
  KeyRange range = GetFullRange();
  if (is_resumable) range.begin = std::max(range.begin, state_.GetResizeState().purge_position);
  LogIndex last_index = 0;
  while (!IsEmpty(range)) {
    while (!context_.IsWithinRateLimit()) co_await context_.changed.Wait();
    const auto scan_slice =
        [&store = state_.GetRowStore(), buckets, range,
         max_row_count = context_.GetMaxSliceRowCount(),
         max_size = context_.transactions.GetOptions().export_batch_size]() -> Result<Slice> {
      Slice slice{range};
      RETURN_IF_ERROR(
          store.ScanCommitted(slice.range, [&](std::string_view key, const RowVersion& version) {
            if (!buckets[version.bucket]) return true;
            Encoder(slice.deletions).Write(RowEdit{.write = {key}});
            ++slice.row_count;
            return slice.deletions.size() < max_size && slice.row_count < max_row_count;
          }));
      return slice;
    };
    const Result<Slice> slice = co_await context_.RunOnWorker(scan_slice);
    if (!slice.IsOk()) {
      context_.environment.stop_node(slice.GetStatus());
      co_await std::suspend_always();
    }
    RemovePrefix(range, slice->range);
    StoreEditRecord record{.rows = slice->deletions};
    if (is_resumable) record.purge_position = range.begin.substr(0, kMaxShortBoundSize);
    // The scan of this slice has overlapped the replication of the previous one.
    while (state_.GetAppliedIndex() < last_index) co_await context_.changed.Wait();
    co_await context_.WaitForStore(kMaxEditBacklogSize);
    if (slice->row_count > 0 || is_resumable) last_index = context_.ProposeEdits(record);
    context_.RecordRows(slice->row_count);
    purged_row_count_ += slice->row_count;
    purged_row_counter.Increment(slice->row_count);
  }
  co_await context_.WaitUntilStored(last_index);
}

}  // namespace snapshard::datanode
