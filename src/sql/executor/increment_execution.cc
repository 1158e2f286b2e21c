#include "sql/executor/increment_execution.h"

#include "sql/catalog/publications.h"
#include "sql/executor/published_change.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

// A primary keeps an increment until its outcome, without a charge to the query memory.
constexpr size_t kMaxParameterSize = size_t{4} << 10;
constexpr size_t kMaxAssignedSize = size_t{4} << 10;
constexpr int kMaxAmountDigitCount = 30;
constexpr size_t kMaxListedKeyCount = 64;

// Returns nothing unless `amount` is a multiple of 10^-scale with few enough digits.
std::optional<CounterAmount> ConvertAmount(const Value& amount, int scale) {
  if (amount.IsNull() || scale < 0 || scale > kMaxAmountDigitCount) return std::nullopt;
  if (amount.GetKind() == ValueKind::kInteger && scale == 0) return amount.AsInteger();
  const Numeric number =
      amount.GetKind() == ValueKind::kInteger ? Numeric(amount.AsInteger()) : amount.AsNumeric();
  if (!number.IsSmall()) return std::nullopt;
  const Numeric trimmed = number.TrimScale();
  const int shift = scale - trimmed.GetScale();
  if (shift < 0 ||
      trimmed.GetAbsolute().GetSmallCoefficient() >= GetPowerOfTen(kMaxAmountDigitCount - shift))
    return std::nullopt;
  return trimmed.GetSmallCoefficient() * GetPowerOfTen(shift);
}

// Returns false at an overflow.
bool AddOffset(Value& value, CounterAmount offset, int scale) {
  if (value.IsNull()) return true;
  if (value.GetKind() == ValueKind::kInteger) {
    int64_t sum = 0;
    const bool has_overflow = __builtin_add_overflow(value.AsInteger(), offset, &sum);
    value = Value::FromInteger(sum);
    return !has_overflow;
  }
  Result<Numeric> sum = value.AsNumeric().Add(Numeric(offset, scale));
  if (!sum.IsOk()) return false;
  value = Value::FromNumeric(*std::move(sum));
  return true;
}

// Where the look-up of a plan has found its row.
struct RowLocation {
  const StoredTable* table = nullptr;  // The partition, if there is one.
  std::string row_key;
  const IndexDefinition* index = nullptr;  // If it is set, its entry `entry_key` named the row.
  std::string entry_key;
};

class PlannedIncrement final : public RowIncrement {
 public:
  PlannedIncrement(std::shared_ptr<const IncrementPlan> plan, RowLocation location,
                   std::vector<Term> terms, const ExecutionState& state)
      : plan_(std::move(plan)),
        location_(std::move(location)),
        parameters_(state.parameters),
        context_{.parameters = parameters_, .settings = state.context.settings} {
    footprint_ = plan_->footprint;
    footprint_.terms = std::move(terms);
  }

  const std::string& GetRowKey() const { return location_.row_key; }

  bool MatchesWithin(std::string_view row, std::span<const CounterRange> ranges) const override {
    return TestCorners(row, ranges, [&](RowView corner) { return IsMatch(corner); });
  }

  bool SucceedsWithin(std::string_view row, std::span<const CounterRange> ranges) const override {
    Row new_row;
    return TestCorners(row, ranges, [&](RowView corner) {
      return IsMatch(corner) && ComputeNewRow(corner, new_row).IsOk() && IsValid(new_row);
    });
  }

  Result<IncrementedRow> Apply(std::string_view row) const override {
    const StoredTable& table = *location_.table;
    Row old_row;
    Row new_row;
    RETURN_IF_ERROR(table.DecodeRow(row, old_row));
    RETURN_IF_ERROR(ComputeNewRow(old_row, new_row));
    IncrementedRow result{.bucket = table.ComputeBucket(new_row)};
    AppendRow(new_row, result.value);
    const uint8_t actions = table.GetDefinition().published_actions;
    if (actions == 0) return result;
    PublishedChangeBuilder builder(plan_->write.earlier_key_positions);
    ASSIGN_OR_RETURN(
        result.change,
        builder.DescribeChange(table, kPublishUpdate, {.value = row},
                               (actions & kHasLateWrites) != 0 ? plan_->write.catalog_index : 0,
                               std::bind_front(&IncrementPlan::AssignsColumn, plan_.get())));
    result.old_row = std::exchange(result.change.old_row, {});
    return result;
  }

 private:
  bool TestCorners(std::string_view bytes, std::span<const CounterRange> ranges,
                   absl::FunctionRef<bool(RowView)> test) const {
    Row row;
    return location_.table->DecodeRow(bytes, row).IsOk() && HasEntry(row) &&
           TestCorners(row, ranges, test);
  }

  bool TestCorners(Row& row, std::span<const CounterRange> ranges,
                   absl::FunctionRef<bool(RowView)> test) const {
    if (ranges.empty()) return test(row);
    const CounterRange& range = ranges.front();
    const int scale = GetCounterScale(location_.table->GetDefinition().columns[range.column].type);
    const Value original = row[range.column];
    for (const CounterAmount offset : {range.min_offset, range.max_offset}) {
      if (!AddOffset(row[range.column], offset, scale) ||
          !TestCorners(row, ranges.subspan(1), test))
        return false;
      row[range.column] = original;
    }
    return true;
  }

  // The entry was read without a lock, so the row may have lost it.
  bool HasEntry(RowView row) const {
    if (location_.index == nullptr) return true;
    const auto entry =
        location_.table->ComputeEntry(*location_.index, row, location_.row_key, context_);
    return entry.IsOk() && entry->has_value() && (*entry)->key == location_.entry_key;
  }

  bool IsMatch(RowView row) const {
    return std::ranges::all_of(plan_->conditions, [&](const ExpressionPtr& condition) {
      const Result<bool> is_true = EvaluatePredicate(*condition, row, context_);
      return is_true.IsOk() && *is_true;
    });
  }

  Status ComputeNewRow(RowView old_row, Row& new_row) const {
    const std::vector<ColumnDefinition>& columns = location_.table->GetDefinition().columns;
    new_row.assign(old_row.begin(), old_row.end());
    for (const IncrementPlan::Assignment& assignment : plan_->assignments)
      RETURN_IF_ERROR(
          EvaluateInto(*assignment.value, old_row, context_, new_row[assignment.position]));
    for (size_t position = 0; position < columns.size(); ++position) {
      if (columns[position].is_dropped) new_row[position] = {};
    }
    return {};
  }

  bool IsValid(RowView new_row) const {
    size_t assigned_size = 0;
    for (const IncrementPlan::Assignment& assignment : plan_->assignments)
      assigned_size += new_row[assignment.position].GetMemorySize();
    const auto is_assigned = std::bind_front(&IncrementPlan::AssignsColumn, plan_.get());
    return assigned_size <= kMaxAssignedSize &&
           location_.table->CheckRow(new_row, context_, is_assigned).IsOk();
  }

  const std::shared_ptr<const IncrementPlan> plan_;
  const RowLocation location_;
  const Row parameters_;
  const EvaluationContext context_;
};

// The failures of these four are left to the fragment's operators, which may not reach them.

std::optional<std::vector<RowIncrement::Term>> EvaluateTerms(const IncrementPlan& plan, RowView row,
                                                             const EvaluationContext& context) {
  std::vector<RowIncrement::Term> terms;
  for (const IncrementPlan::Assignment& assignment : plan.assignments) {
    if (assignment.amount == nullptr) continue;
    const Type type = plan.write.table.GetDefinition().columns[assignment.position].type;
    const Result<Value> value = Evaluate(*assignment.amount, row, context);
    const auto amount = value.IsOk() ? ConvertAmount(*value, GetCounterScale(type)) : std::nullopt;
    if (!amount) return std::nullopt;
    terms.push_back({assignment.position, assignment.is_subtraction ? -*amount : *amount});
  }
  return terms;
}

// `element` replaces the array of `lookup`, if it has one.
std::optional<std::string> EvaluateLookupKey(const physical::Scan& lookup, const Value& element,
                                             const EvaluationContext& context) {
  if (lookup.row_key) {
    const Result<Value> key = Evaluate(**lookup.row_key, {}, context);
    if (!key.IsOk() || key->GetKind() != ValueKind::kString) return std::nullopt;
    return std::string(key->AsString());
  }
  const std::vector<StorageId> storage_ids = lookup.partitions
                                                 ? lookup.partitions->SelectStorage(context)
                                                 : std::vector{lookup.storage_id};
  if (storage_ids.size() != 1) return std::nullopt;
  std::string key;
  StartKey(storage_ids[0], key);
  for (size_t index = 0; index < lookup.prefix.size(); ++index) {
    const Result<Value> value =
        index == lookup.array_index ? element : Evaluate(*lookup.prefix[index], {}, context);
    if (!value.IsOk() || value->IsNull()) return std::nullopt;
    AppendKey(*value, lookup.key_orders[index], key);
  }
  return key;
}

// Returns the keys of the list, in the order of their locks, without those of other groups.
std::optional<std::set<std::string>> EvaluateListedKeys(const IncrementPlan& plan,
                                                        const IncrementAccess& access,
                                                        const EvaluationContext& context) {
  const size_t array_index = *plan.lookup.array_index;
  const Result<Value> array = Evaluate(*plan.lookup.prefix[array_index], {}, context);
  if (!array.IsOk() || array->IsNull() || array->AsArray().elements.size() > kMaxListedKeyCount)
    return std::nullopt;
  const StoredTable& table = plan.write.table;
  const IndexDefinition* index = table.GetClusteredIndex();
  const bool lists_distribution_values =
      index != nullptr && array_index < index->keys.size() &&
      index->keys[array_index].GetColumn() == table.GetDefinition().distribution_column;
  std::set<std::string> keys;
  for (const Value& element : array->AsArray().elements) {
    if (element.IsNull() || (lists_distribution_values && !access.HasBucket(GetBucket(element))))
      continue;
    std::optional<std::string> key = EvaluateLookupKey(plan.lookup, element, context);
    if (!key) return std::nullopt;
    keys.insert(*std::move(key));
  }
  return keys;
}

// Returns the key that the proposed row has in the searched index, if that row is valid.
std::optional<std::string> EvaluateConflictKey(const IncrementPlan& plan,
                                               const EvaluationContext& context) {
  const StoredTable& table = plan.write.table;
  Row row(table.GetDefinition().columns.size());
  for (const auto& [position, value] : plan.conflict_search->proposed_values) {
    if (!EvaluateInto(*value, {}, context, row[position]).IsOk()) return std::nullopt;
  }
  const Result<const StoredTable*> partition = table.GetPartitionOfRow(row, context);
  if (!partition.IsOk() ||
      !(*partition)->CheckRow(row, context, [](ColumnPosition) { return true; }).IsOk())
    return std::nullopt;
  const IndexDefinition& index =
      *(*partition)->GetDefinition().FindIndex(plan.conflict_search->index_id);
  auto entry = table.ComputeEntry(index, row, "", context);
  if (!entry.IsOk() || !*entry || !(*entry)->is_unique) return std::nullopt;
  return std::move((*entry)->key);
}

const IndexDefinition* FindIndexOfKey(const TableDefinition& table, std::string_view key) {
  std::string prefix;
  for (const IndexDefinition& index : table.indexes) {
    StartKey(index.storage_id, prefix);
    if (key.starts_with(prefix)) return &index;
  }
  return nullptr;
}

// An update of such a table fails.
bool LacksReplicaIdentity(const TableDefinition& table) {
  return (table.published_actions & kPublishUpdate) != 0 && !HasReplicaIdentity(table);
}

bool HasAmountWithColumns(const IncrementPlan& plan) {
  return std::ranges::any_of(plan.assignments, [](const IncrementPlan::Assignment& assignment) {
    return assignment.amount != nullptr && assignment.amount->Has(Expression::kUsesColumns);
  });
}

// `key` is that of the row, or of its entry in the index that the plan searches.
Task<Result<bool>> TryIncrementRow(std::shared_ptr<const IncrementPlan> plan, std::string key,
                                   IncrementAccess& access, ExecutionState& state) {
  const TableDefinition& root_table = plan->write.table.GetDefinition();
  const bool is_entry = plan->conflict_search
                            ? !root_table.FindIndex(plan->conflict_search->index_id)->is_clustered
                            : plan->lookup.fetches_rows;
  RowLocation location{.row_key = std::move(key)};
  if (is_entry) {
    location.entry_key = location.row_key;
    CO_ASSIGN_OR_RETURN(auto entry, co_await access.PeekRow(location.entry_key));
    if (!entry) co_return false;
    Value row_key;
    CO_RETURN_IF_ERROR(ReadRow(*entry, {&row_key, 1}));
    location.row_key = row_key.AsString();
  }
  CO_ASSIGN_OR_RETURN(location.table, plan->write.table.GetPartitionOfKey(location.row_key));
  const TableDefinition& table = location.table->GetDefinition();
  if (is_entry) location.index = FindIndexOfKey(table, location.entry_key);
  if ((is_entry && location.index == nullptr) || LacksReplicaIdentity(table) ||
      (location.table != &plan->write.table && !plan->AcceptsTable(table)))
    co_return false;

  Row row;  // Any version has the columns that the amounts use.
  if (HasAmountWithColumns(*plan)) {
    CO_ASSIGN_OR_RETURN(const auto bytes, co_await access.PeekRow(location.row_key));
    if (!bytes) co_return false;
    CO_RETURN_IF_ERROR(location.table->DecodeRow(*bytes, row));
  }
  auto terms = EvaluateTerms(*plan, row, state.context);
  if (!terms) co_return false;
  const bool is_counted = plan->write.is_counted;
  const StorageId storage_id = table.storage_id;
  const auto increment = std::make_shared<const PlannedIncrement>(
      std::move(plan), std::move(location), *std::move(terms), state);
  CO_ASSIGN_OR_RETURN(const bool is_updated,
                      co_await access.TryIncrement(increment->GetRowKey(), increment));
  if (is_updated && is_counted) ++state.affected_row_count;
  if (is_updated) state.access_counter.Add(storage_id, StorageAccessCounts::kUpdatedRows, 1);
  co_return is_updated;
}

// It stops at the first row that needs the exclusive lock, so the rows are locked in key order.
Task<Result<bool>> TryIncrementListedRows(std::shared_ptr<const IncrementPlan> plan,
                                          IncrementAccess& access, ExecutionState& state) {
  const auto keys = EvaluateListedKeys(*plan, access, state.context);
  if (!keys) co_return false;
  for (const std::string& key : *keys) {
    CO_ASSIGN_OR_RETURN(const auto row, co_await access.PeekRow(key));
    if (!row) continue;
    CO_ASSIGN_OR_RETURN(const bool is_updated, co_await TryIncrementRow(plan, key, access, state));
    if (!is_updated) break;
    state.incremented_keys.push_back(key);
  }
  co_return state.incremented_keys.size() == keys->size();
}

}  // namespace

Task<Result<bool>> TryIncrement(std::shared_ptr<const IncrementPlan> plan, IncrementAccess& access,
                                ExecutionState& state) {
  state.incremented_keys.clear();
  size_t parameter_size = 0;
  for (const Value& parameter : state.parameters) parameter_size += parameter.GetMemorySize();
  if (parameter_size > kMaxParameterSize) co_return false;
  if (plan->lookup.array_index)
    co_return co_await TryIncrementListedRows(std::move(plan), access, state);
  auto key = plan->conflict_search ? EvaluateConflictKey(*plan, state.context)
                                   : EvaluateLookupKey(plan->lookup, {}, state.context);
  if (!key) co_return false;
  co_return co_await TryIncrementRow(std::move(plan), *std::move(key), access, state);
}

}  // namespace snapshard::sql
