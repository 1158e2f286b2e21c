// The operators that need no memory beyond one batch.

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "sql/executor/coordinator_state.h"
#include "sql/executor/operator_factories.h"
#include "sql/executor/remote_call.h"
#include "sql/expression/evaluator.h"

namespace snapshard::sql {
namespace {

bool HasAsyncExpression(std::span<const ExpressionPtr> expressions) {
  return std::ranges::any_of(
      expressions, [](const ExpressionPtr& entry) { return entry->Has(Expression::kAsync); });
}

Status EvaluateRow(std::span<const ExpressionPtr> expressions, RowView input,
                   const EvaluationContext& context, std::span<Value> output) {
  for (size_t index = 0; index < expressions.size(); ++index) {
    const Expression& expression = *expressions[index];
    if (expression.kind == ExpressionKind::kColumn && expression.index < input.size()) {
      output[index] = input[expression.index];
    } else if (expression.kind == ExpressionKind::kParameter &&
               expression.index < context.parameters.size()) {
      output[index] = context.parameters[expression.index];
    } else {
      RETURN_IF_ERROR(EvaluateInto(expression, input, context, output[index]));
    }
  }
  return {};
}

Task<Status> EvaluateRowAsync(std::span<const ExpressionPtr> expressions, RowView input,
                              const EvaluationContext& context, std::span<Value> output) {
  for (size_t index = 0; index < expressions.size(); ++index) {
    CO_ASSIGN_OR_RETURN(output[index], co_await EvaluateAsync(*expressions[index], input, context));
  }
  co_return {};
}

class ValuesOperator final : public NodeOperator<physical::Values> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    while (next_row_ < operation_.rows.size() && !batch.IsFull(row_count_hint)) {
      const std::vector<ExpressionPtr>& row = operation_.rows[next_row_++];
      if (HasAsyncExpression(row)) {
        CO_RETURN_IF_ERROR(co_await EvaluateRowAsync(row, {}, state_.context, batch.AddRow()));
      } else {
        CO_RETURN_IF_ERROR(EvaluateRow(row, {}, state_.context, batch.AddRow()));
      }
    }
    is_finished_ = next_row_ == operation_.rows.size();
    co_return {};
  }

  bool Restart() override {
    next_row_ = 0;
    is_finished_ = false;
    return true;
  }

 private:
  size_t next_row_ = 0;
};

// Records which rows of a RowSource pass a filter, so that a failed write can be traced to its row.
class SourceRowTracker {
 public:
  SourceRowTracker(const PhysicalNode& filter, ExecutionState& state) {
    if (state.coordinator == nullptr || state.coordinator->row_source == nullptr) return;
    const PhysicalNode* node = &filter;
    while (std::holds_alternative<physical::Filter>(node->operation) ||
           std::holds_alternative<physical::Project>(node->operation) ||
           std::holds_alternative<physical::Limit>(node->operation))
      node = &node->children[0];
    if (std::holds_alternative<physical::SourceScan>(node->operation))
      input_indexes_ = &state.coordinator->filtered_row_indexes[&filter];
  }

  void RecordRow(bool is_kept) {
    if (input_indexes_ == nullptr) return;
    if (is_kept) input_indexes_->AppendRow(input_row_count_);
    ++input_row_count_;
  }

 private:
  RowNumberMap* input_indexes_ = nullptr;  // Null for a filter of any other input.
  uint64_t input_row_count_ = 0;
};

class FilterOperator final : public NodeOperator<physical::Filter> {
 public:
  FilterOperator(const physical::Filter& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup), input_(setup.TakeInput()) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    is_finished_ = input_->IsFinished();
    state_.AddWork(batch.GetRowCount());
    const Expression& condition = condition_.Get(batch.GetRowCount(), state_.context);
    size_t kept_row_count = 0;
    Value result;
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      const std::span<Value> row = batch.GetRow(index);
      CO_RETURN_IF_ERROR(EvaluateInto(condition, row, state_.context, result));
      tracker_.RecordRow(result.IsTrue());
      if (!result.IsTrue()) continue;
      if (kept_row_count != index) std::ranges::move(row, batch.GetRow(kept_row_count).begin());
      ++kept_row_count;
    }
    batch.Resize(kept_row_count);
    co_return {};
  }

 private:
  OperatorPtr input_;
  FoldingExpression condition_{operation_.condition};
  SourceRowTracker tracker_{node_, state_};
};

// Honors the hint exactly, so that a LIMIT or a cursor above prevents side effects.
class LazyFilterOperator final : public ReadingOperator<physical::Filter> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count_hint));
    while (input_.HasRow() && !batch.IsFull(row_count_hint)) {
      const std::span<Value> row = input_.TakeRow();
      CO_ASSIGN_OR_RETURN(const Value result,
                          co_await EvaluateAsync(*operation_.condition, row, state_.context));
      tracker_.RecordRow(result.IsTrue());
      if (result.IsTrue()) batch.MoveRow(row);
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  SourceRowTracker tracker_{node_, state_};
};

class ProjectOperator final : public ReadingOperator<physical::Project> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count_hint));
    if (row_count_ >= FoldingExpression::kMinRowCount && folded_expressions_.empty()) {
      for (const ExpressionPtr& expression : operation_.expressions)
        folded_expressions_.push_back(FoldConstants(expression, state_.context));
    }
    const auto& expressions =
        folded_expressions_.empty() ? operation_.expressions : folded_expressions_;
    const bool is_async = HasAsyncExpression(expressions);
    // The hint is honored exactly, so that a LIMIT above prevents errors and side effects.
    while (input_.HasRow() && !batch.IsFull(row_count_hint)) {
      const RowView row = input_.TakeRow();
      if (is_async) {
        const uint64_t row_index = row_count_ + batch.GetRowCount();
        const Status status =
            co_await EvaluateRowAsync(expressions, row, state_.context, batch.AddRow());
        if (status.IsOk()) continue;
        RecordFailedRow(node_, row_index, state_);
        co_return status;
      }
      CO_RETURN_IF_ERROR(EvaluateRow(expressions, row, state_.context, batch.AddRow()));
    }
    row_count_ += batch.GetRowCount();
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  size_t row_count_ = 0;
  std::vector<ExpressionPtr> folded_expressions_;
};

bool IsIdentity(const physical::Project& project, size_t input_column_count) {
  return std::ranges::equal(project.expressions, std::views::iota(size_t{0}, input_column_count),
                            [](const ExpressionPtr& entry, size_t position) {
                              return entry->kind == ExpressionKind::kColumn &&
                                     entry->index == position;
                            });
}

class FunctionScanOperator final : public ReadingOperator<physical::FunctionScan> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (input_.NeedsFetch()) CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count_hint));
    while (input_.HasRow() && !batch.IsFull(row_count_hint)) {
      if (generators_.empty()) CO_RETURN_IF_ERROR(StartGenerators());
      CO_ASSIGN_OR_RETURN(const bool has_row, GenerateRow(batch.CopyRow(input_.GetRow())));
      if (has_row) continue;
      batch.Resize(batch.GetRowCount() - 1);
      generators_.clear();
      input_.Advance();
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }

 private:
  Status StartGenerators() {
    ordinality_ = 0;
    for (const physical::FunctionScan::Call& call : operation_.calls) {
      const RowView arguments = GatherValues(input_.GetRow(), call.arguments, arguments_);
      ASSIGN_OR_RETURN(generators_.emplace_back(),
                       call.function.CreateGenerator(arguments, state_.context));
    }
    return {};
  }

  Result<bool> GenerateRow(std::span<Value> row) {
    bool has_row = false;
    size_t offset = GetInputColumnCount();
    for (size_t index = 0; index < generators_.size(); ++index) {
      const std::span<Value> columns = row.subspan(offset, operation_.calls[index].column_count);
      offset += columns.size();
      if (!generators_[index]) continue;
      ASSIGN_OR_RETURN(const bool is_generated, generators_[index]->GenerateRow(columns));
      if (!is_generated) generators_[index].reset();
      has_row |= is_generated;
    }
    if (offset < row.size()) row[offset] = Value::FromInteger(++ordinality_);
    return has_row;
  }

  std::vector<std::unique_ptr<RowGenerator>> generators_;  // Null once exhausted.
  int64_t ordinality_ = 0;
  Row arguments_;
};

class LimitOperator final : public NodeOperator<physical::Limit> {
 public:
  LimitOperator(const physical::Limit& operation, OperatorSetup& setup)
      : NodeOperator(operation, setup), input_(setup.TakeInput()) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (!limit_) {
      CO_ASSIGN_OR_RETURN(limit_, EvaluateLimit(operation_.limit, state_.context));
      if (limit_->count == 0) {
        batch.Reset(GetColumnCount());
        is_finished_ = true;
        co_return {};
      }
    }
    const uint64_t end = limit_->GetEnd();
    const uint64_t start = operation_.is_partial ? 0 : limit_->offset;
    if (next_index_ < start)
      row_count_hint = std::min<uint64_t>(kBatchRowCount, row_count_hint + start - next_index_);
    // Past the end only ties are read, and each of them may be the last.
    const uint64_t remaining_count =
        next_index_ < end ? std::min<uint64_t>(end - next_index_, kBatchRowCount) : 1;
    row_count_hint = std::min<uint64_t>(
        row_count_hint, remaining_count * (operation_.counts_peer_groups ? kPeerGroupRowCount : 1));
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    state_.AddWork(batch.GetRowCount());
    KeepRows(batch, start, end);
    is_finished_ |= input_->IsFinished() || (next_index_ >= end && operation_.tie_keys.empty());
    // Cancels the reads that are still running on data nodes.
    if (is_finished_) input_.reset();
    co_return {};
  }

 private:
  static constexpr uint64_t kPeerGroupRowCount = 16;  // A guess.

  void KeepRows(RowBatch& batch, uint64_t start, uint64_t end) {
    const Positions ties = operation_.tie_keys;
    size_t kept_row_count = 0;
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      const std::span<Value> row = batch.GetRow(index);
      if (last_row_.empty() || CompareKeys(row, ties, last_row_, ties) != 0) {
        if (next_index_ >= end) {
          is_finished_ = true;
          break;
        }
        if (next_index_++ < start) continue;
        if (!ties.empty() && (next_index_ == end || operation_.counts_peer_groups))
          last_row_.assign(row.begin(), row.end());
      }
      if (kept_row_count != index) std::ranges::move(row, batch.GetRow(kept_row_count).begin());
      ++kept_row_count;
    }
    batch.Resize(kept_row_count);
  }

  OperatorPtr input_;
  std::optional<EvaluatedLimit> limit_;
  uint64_t next_index_ = 0;
  Row last_row_;  // Unless it is empty, its peers are kept without being counted.
};

class AppendOperator final : public NodeOperator<physical::Append> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (!input_) input_ = CreateOperator(node_.children[child_index_], state_);
    CO_RETURN_IF_ERROR(co_await input_->Produce(batch, row_count_hint));
    if (input_->IsFinished()) {
      input_.reset();
      is_finished_ = ++child_index_ == node_.children.size();
    }
    co_return {};
  }

 private:
  size_t child_index_ = 0;
  OperatorPtr input_;
};

class RaiseErrorOperator final : public ReadingOperator<physical::RaiseError> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    CO_RETURN_IF_ERROR(co_await input_.Fetch(row_count_hint));
    is_finished_ = input_.IsAtEnd();
    if (!input_.HasRow()) co_return {};
    if (operation_.conflict_key) RecordContendedRow(input_.GetRow());
    std::vector<std::string> texts;
    texts.reserve(operation_.values.size());
    for (size_t index = 0; index < operation_.values.size(); ++index) {
      texts.push_back(FormatValue(operation_.types[index],
                                  input_.GetRow()[operation_.values[index]],
                                  state_.context.settings));
    }
    Error error = operation_.error;
    error.row_detail += fmt::format("{}{}", fmt::join(texts, ", "), operation_.detail_suffix);
    co_return error;
  }

 private:
  void RecordContendedRow(RowView row) {
    StatementTransaction& transaction = state_.coordinator->transaction;
    const std::optional<Position> shard_key = operation_.conflict_shard_key;
    transaction.RecordContendedRow(
        {.group = shard_key ? GetGroupOfKey(row[*shard_key], *state_.coordinator) : GroupId{0},
         .key = std::string(row[*operation_.conflict_key].AsString()),
         .excludes_key_share = true});
  }
};

class SplitBatchesOperator final : public ReadingOperator<physical::SplitBatches> {
 public:
  using ReadingOperator::ReadingOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    if (input_.NeedsFetch())
      CO_RETURN_IF_ERROR(co_await input_.Fetch(std::min(row_count_hint, kBatchRowCount)));
    HashSet<uint64_t> hashes;
    while (input_.HasRow()) {
      bool is_independent = !operation_.keys.empty();
      for (size_t index = 0; index < operation_.keys.size(); ++index) {
        const Positions key = operation_.keys[index];
        const RowView row = input_.GetRow();
        is_independent &= !hashes.contains(HashKeys(row, key) + index);
        if (!HasNullKey(row, key)) hashes.insert(HashKeys(row, key) + index);
      }
      if (!is_independent && !batch.IsEmpty()) break;
      batch.MoveRow(input_.TakeRow());
    }
    is_finished_ = input_.IsAtEnd();
    co_return {};
  }
};

class SourceScanOperator final : public NodeOperator<physical::SourceScan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    batch.Reset(GetColumnCount());
    RowSource& source = *state_.coordinator->row_source;
    CO_RETURN_IF_ERROR(co_await source.ReadRows(batch, row_count_hint));
    is_finished_ = source.IsAtEnd();
    co_return {};
  }
};

class VirtualTableScanOperator final : public NodeOperator<physical::VirtualTableScan> {
 public:
  using NodeOperator::NodeOperator;

  Task<Status> Produce(RowBatch& batch, size_t /*row_count_hint*/) override {
    CO_ASSIGN_OR_RETURN(
        std::vector<Row> rows,
        co_await state_.coordinator->virtual_tables.ReadVirtualTable(operation_.name));
    batch.Reset(GetColumnCount());
    for (Row& row : rows) batch.MoveRow(row);
    is_finished_ = true;
    co_return {};
  }
};

}  // namespace

void RecordFailedRow(const PhysicalNode& node, uint64_t row_index, ExecutionState& state) {
  CoordinatorState* const coordinator = state.coordinator;
  if (coordinator == nullptr || coordinator->row_source == nullptr || coordinator->failed_row_index)
    return;
  std::optional<uint64_t> source_index = row_index;
  const PhysicalNode* input = &node;
  while (source_index && !input->children.empty()) {
    input = &input->children[0];
    const auto filter = coordinator->filtered_row_indexes.find(input);
    if (filter != coordinator->filtered_row_indexes.end())
      source_index = filter->second.FindNumber(*source_index);
  }
  if (std::holds_alternative<physical::SourceScan>(input->operation))
    coordinator->failed_row_index = source_index;
}

OperatorPtr MakeOperator(const physical::Values& operation, OperatorSetup& setup) {
  return std::make_unique<ValuesOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::Filter& operation, OperatorSetup& setup) {
  if (operation.condition->Has(Expression::kCoordinatorOnly))
    return std::make_unique<LazyFilterOperator>(operation, setup);
  return std::make_unique<FilterOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::Project& operation, OperatorSetup& setup) {
  if (IsIdentity(operation, setup.GetInputColumnCount())) return setup.TakeInput();
  return std::make_unique<ProjectOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::FunctionScan& operation, OperatorSetup& setup) {
  return std::make_unique<FunctionScanOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::Limit& operation, OperatorSetup& setup) {
  return std::make_unique<LimitOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::Append& operation, OperatorSetup& setup) {
  return std::make_unique<AppendOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::RaiseError& operation, OperatorSetup& setup) {
  return std::make_unique<RaiseErrorOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::SplitBatches& operation, OperatorSetup& setup) {
  return std::make_unique<SplitBatchesOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::SourceScan& operation, OperatorSetup& setup) {
  return std::make_unique<SourceScanOperator>(operation, setup);
}

OperatorPtr MakeOperator(const physical::VirtualTableScan& operation, OperatorSetup& setup) {
  return std::make_unique<VirtualTableScanOperator>(operation, setup);
}

}  // namespace snapshard::sql
