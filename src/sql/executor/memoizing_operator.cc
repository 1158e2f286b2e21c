#include "sql/executor/memoizing_operator.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>
#include <variant>

#include "common/hash_map.h"
#include "common/query_memory.h"

namespace snapshard::sql {
namespace {

template <typename... Operations>
bool IsOneOf(const PhysicalNode& node) {
  return (std::holds_alternative<Operations>(node.operation) || ...);
}

bool IsReadOnlyOperation(const PhysicalNode& node) {
  if (const auto* remote = std::get_if<physical::Remote>(&node.operation))
    return !remote->call.acquires_locks;
  if (const auto* remote = std::get_if<physical::RemoteApply>(&node.operation))
    return !remote->call.acquires_locks;
  // A BufferScan is missing because its buffer can change between runs.
  return IsOneOf<physical::Values, physical::Scan, physical::Filter, physical::Project,
                 physical::FunctionScan, physical::Aggregate, physical::Window, physical::Sort,
                 physical::Distinct, physical::Limit, physical::Append, physical::Join,
                 physical::Apply, physical::AdaptiveJoin, physical::SubqueryResult,
                 physical::Cache>(node);
}

bool DependsOnlyOnParameters(const PhysicalNode& node) {
  bool is_repeatable = IsReadOnlyOperation(node);
  VisitFields<ExpressionPtr>(node.operation, [&](const ExpressionPtr& expression) {
    is_repeatable &=
        expression == nullptr ||
        !expression->Has(Expression::kVolatile | Expression::kAsync | Expression::kCoordinatorOnly);
  });
  VisitFields<BoundFunction>(node.operation, [&](const BoundFunction& function) {
    is_repeatable &= !function.definition->is_coordinator_only &&
                     function.definition->volatility != Volatility::kVolatile;
  });
  return is_repeatable && std::ranges::all_of(node.children, DependsOnlyOnParameters);
}

bool GroupsOrSortsRows(const PhysicalNode& node) {
  if (IsOneOf<physical::Cache>(node)) return false;  // Its child does not run again.
  return IsOneOf<physical::Aggregate, physical::Distinct, physical::Window, physical::Sort>(node) ||
         std::ranges::any_of(node.children, GroupsOrSortsRows);
}

class MemoizingOperator final : public Operator {
 public:
  MemoizingOperator(const PhysicalNode& node, std::vector<uint32_t> parameter_indexes,
                    bool needs_only_first_row, ExecutionState& state)
      : node_(node),
        parameter_indexes_(std::move(parameter_indexes)),
        needs_only_first_row_(needs_only_first_row),
        state_(state) {}

  Task<Status> Produce(RowBatch& batch, size_t row_count_hint) override {
    if (!std::exchange(is_started_, true)) StartRun();
    if (stored_rows_ != nullptr) {
      batch.Reset(node_.columns.size());
      while (next_row_index_ < stored_rows_->size() && !batch.IsFull(row_count_hint))
        batch.CopyRow((*stored_rows_)[next_row_index_++]);
      is_finished_ = next_row_index_ == stored_rows_->size();
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await subplan_->Produce(batch, row_count_hint));
    is_finished_ = subplan_->IsFinished() || (needs_only_first_row_ && !batch.IsEmpty());
    if (recording_) RecordRows(batch);
    if (is_finished_ && !subplan_->Restart()) subplan_.reset();
    co_return {};
  }

  bool Restart() override {
    if (!is_finished_) subplan_.reset();
    is_started_ = is_finished_ = false;
    return true;
  }

 private:
  static constexpr size_t kMaxTotalSizeBytes = size_t{4} << 20;
  static constexpr size_t kMaxKeySizeBytes = 4096;
  static constexpr size_t kMaxMissedKeyCount = 14'000;
  static constexpr size_t kEntryOverheadBytes = 96;
  static constexpr size_t kRowOverheadBytes = 48;

  struct Recording {
    std::string key;
    std::vector<Row> rows;
    size_t size_bytes = 0;
  };

  size_t GetMaxTotalSize() const {
    return std::min(state_.memory_budget_bytes, kMaxTotalSizeBytes);
  }

  // The encoding distinguishes equal values that an expression can tell apart, as 1.0 and 1.00.
  std::optional<std::string> TryEncodeParameters() const {
    std::string key;
    Encoder encoder(key);
    for (const uint32_t index : parameter_indexes_) {
      const Value& value = state_.parameters[index];
      if (key.size() + value.GetMemorySize() > kMaxKeySizeBytes) return std::nullopt;
      encoder.Write(value);
    }
    return key;
  }

  // Returns whether `key` has probably missed before. Keys that never repeat retain no result.
  bool RecordMiss(const std::string& key) {
    if (missed_key_hashes_.size() == kMaxMissedKeyCount) missed_key_hashes_.clear();
    const bool is_new = missed_key_hashes_.insert(std::hash<std::string>()(key)).second;
    missed_key_charge_.SetSize(missed_key_hashes_.size() * 2 * sizeof(uint32_t));
    return !is_new;
  }

  void StartRun() {
    stored_rows_ = nullptr;
    next_row_index_ = 0;
    recording_.reset();
    if (std::optional<std::string> key = TryEncodeParameters()) {
      if (const auto entry = results_.find(*key); entry != results_.end()) {
        stored_rows_ = &entry->second;
        return;
      }
      const size_t size_bytes = kEntryOverheadBytes + key->size();
      if (RecordMiss(*key))
        recording_ = Recording{.key = *std::move(key), .size_bytes = size_bytes};
    }
    if (!subplan_) subplan_ = CreateOperator(node_, state_);
  }

  void RecordRows(const RowBatch& batch) {
    for (size_t index = 0; index < batch.GetRowCount(); ++index) {
      const RowView row = batch.GetRow(index);
      recording_->size_bytes += kRowOverheadBytes + GetMemorySize(row);
      if (recording_->size_bytes > GetMaxTotalSize() / 4) return recording_.reset();
      recording_->rows.emplace_back(row.begin(), row.end());
    }
    if (!is_finished_) return;
    if (memory_charge_.GetSize() + recording_->size_bytes > GetMaxTotalSize()) {
      results_.clear();
      memory_charge_.SetSize(0);
    }
    memory_charge_.AddSize(static_cast<int64_t>(recording_->size_bytes));
    results_.emplace(std::move(recording_->key), std::move(recording_->rows));
    recording_.reset();
  }

  const PhysicalNode& node_;
  std::vector<uint32_t> parameter_indexes_;
  bool needs_only_first_row_;
  ExecutionState& state_;
  std::unordered_map<std::string, std::vector<Row>> results_;  // By encoded parameters.
  MemoryCharge memory_charge_;
  HashSet<uint32_t> missed_key_hashes_;
  MemoryCharge missed_key_charge_;
  OperatorPtr subplan_;

  // Of the current run.
  bool is_started_ = false;
  const std::vector<Row>* stored_rows_ = nullptr;
  size_t next_row_index_ = 0;
  std::optional<Recording> recording_;
};

}  // namespace

OperatorPtr TryCreateMemoizingOperator(const PhysicalNode& node,
                                       std::vector<uint32_t> parameter_indexes,
                                       bool needs_only_first_row, ExecutionState& state) {
  if (!GroupsOrSortsRows(node) || !DependsOnlyOnParameters(node)) return nullptr;
  return std::make_unique<MemoizingOperator>(node, std::move(parameter_indexes),
                                             needs_only_first_row, state);
}

}  // namespace snapshard::sql
