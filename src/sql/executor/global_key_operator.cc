// Finds a row by a global unique key. It first tries the cached index entry, which the row itself
// confirms by having the key. The result then depends on that row alone.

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
  GlobalKeyOperator(const physical::RemoteApply& operation, const OperatorSetup& setup,
                    const physical::Scan& entry_scan)
      : NodeOperator(operation, setup), entry_scan_(entry_scan) {}

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    is_finished_ = true;
    CO_RETURN_IF_ERROR(HashKey());
    const Entry guess = FindCachedEntry();
    if (!guess[0].IsNull()) {
      // Further requests follow if the guess is wrong.
      const ScopedValue is_last_statement(coordinator_.is_last_statement, false);
      Function<void()> handler = std::exchange(coordinator_.handle_last_request, nullptr);
      const Status status = co_await ProduceRow(guess, batch);
      coordinator_.handle_last_request = std::move(handler);
      if (status.IsOk() && !batch.IsEmpty()) co_return {};
      cache_.Erase(hash_);
      CO_RETURN_IF_ERROR(status);
    }
    Entry entry;
    CO_RETURN_IF_ERROR(co_await ReadEntry(entry, batch));
    if (!entry[0].IsNull() && entry != guess) co_return co_await ProduceRow(entry, batch);
    batch.Reset(GetColumnCount());
    co_return {};
  }

 private:
  Status HashKey() {
    hash_ = entry_scan_.storage_id;
    for (const ExpressionPtr& expression : entry_scan_.prefix) {
      ASSIGN_OR_RETURN(const Value value, Evaluate(*expression, {}, state_.context));
      hash_ = HashValue(value, hash_);
    }
    return {};
  }

  Entry FindCachedEntry() const {
    std::string bytes;
    if (!cache_.Find(hash_, bytes)) return {};
    Entry entry;
    std::string_view input = bytes;
    CHECK_OK(ReadRow(input, entry));
    // A collision of hashes must not lead to a row of another table.
    StartKey(entry_scan_.table->storage_id, bytes);
    return entry[0].AsString().starts_with(bytes) ? entry : Entry();
  }

  Task<Status> ReadEntry(Entry& entry, RowBatch& batch) {
    CO_RETURN_IF_ERROR(co_await ProduceFirstRow(CreateOperator(node_.children[0], state_), batch));
    if (batch.IsEmpty()) co_return {};
    std::ranges::move(batch.GetRow(0), entry.begin());
    std::string bytes;
    AppendRow(entry, bytes);
    cache_.Insert(hash_, bytes);
    co_return {};
  }

  Task<Status> ProduceRow(const Entry& entry, RowBatch& batch) {
    OperatorSetup setup{node_, state_, std::make_unique<EntryOperator>(entry)};
    return ProduceFirstRow(MakeOperator(operation_, setup), batch);
  }

  CoordinatorState& coordinator_ = *state_.coordinator;
  const physical::Scan& entry_scan_;
  GlobalKeyCache& cache_ = *coordinator_.global_key_cache;
  uint64_t hash_ = 0;
};

}  // namespace

OperatorPtr MakeGlobalKeyOperator(const physical::RemoteApply& operation, OperatorSetup& setup) {
  if (!operation.checks_global_key || setup.input ||
      setup.state.coordinator->global_key_cache == nullptr)
    return nullptr;
  // An enclosing Apply may read the entries of all its rows in advance.
  const PhysicalNode& input = setup.node.children[0];
  if (!std::holds_alternative<physical::Remote>(input.operation)) return nullptr;
  return std::make_unique<GlobalKeyOperator>(operation, setup,
                                             std::get<physical::Scan>(input.children[0].operation));
}

}  // namespace snapshard::sql
