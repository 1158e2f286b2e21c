#include "manager/manager_store.h"

#include <boost/endian/conversion.hpp>

#include "common/codec.h"
#include "rpc/blocking_call.h"

namespace snapshard::manager {
namespace {

constexpr std::string_view kStateKey = "state";
constexpr size_t kRetainedDeltaSize = size_t{1} << 20;

std::string EncodeAbortKey(TransactionId transaction_id) {
  std::string key(sizeof(transaction_id), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), transaction_id);
  return key;
}

}  // namespace

Result<std::unique_ptr<ManagerStore>> ManagerStore::Open(NodeEnvironment& environment,
                                                         KeyValueStoreFactory& open_store) {
  ASSIGN_OR_RETURN(auto key_value_store, open_store(environment.data_directory / "store"));
  std::unique_ptr<ManagerStore> store(new ManagerStore(environment, std::move(key_value_store)));
  RETURN_IF_ERROR(store->Load());
  return store;
}

ManagerStore::ManagerStore(NodeEnvironment& environment, std::unique_ptr<KeyValueStore> store)
    : environment_(environment),
      deltas_(kRetainedDeltaSize),
      store_(std::move(store)),
      worker_(environment.loop.CreateWorker({.name = "store"})) {}

Status ManagerStore::Load() {
  ASSIGN_OR_RETURN(const auto bytes, store_->Get(Keyspace::kMetadata, kStateKey));
  if (!bytes) return {};
  ASSIGN_OR_RETURN(std::tie(applied_index_, state_),
                   Decode<std::tuple<LogIndex, ManagerState>>(*bytes));
  durable_index_ = applied_index_;
  deltas_.Reset(state_.GetVersion());
  unsaved_aborted_ids_.clear();
  return {};
}

Result<TransactionOutcome> ManagerStore::GetOutcome(TransactionId transaction_id) {
  if (transaction_id < kFirstTransactionId || transaction_id >= state_.GetXmax()) {
    return TransactionOutcome::kNotAssigned;
  }
  if (state_.IsInFlight(transaction_id)) return TransactionOutcome::kInProgress;
  if (unsaved_aborted_ids_.contains(transaction_id)) return TransactionOutcome::kAborted;
  ASSIGN_OR_RETURN(const auto abort, store_->Get(Keyspace::kRows, EncodeAbortKey(transaction_id)));
  return abort ? TransactionOutcome::kAborted : TransactionOutcome::kCommitted;
}

std::vector<SessionId> ManagerStore::ApplyStep(LogIndex index, std::span<const Command> commands) {
  StepResult result = state_.ApplyStep(commands);
  applied_index_ = index;
  if (result.encoded_delta) deltas_.Append(*result.encoded_delta);
  unsaved_aborted_ids_.insert(result.aborted_ids.begin(), result.aborted_ids.end());
  return std::move(result.opened_session_ids);
}

void ManagerStore::RequestFlush() {
  if (running_save_count_ == 0 && applied_index_ > durable_index_) Save();
}

void ManagerStore::Save() {
  std::vector<TransactionId> aborted_ids(unsaved_aborted_ids_.begin(), unsaved_aborted_ids_.end());
  auto write = [this, aborted_ids, state = Encode(std::tie(applied_index_, state_))] {
    const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
    batch->Put(Keyspace::kMetadata, kStateKey, state);
    for (const TransactionId id : aborted_ids) batch->Put(Keyspace::kRows, EncodeAbortKey(id), "");
    RETURN_IF_ERROR(store_->Write(*batch));
    return store_->Flush();
  };
  ++running_save_count_;
  RunBlockingCall(*worker_, std::move(write),
                  [this, aborted_ids, index = applied_index_](const Status& status) {
                    --running_save_count_;
                    if (save_status_.IsOk()) save_status_ = status;
                    if (!save_status_.IsOk()) return environment_.stop_node(save_status_);
                    durable_index_ = index;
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
