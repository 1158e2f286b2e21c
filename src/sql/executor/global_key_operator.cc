// Finds a row by a global unique key. It first tries a guess of the index entry, which the row
// itself confirms: one from the cache, or for a request that locks the row, a read that is only a
// hint. The result then depends on that row alone.

#include <array>

#include "common/scoped_value.h"
#include "sql/executor/coordinator_state.h"
#include "sql/executor/global_key_cache.h"
#include "sql/executor/operator_factories.h"
#include "sql/types/comparison.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

// The row key and the distribution value, or NULLs if there is no entry.
using Entry = std::array<Value, 2>;

class EntryOperator final : public Operator {
 public:
  explicit EntryOperator(const Entry& entry) : entry_(entry) {}

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(entry_.size());
    batch.CopyRow(entry_);
    is_finished_ = true;
    co_return {};
  }

 private:
  const Entry& entry_;
};

Task<Status> ProduceFirstRow(OperatorPtr input, RowBatch& batch) {
  do {
    CO_RETURN_IF_ERROR(co_await input->Produce(batch, kBatchRowCount));
  } while (batch.IsEmpty() && !input->IsFinished());
  co_return {};
}

class GlobalKeyOperator final : public NodeOperator<physical::RemoteApply> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    is_finished_ = true;
    CO_RETURN_IF_ERROR(HashKey());
    Entry guess = FindCachedEntry();
    const bool acquires_locks = operation_.call.acquires_locks;
    if (guess[0].IsNull() && acquires_locks)
      CO_RETURN_IF_ERROR(co_await ReadEntry(/*is_hint=*/true, guess, batch));
    if (!guess[0].IsNull()) {
      // Without a row, such a transaction has an unlocked read, and would have to run again anyway.
      const bool is_trusted = acquires_locks && coordinator_.has_unconfirmed_snapshot;
      const ScopedValue may_send_more(coordinator_.may_send_more, !is_trusted);
      CO_RETURN_IF_ERROR(co_await ProduceRow(guess, batch));
      if (!batch.IsEmpty()) co_return {};
      if (cache_ != nullptr) cache_->Erase(hash_);
      if (coordinator_.has_sent_last_request) {
        co_return MakeError(sql_state::kSerializationFailure,
                            "the look-up by a global unique key needs a confirmed snapshot");
      }
    }
    Entry entry;
    CO_RETURN_IF_ERROR(co_await ReadEntry(/*is_hint=*/false, entry, batch));
    if (!entry[0].IsNull() && entry != guess) co_return co_await ProduceRow(entry, batch);
    batch.Reset(GetColumnCount());
    co_return {};
  }

 private:
  Status HashKey() {
    hash_ = operation_.global_key->index_storage_id;
    for (const ExpressionPtr& expression : operation_.global_key->values) {
      ASSIGN_OR_RETURN(const Value value, Evaluate(*expression, {}, state_.context));
      hash_ = HashValue(value, hash_);
    }
    return {};
  }

  Entry FindCachedEntry() const {
    std::string bytes;
    if (cache_ == nullptr || !cache_->Find(hash_, bytes)) return {};
    Entry entry;
    std::string_view input = bytes;
    CHECK_OK(ReadRow(input, entry));
    // A collision of hashes must not lead to a row of another table.
    StartKey(operation_.global_key->table_storage_id, bytes);
    return entry[0].AsString().starts_with(bytes) ? entry : Entry();
  }

  Task<Status> ReadEntry(bool is_hint, Entry& entry, RowBatch& batch) {
    const ScopedValue reads_hint(coordinator_.reads_hint, is_hint);
    CO_RETURN_IF_ERROR(co_await ProduceFirstRow(CreateOperator(node_.children[0], state_), batch));
    if (batch.IsEmpty()) co_return {};
    std::ranges::move(batch.GetRow(0), entry.begin());
    if (cache_ == nullptr) co_return {};
    std::string bytes;
    AppendRow(entry, bytes);
    cache_->Insert(hash_, bytes);
    co_return {};
  }

  Task<Status> ProduceRow(const Entry& entry, RowBatch& batch) {
    OperatorSetup setup{node_, state_, std::make_unique<EntryOperator>(entry)};
    return ProduceFirstRow(MakeOperator(operation_, setup), batch);
  }

  CoordinatorState& coordinator_ = *state_.coordinator;
  GlobalKeyCache* cache_ = coordinator_.global_key_cache;
  uint64_t hash_ = 0;
};

}  // namespace

OperatorPtr MakeGlobalKeyOperator(const physical::RemoteApply& operation, OperatorSetup& setup) {
  return std::make_unique<GlobalKeyOperator>(operation, setup);
}

}  // namespace snapshard::sql
