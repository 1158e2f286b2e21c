#include "manager/manager_store.h"

#include <algorithm>

#include "common/codec.h"
#include "manager/abort_set.h"
#include "runtime/blocking_call.h"

namespace snapshard::manager {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr std::string_view kFirstRetainedIdKey = "first_retained_id";
constexpr size_t kMaxLoadedOutcomeCount = 1 << 16;
constexpr size_t kRetainedDeltaSize = size_t{1} << 20;

TransactionOutcome GetFinalOutcome(bool is_aborted) {
  return is_aborted ? TransactionOutcome::kAborted : TransactionOutcome::kCommitted;
}

}  // namespace

Result<std::unique_ptr<ManagerStore>> ManagerStore::Open(NodeEnvironment& environment,
                                                         KeyValueStoreFactory& open_store) {
  ASSIGN_OR_RETURN(auto key_value_store, open_store(environment.data_directory / "store"));
  RETURN_IF_ERROR(abort_set::MigrateFromFormat1(*key_value_store));
  std::unique_ptr<ManagerStore> store(new ManagerStore(environment, std::move(key_value_store)));
  RETURN_IF_ERROR(store->Load());
  return store;
}

ManagerStore::ManagerStore(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store)
    : environment_(environment),
      deltas_(kRetainedDeltaSize),
      store_(std::move(store)),
      worker_(std::make_unique<MonitoredWorker>(environment.loop, WorkerOptions{"store"}, [this] {
        return store_->GetBackgroundIoCount();
      })) {}

Status ManagerStore::Load() {
  ASSIGN_OR_RETURN(const auto bytes, store_->Get(Keyspace::kMetadata, kStateKey));
  if (!bytes) return {};
  ASSIGN_OR_RETURN(std::tie(applied_index_, state_),
                   Decode<std::tuple<LogIndex, ManagerState>>(*bytes));
  durable_index_ = applied_index_;
  deltas_.Reset(state_.GetVersion());
  loaded_xmax_ = state_.GetXmax();
  unsaved_aborted_ids_.clear();
  commit_index_ = {};
  ASSIGN_OR_RETURN(const auto id_bytes, store_->Get(Keyspace::kMetadata, kFirstRetainedIdKey));
  ASSIGN_OR_RETURN(first_retained_id_,
                   Decode<TransactionId>(id_bytes.value_or(Encode(kInvalidTransactionId))));
  saved_first_retained_id_ = first_retained_id_;
  return {};
}

Result<std::optional<TransactionOutcome>> ManagerStore::FindOutcome(TransactionId transaction_id) {
  if (transaction_id < kFirstTransactionId || transaction_id >= state_.GetXmax() ||
      state_.IsSkipped(transaction_id)) {
    return TransactionOutcome::kNotAssigned;
  }
  if (state_.IsInFlight(transaction_id)) return TransactionOutcome::kInProgress;
  if (transaction_id < first_retained_id_) return TransactionOutcome::kForgotten;
  if (unsaved_aborted_ids_.contains(transaction_id)) return TransactionOutcome::kAborted;
  if (transaction_id >= loaded_xmax_ && !state_.MayHaveAborted(transaction_id))
    return TransactionOutcome::kCommitted;
  if (const auto entry = loaded_outcomes_.find(transaction_id); entry != loaded_outcomes_.end()) {
    return entry->second;
  }
  const Result<bool> is_aborted =
      abort_set::ContainsId(*store_, transaction_id, ReadMode::kNonBlocking);
  if (is_aborted.IsOk()) return GetFinalOutcome(*is_aborted);
  if (!IsWouldBlock(is_aborted.GetStatus())) return is_aborted.GetStatus();
  StartLoadingOutcome(transaction_id);
  return std::nullopt;
}

// The read can follow the removal of the ID's block. FindOutcome() then never uses its result.
void ManagerStore::StartLoadingOutcome(TransactionId transaction_id) {
  if (loading_ids_.size() == kMaxLoadedOutcomeCount) return;
  if (!loading_ids_.insert(transaction_id).second) return;
  RunBlockingCall(
      *worker_,
      [this, transaction_id] {
        return abort_set::ContainsId(*store_, transaction_id, ReadMode::kBlocking);
      },
      [this, transaction_id](const Result<bool>& is_aborted) {
        if (!is_aborted.IsOk()) return environment_.stop_node(is_aborted.GetStatus());
        loading_ids_.erase(transaction_id);
        if (loaded_outcomes_.size() == kMaxLoadedOutcomeCount) loaded_outcomes_.clear();
        loaded_outcomes_[transaction_id] = GetFinalOutcome(*is_aborted);
      });
}

void ManagerStore::ReadCommitEntries(Lsn lsn, size_t max_size, Function<void(std::string)> done) {
  if (lsn == state_.GetChangeLog().GetEndLsn()) return done({});
  if (auto entries = commit_index_.ReadRecentEntries(lsn, max_size))
    return done(*std::move(entries));
  RunBlockingCall(
      *worker_, [=, this] { return CommitIndex::ReadStoredEntries(*store_, lsn, max_size); },
      [this, done = std::move(done)](Result<std::string> entries) mutable {
        entries.IsOk() ? done(*std::move(entries)) : environment_.stop_node(entries.GetStatus());
      });
}

std::vector<SessionId> ManagerStore::ApplyStep(LogIndex index, std::span<const Command> commands) {
  const ChangeLogState& change_log = state_.GetChangeLog();
  const Lsn start_lsn = change_log.GetEndLsn();
  StepResult result = state_.ApplyStep(commands);
  if (!result.commit_entries.empty()) {
    commit_index_.DiscardThrough(change_log.ComputeRetainedLsn());
    commit_index_.AppendEntries(
        {start_lsn, change_log.GetEndLsn(), std::move(result.commit_entries)});
  }
  applied_index_ = index;
  if (result.encoded_delta) deltas_.Append(*result.encoded_delta);
  if (result.has_skipped_ids) deltas_.Reset(state_.GetVersion());
  unsaved_aborted_ids_.insert(result.aborted_ids.begin(), result.aborted_ids.end());
  first_retained_id_ = std::max(first_retained_id_, result.first_retained_id);
  return std::move(result.opened_session_ids);
}

void ManagerStore::RequestFlush() {
  if (running_save_count_ == 0 && applied_index_ > durable_index_) Save();
}

void ManagerStore::Save() {
  std::vector<TransactionId> aborted_ids(unsaved_aborted_ids_.begin(), unsaved_aborted_ids_.end());
  const bool truncates =
      std::exchange(saved_first_retained_id_, first_retained_id_) != first_retained_id_;
  auto write = [this, aborted_ids, truncates, first_retained_id = first_retained_id_,
                index_update = commit_index_.TakeUpdate(state_.GetChangeLog().ComputeRetainedLsn()),
                state = Encode(std::tie(applied_index_, state_))]() mutable {
    const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
    batch->Put(Keyspace::kMetadata, kStateKey, state);
    index_update.AddTo(*batch);
    std::erase_if(aborted_ids, [&](TransactionId id) { return id < first_retained_id; });
    std::ranges::sort(aborted_ids);
    RETURN_IF_ERROR(abort_set::AddIds(*store_, aborted_ids, *batch));
    if (truncates) {
      batch->Put(Keyspace::kMetadata, kFirstRetainedIdKey, Encode(first_retained_id));
      abort_set::RemoveBlocksBefore(first_retained_id, *batch);
    }
    RETURN_IF_ERROR(store_->Write(*batch));
    return store_->Flush();
  };
  ++running_save_count_;
  RunBlockingCall(*worker_, std::move(write),
                  [this, aborted_ids, index = applied_index_,
                   end_lsn = state_.GetChangeLog().GetEndLsn()](const Status& status) {
                    --running_save_count_;
                    if (save_status_.IsOk()) save_status_ = status;
                    if (!save_status_.IsOk()) return environment_.stop_node(save_status_);
                    durable_index_ = index;
                    commit_index_.DiscardThrough(end_lsn);
                    for (const TransactionId id : aborted_ids) unsaved_aborted_ids_.erase(id);
                  });
}

void ManagerStore::CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) {
  Save();
  RunBlockingCall(
      *worker_, [this, directory] { return store_->CreateCheckpoint(directory); },
      [this, index = applied_index_, done = std::move(done)](const Status& status) mutable {
        const Status& failure = save_status_.IsOk() ? status : save_status_;
        done(failure.IsOk() ? Result<LogIndex>(index) : failure);
      });
}

void ManagerStore::InstallCheckpoint(const Path& directory, Function<void(Status)> done) {
  RunBlockingCall(
      *worker_, [this, directory] { return store_->InstallCheckpoint(directory); },
      [this, done = std::move(done)](const Status& status) mutable {
        done(status.IsOk() ? Load() : status);
      });
}

}  // namespace snapshard::manager
