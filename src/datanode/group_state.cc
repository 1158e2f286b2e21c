#include "datanode/group_state.h"

#include <algorithm>

#include "storage/key_range.h"

namespace snapshard::datanode {
namespace {

constexpr std::string_view kStoreDirectoryName = "store";
constexpr std::string_view kProgressKey = "progress";

bool ContainsVersion(const std::vector<PinnedSnapshot>& snapshots, SnapshotVersion version) {
  return std::ranges::binary_search(snapshots, version, {}, &PinnedSnapshot::version);
}

bool ReleasesPinnedSnapshot(const Retention& current, const Retention& next) {
  return std::ranges::any_of(current.pinned_snapshots, [&](const PinnedSnapshot& snapshot) {
    return !ContainsVersion(next.pinned_snapshots, snapshot.version);
  });
}

}  // namespace

struct GroupState::WriteBackJob {
  std::vector<const WriteSet*> write_sets;  // A prefix of committed_.
  std::vector<StorageId> dropped_storage_ids;
  KeyRange sweep_range;
  Progress progress;
  bool flushes = false;
  Status status;
};

GroupState::GroupState(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store)
    : environment_(environment),
      store_(std::move(store)),
      row_store_(*store_),
      worker_(environment.loop.CreateWorker({.name = "write-back"})) {}

Result<std::unique_ptr<GroupState>> GroupState::Open(NodeEnvironment& environment,
                                                     KeyValueStoreFactory& store_factory) {
  ASSIGN_OR_RETURN(auto store, store_factory(environment.data_directory / kStoreDirectoryName));
  std::unique_ptr<GroupState> state(new GroupState(environment, std::move(store)));
  ASSIGN_OR_RETURN(Progress progress, state->LoadProgress());
  state->ResetTo(std::move(progress));
  return state;
}

Result<GroupState::Progress> GroupState::LoadProgress() const {
  ASSIGN_OR_RETURN(const auto bytes, store_->Get(Keyspace::kMetadata, kProgressKey));
  return bytes ? Decode<Progress>(*bytes) : Progress();
}

void GroupState::ResetTo(Progress progress) {
  progress_ = std::move(progress);
  applied_index_ = durable_index_ = progress_.replay_index;
  prepared_.clear();
  committed_.clear();
  dropped_storage_ids_.clear();
  // An interrupted sweep is not recorded, so every start repeats it.
  sweep_range_ = GetFullRange();
}

void GroupState::Apply(LogIndex index, std::string_view payload) {
  CHECK_GT(index, applied_index_);
  applied_index_ = index;
  VisitRecords<LogRecord>(payload, [&](const LogRecord& record) {
    std::visit([&](const auto& alternative) { ApplyRecord(alternative); }, record);
  });
  StartWriteBack();
}

void GroupState::ApplyRecord(const PrepareRecord& record) {
  std::unique_ptr<LoggedTransaction>& transaction = prepared_[record.transaction_id];
  if (transaction == nullptr) {
    transaction = std::make_unique<LoggedTransaction>();
    transaction->write_set.transaction_id = record.transaction_id;
    transaction->write_set.prepare_index = applied_index_;
    transaction->age = record.transaction_id - record.age_offset;
  }
  transaction->locks.append(record.locks);
  std::string_view segment;
  if (!record.writes.empty())
    segment = transaction->write_set.segments.emplace_front(record.writes);
  if (listener_ != nullptr) listener_->HandlePreparePart(*transaction, segment);
}

void GroupState::ApplyRecord(const DecisionRecord& record) {
  const auto entry = prepared_.find(record.transaction_id);
  if (entry == prepared_.end()) return;  // Replay started after its prepare.
  std::unique_ptr<LoggedTransaction> transaction = std::move(entry->second);
  prepared_.erase(entry);
  WriteSet& write_set = transaction->write_set;
  write_set.outcome =
      record.is_committed ? TransactionOutcome::kCommitted : TransactionOutcome::kAborted;
  write_set.commit_version = record.version;
  transaction->decision_index = applied_index_;
  const bool is_stored = applied_index_ <= progress_.written_index;
  if (record.is_committed && !is_stored && !write_set.segments.empty()) {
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
    if (snapshot.version < retention.horizon && IsRetained(snapshot.version)) {
      retention.pinned_snapshots.push_back(snapshot);
    }
  }
  if (ReleasesPinnedSnapshot(progress_.retention, retention)) sweep_range_ = GetFullRange();
  progress_.retention = std::move(retention);
  if (record.dropped_through_version > progress_.dropped_through_version) {
    progress_.dropped_through_version = record.dropped_through_version;
    std::ranges::copy(record.dropped_storage_ids, std::back_inserter(dropped_storage_ids_));
  }
}

void GroupState::RemoveTransaction(std::unique_ptr<LoggedTransaction> transaction) {
  if (listener_ != nullptr) listener_->HandleRemoval(std::move(transaction));
}

bool GroupState::IsRetained(SnapshotVersion version) const {
  return version >= progress_.retention.horizon ||
         ContainsVersion(progress_.retention.pinned_snapshots, version);
}

bool GroupState::IsUseful(const CleanupRecord& record) const {
  const SnapshotVersion horizon = progress_.retention.horizon;
  if (record.retention.horizon < horizon) return false;
  return (record.retention.horizon > horizon && !committed_.empty()) ||
         ReleasesPinnedSnapshot(progress_.retention, record.retention) ||
         !record.dropped_storage_ids.empty();
}

void GroupState::RequestFlush() {
  is_flush_requested_ = true;
  StartWriteBack();
}

size_t GroupState::CountWritableCommits() const {
  const auto first_unwritable = std::ranges::find_if(committed_, [&](const auto& transaction) {
    return transaction->write_set.commit_version > progress_.retention.horizon;
  });
  if (first_unwritable == committed_.end()) return committed_.size();
  // Progress::written_index cannot describe a part of an entry's commits.
  auto end = first_unwritable;
  while (end != committed_.begin() &&
         (*std::prev(end))->decision_index == (*first_unwritable)->decision_index) {
    --end;
  }
  return end - committed_.begin();
}

void GroupState::StartWriteBack() {
  if (is_job_running_ || is_installing_) return;
  const size_t commit_count = CountWritableCommits();
  if (commit_count == 0 && dropped_storage_ids_.empty() && IsEmpty(sweep_range_) &&
      !is_flush_requested_) {
    return;
  }

  auto job = std::make_shared<WriteBackJob>();
  LogIndex first_needed_index = applied_index_ + 1;
  for (const auto& transaction : committed_) {
    if (job->write_sets.size() < commit_count) {
      job->write_sets.push_back(&transaction->write_set);
      progress_.written_index = transaction->decision_index;
    } else {
      first_needed_index = std::min(first_needed_index, transaction->write_set.prepare_index);
    }
  }
  for (const auto& [transaction_id, transaction] : prepared_) {
    first_needed_index = std::min(first_needed_index, transaction->write_set.prepare_index);
  }
  progress_.replay_index = first_needed_index - 1;
  job->progress = progress_;
  job->dropped_storage_ids = std::exchange(dropped_storage_ids_, {});
  job->sweep_range = std::exchange(sweep_range_, {});
  job->flushes = std::exchange(is_flush_requested_, false);
  is_job_running_ = true;
  worker_->Submit([this, job] { job->status = RunWriteBack(*job); },
                  [this, job] { FinishWriteBack(*job); });
}

Status GroupState::RunWriteBack(WriteBackJob& job) const {
  const auto& pinned_snapshots = job.progress.retention.pinned_snapshots;
  std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  RETURN_IF_ERROR(row_store_.AddCommits(job.write_sets, pinned_snapshots, *batch));
  for (const StorageId storage_id : job.dropped_storage_ids) {
    RowStore::AddStorageRemoval(storage_id, *batch);
  }
  batch->Put(Keyspace::kMetadata, kProgressKey, Encode(job.progress));
  RETURN_IF_ERROR(store_->Write(*batch));
  if (!IsEmpty(job.sweep_range)) {
    batch = store_->CreateBatch();
    RETURN_IF_ERROR(row_store_.AddSweep(job.sweep_range, pinned_snapshots, *batch));
    RETURN_IF_ERROR(store_->Write(*batch));
  }
  return job.flushes ? store_->Flush() : Status();
}

void GroupState::FinishWriteBack(WriteBackJob& job) {
  if (!job.status.IsOk()) return environment_.stop_node(job.status);
  is_job_running_ = false;
  if (job.flushes) durable_index_ = job.progress.replay_index;
  if (IsEmpty(sweep_range_)) sweep_range_ = std::move(job.sweep_range);
  for (size_t count = 0; count < job.write_sets.size(); ++count) {
    RemoveTransaction(std::move(committed_.front()));
    committed_.pop_front();
  }
  StartWriteBack();
}

void GroupState::CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) {
  auto result = std::make_shared<Result<LogIndex>>(0);
  const auto create_checkpoint = [this, directory]() -> Result<LogIndex> {
    // No batch is written in between, because only this worker writes.
    RETURN_IF_ERROR(store_->CreateCheckpoint(directory));
    ASSIGN_OR_RETURN(const Progress progress, LoadProgress());
    return progress.replay_index;
  };
  worker_->Submit([=] { *result = create_checkpoint(); },
                  [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

void GroupState::InstallCheckpoint(const Path& directory, Function<void(Status)> done) {
  is_installing_ = true;
  auto result = std::make_shared<Result<Progress>>(Progress());
  const auto install_checkpoint = [this, directory]() -> Result<Progress> {
    RETURN_IF_ERROR(store_->InstallCheckpoint(directory));
    return LoadProgress();
  };
  worker_->Submit([=] { *result = install_checkpoint(); },
                  [this, result, done = std::move(done)]() mutable {
                    if (result->IsOk()) {
                      ResetTo(**std::move(result));
                      is_installing_ = false;
                    }
                    done(result->GetStatus());
                  });
}

}  // namespace snapshard::datanode
