// A broadcast is a bytea in which a byte precedes each encoded row, which may have no column.

#include "sql/executor/broadcast.h"
#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"
#include "sql/types/row_encoding.h"

namespace snapshard::sql {
namespace {

class BroadcastOperator final : public ReadingOperator<physical::Broadcast> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(1);
    const size_t max_size =
        std::min(GetMaxBroadcastSize(state_.coordinator->transaction.GetGroupCount()),
                 state_.memory_budget_bytes);
    CO_RETURN_IF_ERROR(co_await input_.Fetch());
    bool is_too_large = false;
    while (input_.HasRow() && !is_too_large) {
      const RowView row = input_.TakeRow();
      is_too_large = bytes_.size() + GetMemorySize(row) > max_size;
      bytes_.push_back(0);
      if (!is_too_large) AppendRow(row, bytes_);
    }
    memory_charge_.SetSize(std::ssize(bytes_));
    is_finished_ = is_too_large || input_.IsAtEnd();
    if (is_finished_) batch.AddRow()[0] = is_too_large ? Value() : Value::FromString(bytes_);
    co_return {};
  }

 private:
  std::string bytes_;
  MemoryCharge memory_charge_;
};

class BroadcastScanOperator final : public NodeOperator<physical::BroadcastScan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    batch.Reset(GetColumnCount());
    CO_ASSIGN_OR_RETURN(const Value rows, Evaluate(*operation_.rows, {}, state_.context));
    if (rows.GetKind() != ValueKind::kString)
      co_return MakeError(sql_state::kDataCorrupted, "broadcast rows are not a bytea");
    std::string_view bytes = rows.AsString().substr(offset_);
    while (!bytes.empty() && !batch.IsFull(kBatchRowCount)) {
      bytes.remove_prefix(1);
      CO_RETURN_IF_ERROR(ReadRow(bytes, batch.AddRow()));
    }
    offset_ = rows.AsString().size() - bytes.size();
    is_finished_ = bytes.empty();
    co_return {};
  }

 private:
  size_t offset_ = 0;
};

}  // namespace

OperatorPtr MakeOperator(const physical::Broadcast& operation, OperatorSetup& setup) {
  return std::make_unique<BroadcastOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::BroadcastScan& operation, OperatorSetup& setup) {
  return std::make_unique<BroadcastScanOperator>(operation, setup);
}

}  // namespace snapshard::sql
