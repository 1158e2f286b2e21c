#include "datanode/group_state.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "datanode/storage_removal.h"
#include "runtime/blocking_call.h"
#include "storage/key_range.h"
#include "storage/spill_key_list.h"

namespace snapshard::datanode {
namespace {

constexpr std::string_view kStoreDirectoryName = "store";
constexpr std::string_view kProgressKey = "progress";
// The loop's thread copies that many bytes of prepares for one flush, plus one log entry.
constexpr size_t kMaxFlushedPrepareSize = size_t{32} << 20;
// At this count, the older half of Progress::reported_aborts is dropped.
constexpr size_t kMaxReportedAbortCount = 8192;

bool ReleasesPinnedSnapshot(const Retention& current, const Retention& next) {
  return std::ranges::any_of(current.pinned_snapshots, [&](const PinnedSnapshot& snapshot) {
    return !next.ContainsVersions(snapshot);
  });
}

// A promotion indexes all versions of a write set of up to 8 KiB. Of a larger one, the first
// lookups index about as many.
size_t CountEagerVersions(const WriteSet& write_set) {
  constexpr size_t kMaxCount = 512;
  size_t count = 0;
  for (const std::string& segment : write_set.segments) {
    for (Decoder decoder(segment); !decoder.IsAtEnd(); decoder.Read<RowWrite>()) {
      if (++count == kMaxCount) return count;
    }
  }
  return count;
}

std::string EncodePrepare(const LoggedTransaction& transaction,
                          const LoggedTransaction::Part& part) {
  const TransactionId id = transaction.write_set.transaction_id;
  return Encode(PrepareRecord{
      .transaction_id = id,
      .age_offset = id - transaction.age,
      .writes = part.writes,
      .locks = std::string_view(transaction.locks).substr(part.locks_offset, part.locks_size),
      .predecessor_ids = transaction.predecessor_ids,
      .history_position = transaction.history_position});
}

}  // namespace

std::span<const LoggedTransaction::Part> LoggedTransaction::GetPartsAfter(LogIndex index) const {
  const std::span all_parts(parts.data(), parts.size());
  return {std::ranges::upper_bound(all_parts, index, {}, &Part::index), all_parts.end()};
}

struct GroupState::WriteBackJob {
  std::vector<const WriteSet*> write_sets;  // Consecutive elements of committed_.
  std::vector<Spill> spills;
  std::vector<StoreEdit> edits;
  std::vector<std::pair<std::string, std::string>> prepares;  // Keys and records.
  std::vector<std::string> obsolete_prepare_keys;
  std::vector<StorageId> dropped_storage_ids;
  KeyRange history_sweep_range;
  std::optional<SpillSweep> spill_sweep;
  Progress progress;
  size_t size = 0;  // The bytes of write_sets, spills, and the key ranges in progress.
  bool flushes = false;
  Function<void(Status)> finish_erasure;
  Status status;
};

GroupState::GroupState(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store)
    : environment_(environment),
      store_(std::move(store)),
      row_store_(*store_, bulk_loads_),
      worker_(
          std::make_unique<MonitoredWorker>(environment.loop, WorkerOptions{"write-back"},
                                            [this] { return store_->GetBackgroundIoCount(); })) {}

Result<std::unique_ptr<GroupState>> GroupState::Open(NodeEnvironment& environment,
                                                     KeyValueStoreFactory& store_factory) {
  ASSIGN_OR_RETURN(auto store, store_factory(environment.data_directory / kStoreDirectoryName));
  std::unique_ptr<GroupState> state(new GroupState(environment, std::move(store)));
  ASSIGN_OR_RETURN(Progress progress, state->LoadProgress());
  state->ResetTo(std::move(progress));
  return state;
}

Result<GroupState::Progress> GroupState::LoadProgress(bool includes_prepares) const {
  ASSIGN_OR_RETURN(const auto bytes, store_->Get(Keyspace::kMetadata, kProgressKey));
  if (!bytes) return Progress();
  ASSIGN_OR_RETURN(Progress progress, Decode<Progress>(*bytes));
  for (StoredPrepare& prepare : progress.prepares) {
    if (!includes_prepares || prepare.key.empty()) continue;
    ASSIGN_OR_RETURN(auto record, store_->Get(Keyspace::kMetadata, prepare.key));
    if (!record) return MakeError(sql_state::kDataCorrupted, "the store lacks key {}", prepare.key);
    prepare.record = *std::move(record);
  }
  return progress;
}

void GroupState::ResetTo(Progress progress) {
  progress_ = std::move(progress);
  CacheLayout();
  stored_index_ = progress_.spill_index;
  last_edit_index_ = last_tag_index_ = required_edit_index_ = 0;
  shared_horizon_ = progress_.retention.horizon;
  bulk_loads_.ImportLoads(progress_.bulk_loads, progress_.key_list_owners);
  prepared_.clear();
  committed_.clear();
  first_spill_indexes_.clear();
  held_spill_sizes_.clear();
  held_spills_ = {};
  for (StoredPrepare& prepare : progress_.prepares) {
    applied_index_ = prepare.index;
    VisitRecords<PrepareRecord>(prepare.record, [&](const auto& record) { ApplyRecord(record); });
    if (!prepare.key.empty()) std::string().swap(prepare.record);
  }
  applied_index_ = durable_index_ = progress_.replay_index;
  unsubmitted_size_ = unwritable_size_ = 0;
  dropped_storage_ids_.clear();
  // An interrupted sweep is not recorded, so every start repeats it.
  history_sweep_range_ = GetFullRange();
}

void GroupState::Apply(LogIndex index, std::string_view payload) {
  CHECK_GT(index, applied_index_);
  applied_index_ = index;
  VisitRecords<LogRecord>(payload, [&](const LogRecord& record) {
    std::visit([&](const auto& alternative) { ApplyRecord(alternative); }, record);
  });
  // The managers of any other history lack that commit, and stop.
  if (progress_.committed_write_index > progress_.reported_abort_index)
    progress_.reported_aborts.clear();
  if (unwritable_size_ > 0 && CountWritableCommits() > 0) unwritable_size_ = 0;
  StartWriteBack();
  NotifyResizeListener();
}

void GroupState::ApplyRecord(const PrepareRecord& record) {
  RecordWrite();
  std::unique_ptr<LoggedTransaction>& transaction = prepared_[record.transaction_id];
  if (transaction == nullptr) {
    transaction = std::make_unique<LoggedTransaction>();
    transaction->write_set.transaction_id = record.transaction_id;
    transaction->write_set.prepare_index = applied_index_;
    transaction->write_set.prepare_number = ++prepare_count_;
    transaction->predecessor_ids = record.predecessor_ids;
    transaction->history_position = record.history_position;
    transaction->age = record.transaction_id - record.age_offset;
  }
  transaction->size += record.writes.size() + record.locks.size();
  std::string_view segment;
  if (!record.writes.empty())
    segment = transaction->write_set.segments.emplace_front(record.writes);
  transaction->parts.push_back(
      {applied_index_, segment, transaction->locks.size(), record.locks.size()});
  transaction->locks.append(record.locks);
  if (listener_ != nullptr) listener_->HandlePreparePart(*transaction, segment);
}

void GroupState::ApplyRecord(const DecisionRecord& record) {
  if (record.is_committed) {
    progress_.max_committed_id = std::max(progress_.max_committed_id, record.transaction_id);
    progress_.max_decision_version = std::max(progress_.max_decision_version, record.version);
  }
  if (const auto spill = first_spill_indexes_.find(record.transaction_id);
      spill != first_spill_indexes_.end()) {
    if (record.is_committed)
      progress_.committed_write_index = std::max(progress_.committed_write_index, spill->second);
    first_spill_indexes_.erase(spill);
  }
  if (applied_index_ > progress_.spill_index && bulk_loads_.IsUndecided(record.transaction_id)) {
    if (record.is_committed && progress_.resize.hold_index) {
      progress_.resize.committed_loads.push_back(
          {applied_index_, bulk_loads_.ExportLoads().at(record.transaction_id).key_range});
      held_spills_.CommitLoad(record.transaction_id, applied_index_);
    } else {
      held_spills_.DropLoad(record.transaction_id);
    }
    bulk_loads_.Decide(record.transaction_id, record.is_committed);
    if (record.is_committed)
      progress_.bulk_commit_version = std::max(progress_.bulk_commit_version, record.version);
    progress_.bulk_load_positions.erase(record.transaction_id);
    if (listener_ != nullptr) listener_->HandleBulkLoadDecision();
  }
  const auto entry = prepared_.find(record.transaction_id);
  if (entry == prepared_.end()) return;  // It did not prepare, or replay started later.
  std::unique_ptr<LoggedTransaction> transaction = std::move(entry->second);
  prepared_.erase(entry);
  WriteSet& write_set = transaction->write_set;
  write_set.outcome =
      record.is_committed ? TransactionOutcome::kCommitted : TransactionOutcome::kAborted;
  write_set.commit_version = record.version;
  transaction->decision_index = applied_index_;
  const bool is_stored = applied_index_ <= progress_.written_index;
  if (record.is_committed && !is_stored && !write_set.segments.empty()) {
    progress_.committed_write_index =
        std::max(progress_.committed_write_index, write_set.prepare_index);
    unsubmitted_size_ += transaction->size;
    if (progress_.resize.hold_index)
      transaction->eager_version_count = CountEagerVersions(write_set);
    committed_.push_back(std::move(transaction));
  } else {
    RemoveTransaction(std::move(transaction));
  }
}

void GroupState::ApplyRecord(const CleanupRecord& record) {
  // Replay, and a reply of a stale manager primary, can bring an older record.
  if (record.retention.horizon < progress_.retention.horizon) return;
  Retention retention{.horizon = record.retention.horizon};
  for (const PinnedSnapshot& snapshot : record.retention.pinned_snapshots) {
    if (snapshot.version < retention.horizon && progress_.retention.ContainsVersions(snapshot)) {
      retention.pinned_snapshots.push_back(snapshot);
    }
  }
  if (ReleasesPinnedSnapshot(progress_.retention, retention)) needs_history_sweep_ = true;
  progress_.retention = std::move(retention);
  shared_horizon_ = progress_.retention.horizon;
  if (record.dropped_through_version > progress_.dropped_through_version) {
    progress_.dropped_through_version = record.dropped_through_version;
    std::ranges::copy(record.dropped_storage_ids, std::back_inserter(dropped_storage_ids_));
  }
  if (!IsReplaying())
    std::ranges::copy(record.early_removed_storage_ids, std::back_inserter(dropped_storage_ids_));
}

void GroupState::ApplyRecord(const SpillRecord& record) {
  first_spill_indexes_.try_emplace(record.transaction_id, applied_index_);
  if (progress_.resize.hold_index)
    held_spill_sizes_.emplace_back(applied_index_, record.rows.size());
  RecordWrite();
  if (applied_index_ <= progress_.spill_index) return;
  std::optional<std::string_view> first_key;
  std::string_view last_key;
  VisitRecords<RowWrite>(record.rows, [&](const RowWrite& write) {
    first_key = std::min(first_key.value_or(write.key), write.key);
    last_key = std::max(last_key, write.key);
  });
  CHECK(first_key.has_value());
  if (progress_.resize.hold_index && !bulk_loads_.IsUndecided(record.transaction_id))
    held_spills_.StartLoad(record.transaction_id);
  bulk_loads_.AddRows(record.transaction_id, record.transaction_id - record.age_offset, *first_key,
                      last_key);
  progress_.bulk_load_positions[record.transaction_id] = record.history_position;
  QueueSpill(record.transaction_id, record.command_id, record.rows);
  held_spills_.AddSpill(spills_.back());
}

void GroupState::ApplyRecord(const SpillRollbackRecord& record) {
  RecordWrite();
  if (applied_index_ <= progress_.spill_index) return;
  bulk_loads_.RollBack(record.transaction_id, record.first_command_id, record.last_command_id);
  held_spills_.RollBack(record.transaction_id, record.first_command_id, record.last_command_id);
  QueueSpill(record.transaction_id, /*command_id=*/0, /*rows=*/{});
}

void GroupState::ApplyRecord(const CommitVersionRecord& record) {
  progress_.last_commit_version = std::max(progress_.last_commit_version, record.version);
}

void GroupState::ApplyRecord(const RegistrationRecord& record) {
  progress_.logged_term = std::max(progress_.logged_term, record.term);
}

void GroupState::ApplyRecord(const HistoryRecord& record) {
  if (applied_index_ <= progress_.spill_index) return;
  progress_.history_position = record.position;
  HistoryPosition& write_position = progress_.write_history_position;
  if (write_position.history_id == record.position.history_id)
    write_position.version = std::max(write_position.version, record.position.version);
}

void GroupState::ApplyRecord(const ReportedAbortRecord& record) {
  if (applied_index_ <= progress_.spill_index) return;
  auto& aborts = progress_.reported_aborts;
  if (aborts.size() == kMaxReportedAbortCount)
    aborts.erase(aborts.begin(), aborts.begin() + kMaxReportedAbortCount / 2);
  aborts.push_back(record.transaction);
  progress_.reported_abort_index = applied_index_;
}

void GroupState::ApplyRecord(const LayoutRecord& record) {
  if (IsReplaying() || record.layout.revision <= layout_->revision) return;
  if (record.layout.map.version > layout_->map.version)
    required_edit_index_ = std::max(required_edit_index_, last_tag_index_);
  QueueEdit({.removes_all_rows = progress_.resize.ApplyLayout(
                 record.layout, environment_.node_id.group, applied_index_)});
  if (!progress_.resize.hold_index) {
    held_spill_sizes_.clear();
    held_spills_ = {};
  }
  CacheLayout();
}

void GroupState::ApplyRecord(const ImportRecord& record) {
  if (IsReplaying() || !progress_.resize.AcceptsImport(record)) return;
  progress_.resize.import_cursors[record.source] = record.cursor;
  if (record.cursor.state == ImportCursor::State::kComplete) {
    required_edit_index_ = applied_index_;
    CacheLayout();
  }
  QueueEdit({.rows = std::string(record.rows)});
}

void GroupState::ApplyRecord(const StoreEditRecord& record) {
  if (IsReplaying()) return;
  if (!record.tags.empty()) last_tag_index_ = applied_index_;
  if (!record.purge_position.empty() && layout_->resize && !layout_->resize->IsTransferring())
    progress_.resize.purge_position = record.purge_position;
  QueueEdit({std::string(record.rows), std::string(record.tags)});
}

void GroupState::ApplyRecord(const ExportHoldRecord& record) {
  if (!IsReplaying()) progress_.resize.AdvanceHold(record.index);
  std::erase_if(held_spill_sizes_, [&](const auto& spill) { return spill.first <= record.index; });
  held_spills_.ReleaseThrough(record.index);
}

void GroupState::ApplyRecord(const SealRecord& /*record*/) {
  if (!IsReplaying() && progress_.resize.seal_index == 0)
    progress_.resize.seal_index = applied_index_;
}

void GroupState::ApplyRecord(const SlotHoldRecord& record) {
  if (IsReplaying()) return;
  progress_.slot_hold = record;
  if (record.first_index == 0) progress_.slot_hold.first_index = applied_index_;
}

void GroupState::QueueEdit(StoreEdit edit) {
  progress_.last_write_index = last_edit_index_ = applied_index_;
  edits_.push_back(std::move(edit));
}

void GroupState::CacheLayout() {
  const GroupId group = environment_.node_id.group;
  layout_ = progress_.resize.layout != nullptr ? progress_.resize.layout
                                               : CreateInitialLayout(environment_.group_count);
  BucketSet buckets = layout_->map.ListBuckets(group);
  for (const auto& [source, cursor] : progress_.resize.import_cursors) {
    if (cursor.state != ImportCursor::State::kComplete)
      buckets &= ~layout_->resize->ListMovedBuckets(source, group);
  }
  buckets_ = std::make_shared<BucketSet>(buckets);
  old_buckets_ = std::make_shared<BucketSet>(
      layout_->resize ? layout_->resize->old_map.ListBuckets(group) : BucketSet());
}

void GroupState::NotifyResizeListener() {
  if (resize_listener_ && (layout_->resize || last_edit_index_ > stored_index_)) resize_listener_();
}

bool GroupState::CanServeMap(SnapshotVersion map_version,
                             const std::optional<std::vector<GroupId>>& source_groups) const {
  if (map_version > layout_->map.version || stored_index_ < required_edit_index_) return false;
  if (!layout_->IsInPhase(ResizePhase::kSwitched) || map_version < layout_->map.version ||
      progress_.resize.AreImportsComplete())
    return true;
  const auto is_incomplete = [&](GroupId source) {
    const auto entry = progress_.resize.import_cursors.find(source);
    return entry != progress_.resize.import_cursors.end() &&
           entry->second.state != ImportCursor::State::kComplete;
  };
  return source_groups && (*buckets_)[kReplicatedBucket] &&
         std::ranges::none_of(*source_groups, is_incomplete);
}

LogIndex GroupState::GetLastCommitIndex() const {
  const auto& loads = progress_.resize.committed_loads;
  return std::max(committed_.empty() ? 0 : committed_.back()->decision_index,
                  loads.empty() ? 0 : loads.back().decision_index);
}

GroupState::ExportBacklog GroupState::ComputeExportBacklog(LogIndex index) const {
  ExportBacklog backlog;
  LogIndex first_index = applied_index_;
  for (auto commit = committed_.rbegin();
       commit != committed_.rend() && (*commit)->decision_index > index; ++commit) {
    backlog.size += (*commit)->size;
    backlog.eager_version_count += (*commit)->eager_version_count;
    first_index = (*commit)->decision_index;
  }
  for (auto spill = held_spill_sizes_.rbegin();
       spill != held_spill_sizes_.rend() && spill->first > first_index; ++spill)
    backlog.size += spill->second;
  return backlog;
}

size_t GroupState::ComputeWriteBackSize() const {
  size_t size = std::accumulate(job_sizes_.begin(), job_sizes_.end(), size_t{0});
  for (size_t count = CountWritableCommits(); count > 0; --count)
    size += committed_[submitted_commit_count_ + count - 1]->size;
  return size;
}

void GroupState::RecordWrite() {
  progress_.last_write_index = std::max(progress_.last_write_index, applied_index_);
  // The stored positions already reflect the entries up to spill_index.
  if (applied_index_ > progress_.spill_index)
    progress_.write_history_position = progress_.history_position;
}

void GroupState::QueueSpill(TransactionId transaction_id, CommandId command_id,
                            std::string_view rows) {
  spills_.push_back({transaction_id, command_id, std::make_shared<const std::string>(rows)});
  pending_spills_.push_back(spills_.back());
}

void GroupState::RemoveTransaction(std::unique_ptr<LoggedTransaction> transaction) {
  if (listener_ != nullptr) listener_->HandleRemoval(std::move(transaction));
}

size_t GroupState::GetBacklogSize() const {
  if (job_sizes_.empty()) return 0;
  return std::accumulate(std::next(job_sizes_.begin()), job_sizes_.end(),
                         unsubmitted_size_ - unwritable_size_);
}

LogIndex GroupState::GetWriteIndex(TransactionId transaction_id) const {
  if (bulk_loads_.IsUndecided(transaction_id)) return progress_.last_write_index;
  const auto entry = prepared_.find(transaction_id);
  if (entry == prepared_.end()) return 0;
  const LoggedTransaction& transaction = *entry->second;
  return transaction.parts.size() == 1 ? transaction.write_set.prepare_index
                                       : progress_.last_write_index;
}

LogIndex GroupState::GetFirstWriteIndex(TransactionId transaction_id) const {
  if (const auto spill = first_spill_indexes_.find(transaction_id);
      spill != first_spill_indexes_.end())
    return spill->second;
  const auto entry = prepared_.find(transaction_id);
  return entry == prepared_.end() ? 0 : entry->second->write_set.prepare_index;
}

// The horizon and the version of a decision do not count, because managers on old disks advance
// them without any commit.
SnapshotVersion GroupState::GetKnownVersion() const {
  return std::max(progress_.last_commit_version, progress_.dropped_through_version);
}

TransactionId GroupState::FindMaxLoggedId() const {
  TransactionId max_id = progress_.max_committed_id;
  for (const auto& [id, transaction] : prepared_) max_id = std::max(max_id, id);
  for (const TransactionId id : bulk_loads_.ListUndecidedIds()) max_id = std::max(max_id, id);
  return max_id;
}

HistoryPosition GroupState::FindHistoryPosition(TransactionId transaction_id) const {
  if (const auto entry = prepared_.find(transaction_id); entry != prepared_.end())
    return entry->second->history_position;
  const auto load = progress_.bulk_load_positions.find(transaction_id);
  return load == progress_.bulk_load_positions.end() ? HistoryPosition() : load->second;
}

std::vector<HistoryPosition> GroupState::ListWriteHistoryPositions() const {
  std::vector<HistoryPosition> positions;
  const auto add_position = [&](HistoryPosition position) {
    const auto found =
        std::ranges::find(positions, position.history_id, &HistoryPosition::history_id);
    if (found == positions.end()) return positions.push_back(position);
    found->version = std::max(found->version, position.version);
  };
  for (const auto& [id, transaction] : prepared_) add_position(transaction->history_position);
  for (const TransactionId id : bulk_loads_.ListUndecidedIds())
    add_position(FindHistoryPosition(id));
  if (!positions.empty()) add_position(progress_.write_history_position);
  return positions;
}

bool GroupState::IsRetained(SnapshotVersion version) const {
  return progress_.retention.ContainsVersion(version);
}

bool GroupState::HasStoredCommitsOf(const Snapshot& snapshot) const {
  const auto has_finished = [&](TransactionId id) { return snapshot.IsVisible(id); };
  return !is_installing_ &&
         std::ranges::none_of(prepared_, has_finished, &PreparedTransactions::value_type::first) &&
         std::ranges::none_of(
             committed_, has_finished,
             [](const auto& logged) { return logged->write_set.transaction_id; }) &&
         std::ranges::none_of(pending_spills_, has_finished, &Spill::transaction_id) &&
         std::ranges::none_of(bulk_loads_.ListUndecidedIds(), has_finished);
}

bool GroupState::WouldFreeVersions(const CleanupRecord& record) const {
  const SnapshotVersion horizon = progress_.retention.horizon;
  if (record.retention.horizon < horizon) return false;
  const SnapshotVersion map_version = layout_->map.version;
  const bool permits_purge = layout_->resize &&
                             progress_.retention.GetOldestVersion() < map_version &&
                             record.retention.GetOldestVersion() >= map_version;
  return (record.retention.horizon > horizon && !committed_.empty()) || permits_purge ||
         ReleasesPinnedSnapshot(progress_.retention, record.retention) ||
         !record.dropped_storage_ids.empty() || !record.early_removed_storage_ids.empty();
}

void GroupState::RequestFlush() {
  is_flush_requested_ = true;
  StartWriteBack();
}

void GroupState::StartErasure(Function<void(Status)> done) {
  finish_erasure_ = std::move(done);
  StartWriteBack();
}

size_t GroupState::CountWritableCommits() const {
  const auto begin = committed_.begin() + static_cast<ptrdiff_t>(submitted_commit_count_);
  const auto first_unwritable = std::find_if(begin, committed_.end(), [&](const auto& transaction) {
    return transaction->decision_index > progress_.resize.hold_index.value_or(applied_index_) ||
           transaction->write_set.commit_version > progress_.retention.horizon;
  });
  // Progress::written_index cannot describe a part of an entry's commits.
  auto end = first_unwritable;
  while (end != begin && first_unwritable != committed_.end() &&
         (*std::prev(end))->decision_index == (*first_unwritable)->decision_index) {
    --end;
  }
  return end - begin;
}

bool GroupState::HasWork() const {
  if (is_installing_) return false;
  // A spill must follow the commits that the primary had stored when it found the keys absent, and
  // precede those that change its rows. A job per entry keeps that order on every member.
  if (!spills_.empty() || !edits_.empty()) return true;
  return job_sizes_.empty() && (CountWritableCommits() > 0 || !dropped_storage_ids_.empty() ||
                                is_flush_requested_ || finish_erasure_ || HasSweep());
}

bool GroupState::HasSweep() const {
  return !IsEmpty(history_sweep_range_) || needs_history_sweep_ || bulk_loads_.FindSweep();
}

void GroupState::StartWriteBack() {
  if (!HasWork()) return;
  auto job = std::make_shared<WriteBackJob>();
  if (finish_erasure_ && job_sizes_.empty() && !HasSweep())
    job->finish_erasure = std::exchange(finish_erasure_, nullptr);
  job->flushes = std::exchange(is_flush_requested_, false) || job->finish_erasure;
  TakeWritableCommits(*job);
  RemoveObsoletePrepares(*job);
  AdvanceReplayIndex(*job);
  progress_.spill_index = std::max(progress_.spill_index, applied_index_);
  progress_.bulk_loads = bulk_loads_.ExportLoads();
  progress_.key_list_owners = bulk_loads_.ExportKeyListOwners();
  job->progress = progress_;
  job->spills = std::exchange(spills_, {});
  job->edits = std::exchange(edits_, {});
  for (const StoreEdit& edit : job->edits) job->size += edit.rows.size() + edit.tags.size();
  job->dropped_storage_ids = std::exchange(dropped_storage_ids_, {});
  for (const Spill& spill : job->spills) job->size += spill.rows->size();
  for (const auto& [id, load] : job->progress.bulk_loads)
    job->size += load.key_range.begin.size() + load.key_range.end.size();
  job_sizes_.push_back(job->size);
  if (job_sizes_.size() == 1) {
    // A sweep that restarted at each release of a snapshot might never reach the last keys.
    if (IsEmpty(history_sweep_range_) && std::exchange(needs_history_sweep_, false))
      history_sweep_range_ = GetFullRange();
    job->history_sweep_range = std::exchange(history_sweep_range_, {});
    job->spill_sweep = bulk_loads_.FindSweep();
  }
  worker_->Submit(
      [this, job] {
        // A later batch would record progress over the one that is missing.
        if (write_status_.IsOk()) write_status_ = RunWriteBack(*job);
        job->status = write_status_;
      },
      [this, job] { FinishWriteBack(*job); });
}

void GroupState::TakeWritableCommits(WriteBackJob& job) {
  for (size_t count = CountWritableCommits(); count > 0; --count) {
    const LoggedTransaction& transaction = *committed_[submitted_commit_count_++];
    unsubmitted_size_ -= transaction.size;
    job.size += transaction.size;
    job.write_sets.push_back(&transaction.write_set);
    progress_.written_index = transaction.decision_index;
  }
  unwritable_size_ = unsubmitted_size_;
}

LogIndex GroupState::ComputeReplayIndex(LogIndex stored_index) const {
  LogIndex needed_index = applied_index_ + 1;
  for (const auto& transaction : committed_ | std::views::drop(submitted_commit_count_)) {
    const auto parts = transaction->GetPartsAfter(progress_.replay_index);
    needed_index =
        std::min(needed_index, parts.empty() ? transaction->decision_index : parts[0].index);
  }
  for (const auto& [transaction_id, transaction] : prepared_) {
    const auto parts = transaction->GetPartsAfter(stored_index);
    if (!parts.empty()) needed_index = std::min(needed_index, parts[0].index);
  }
  return needed_index - 1;
}

LogIndex GroupState::SelectStoredIndex() const {
  std::map<LogIndex, size_t> part_sizes;
  for (const auto& [id, transaction] : prepared_) {
    for (const auto& part : transaction->GetPartsAfter(progress_.replay_index)) {
      if (part.index <= last_flush_index_)
        part_sizes[part.index] += part.writes.size() + part.locks_size;
    }
  }
  size_t total_size = 0;
  for (const auto& [index, size] : part_sizes) {
    total_size += size;
    if (total_size >= kMaxFlushedPrepareSize) return index;
  }
  return std::max(last_flush_index_, progress_.replay_index);
}

void GroupState::RemoveObsoletePrepares(WriteBackJob& job) {
  if (progress_.prepares.empty()) return;
  HashSet<TransactionId> stored_ids;
  const auto add_transaction = [&](const LoggedTransaction& transaction) {
    if (transaction.write_set.prepare_index <= progress_.replay_index)
      stored_ids.insert(transaction.write_set.transaction_id);
  };
  for (const auto& transaction : committed_ | std::views::drop(submitted_commit_count_))
    add_transaction(*transaction);
  for (const auto& [id, transaction] : prepared_) add_transaction(*transaction);
  std::erase_if(progress_.prepares, [&](const StoredPrepare& prepare) {
    if (stored_ids.contains(prepare.transaction_id)) return false;
    if (!prepare.key.empty()) job.obsolete_prepare_keys.push_back(prepare.key);
    return true;
  });
}

void GroupState::AdvanceReplayIndex(WriteBackJob& job) {
  const LogIndex previous_index = progress_.replay_index;
  progress_.replay_index = ComputeReplayIndex(job.flushes ? SelectStoredIndex() : previous_index);
  CHECK_GE(progress_.replay_index, previous_index);
  if (!job.flushes) return;
  last_flush_index_ = applied_index_;
  // ResetTo() must number the prepares in the same order.
  std::map<uint64_t, const LoggedTransaction*> ordered_transactions;
  for (const auto& [id, transaction] : prepared_)
    ordered_transactions[transaction->write_set.prepare_number] = transaction.get();
  for (const auto& [number, transaction] : ordered_transactions) {
    const TransactionId id = transaction->write_set.transaction_id;
    for (const auto& part : transaction->GetPartsAfter(previous_index)) {
      if (part.index > progress_.replay_index) break;
      const std::string key =
          fmt::format("prepare-{}-{}-{}", id, part.index, &part - transaction->parts.data());
      progress_.prepares.push_back({.transaction_id = id, .index = part.index, .key = key});
      job.prepares.emplace_back(key, EncodePrepare(*transaction, part));
    }
  }
}

Status GroupState::RunWriteBack(WriteBackJob& job) const {
  const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  for (const StoreEdit& edit : job.edits) RETURN_IF_ERROR(row_store_.AddTags(edit.tags, *batch));
  RETURN_IF_ERROR(
      row_store_.AddCommits(job.write_sets, job.progress.retention.pinned_snapshots, *batch));
  AddSpills(job, *batch);
  for (const StoreEdit& edit : job.edits) RowStore::AddEdits(edit.rows, *batch);
  RETURN_IF_ERROR(AddStorageRemoval(job.dropped_storage_ids, job.write_sets,
                                    !job.spills.empty() || !job.edits.empty(), *store_, *batch));
  if (std::ranges::any_of(job.edits, &StoreEdit::removes_all_rows))
    RowStore::AddRangeRemoval(GetFullRange(), *batch);
  for (const std::string& key : job.obsolete_prepare_keys) batch->Delete(Keyspace::kMetadata, key);
  for (const auto& [key, record] : job.prepares) batch->Put(Keyspace::kMetadata, key, record);
  batch->Put(Keyspace::kMetadata, kProgressKey, Encode(job.progress));
  RETURN_IF_ERROR(store_->Write(*batch));
  if (job.spill_sweep || !IsEmpty(job.history_sweep_range)) RETURN_IF_ERROR(RunSweeps(job));
  if (job.flushes) RETURN_IF_ERROR(store_->Flush());
  if (job.finish_erasure) store_->StartErasure(std::move(job.finish_erasure));
  return {};
}

void GroupState::AddSpills(const WriteBackJob& job, WriteBatch& batch) const {
  uint64_t position = 0;
  for (const auto& [transaction_id, command_id, rows] : job.spills) {
    RowStore::AddSpilledRows(transaction_id, command_id, *rows, batch);
    if (rows->empty() || !bulk_loads_.HasKeyLists(transaction_id)) continue;
    AddSpillKeyList({transaction_id, job.progress.spill_index, position++}, command_id, *rows,
                    batch);
  }
}

Status GroupState::RunSweeps(WriteBackJob& job) const {
  const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  RETURN_IF_ERROR(row_store_.AddHistorySweep(job.history_sweep_range,
                                             job.progress.retention.pinned_snapshots, *batch));
  if (auto& sweep = job.spill_sweep) {
    RETURN_IF_ERROR(sweep->has_key_lists
                        ? AddSpillKeyListSweep(*store_, bulk_loads_, *sweep, *batch)
                        : row_store_.AddSpillSweep(sweep->range, *batch));
  }
  return store_->Write(*batch);
}

void GroupState::FinishWriteBack(WriteBackJob& job) {
  if (!job.status.IsOk()) return environment_.stop_node(job.status);
  job_sizes_.pop_front();
  NotifyResizeListener();
  stored_index_ = job.progress.spill_index;
  if (job.flushes) durable_index_ = job.progress.replay_index;
  if (IsEmpty(history_sweep_range_)) history_sweep_range_ = std::move(job.history_sweep_range);
  if (job.spill_sweep) bulk_loads_.RecordSweep(*job.spill_sweep);
  submitted_commit_count_ -= job.write_sets.size();
  for (size_t count = 0; count < job.write_sets.size(); ++count) {
    committed_.front()->write_set.is_stored = true;
    RemoveTransaction(std::move(committed_.front()));
    committed_.pop_front();
  }
  for (const Spill& spill : job.spills) {
    pending_spills_.pop_front();
    if (listener_ != nullptr) listener_->HandleSpillStored(spill.transaction_id);
  }
  StartWriteBack();
}

void GroupState::CreateUnverifiedCheckpoint(const Path& directory,
                                            Function<void(Result<LogIndex>)> done) {
  const auto create_checkpoint = [this, directory]() -> Result<LogIndex> {
    // No batch is written in between, because only this worker writes.
    RETURN_IF_ERROR(store_->CreateUnverifiedCheckpoint(directory));
    ASSIGN_OR_RETURN(const Progress progress, LoadProgress(/*includes_prepares=*/false));
    return progress.replay_index;
  };
  RunBlockingCall(*worker_, create_checkpoint, std::move(done));
}

void GroupState::CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) {
  // The verification reads the whole store, and spills and commits must not wait for that.
  if (verification_worker_ == nullptr)
    verification_worker_ = environment_.loop.CreateWorker({.name = "verify-store"});
  RunBlockingCall(
      *verification_worker_, [this] { return store_->VerifyChecksums(); },
      [this, directory, done = std::move(done)](const Status& status) mutable {
        if (!status.IsOk()) return done(status);
        CreateUnverifiedCheckpoint(directory, std::move(done));
      });
}

void GroupState::InstallCheckpoint(const Path& directory, Function<void(Status)> done) {
  is_installing_ = true;
  const auto install_checkpoint = [this, directory]() -> Result<Progress> {
    RETURN_IF_ERROR(store_->InstallVerifiedCheckpoint(directory));
    return LoadProgress();
  };
  RunBlockingCall(*worker_, install_checkpoint,
                  [this, done = std::move(done)](const Result<Progress>& progress) mutable {
                    if (progress.IsOk()) {
                      ResetTo(*progress);
                      is_installing_ = false;
                    }
                    done(progress.GetStatus());
                  });
}

}  // namespace snapshard::datanode
