#include "sql/executor/increment_plan.h"

#include "sql/catalog/format.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/functions/user_type_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/type_modifier.h"

namespace snapshard::sql {
namespace {

constexpr uint32_t kMaxNodeCount = 256;  // Of one expression.
constexpr int kUnconstrainedScale = 18;

ColumnMask GetColumnBit(ColumnPosition position) { return ColumnMask{1} << position % 64; }

// Returns "+" or "-" if `node` is that operator on integers or numerics, and otherwise "".
std::string_view GetAdditiveOperator(const Expression& node) {
  if (node.kind != ExpressionKind::kCall || !IsReservableType(node.type) ||
      !std::ranges::all_of(node.arguments, IsReservableType, &Expression::type))
    return {};
  const std::string_view name = node.function.definition->name;
  return name == "+" || name == "-" ? name : std::string_view();
}

// Skips the casts that neither round nor fail.
const Expression* SkipWidening(const Expression* node) {
  if (node->kind != ExpressionKind::kCast || node->type.modifier != Type::kNoModifier) return node;
  const Type source = node->arguments[0]->type;
  const bool is_widening =
      IsReservableType(source) && IsReservableType(node->type) &&
      (node->type.Is(TypeId::kNumeric) ||
       (!source.Is(TypeId::kNumeric) && source.GetSize() <= node->type.GetSize()));
  return is_widening ? SkipWidening(node->arguments[0].get()) : node;
}

// Classifies expressions by how they depend on the reservable columns of a table.
class CounterAnalysis {
 public:
  explicit CounterAnalysis(const TableDefinition& table) : table_(table) {}

  bool IsCounter(ColumnPosition position) const {
    return position < table_.columns.size() && table_.columns[position].is_reservable;
  }
  bool UsesCounter(const ExpressionPtr& expression) const {
    return UsesAnyColumn(expression, [&](ColumnPosition position) { return IsCounter(position); });
  }

  // Whether the counters for which `condition` is TRUE, and those for which it is not FALSE, are
  // convex sets.
  bool IsConvex(const ExpressionPtr& condition) const {
    using enum ExpressionKind;
    if (!UsesCounter(condition)) return true;
    const std::vector<ExpressionPtr>& arguments = condition->arguments;
    const auto is_convex = std::bind_front(&CounterAnalysis::IsConvex, this);
    const auto uses_counter = std::bind_front(&CounterAnalysis::UsesCounter, this);
    switch (condition->kind) {
      case kComparison:
        return condition->comparison != Comparison::kNotEqual && AreLinear(arguments);
      case kIsNull:
      case kIsNotNull:
        return AreLinear(arguments);
      case kOr:
        return std::ranges::count_if(arguments, uses_counter) == 1 &&
               std::ranges::all_of(arguments, is_convex);
      case kCase:
        for (size_t index = 0; index + 1 < arguments.size(); index += 2) {
          if (UsesCounter(arguments[index])) return false;
        }
        [[fallthrough]];
      case kAnd:
        return std::ranges::all_of(arguments, is_convex);
      default:
        return false;
    }
  }

  // `check` is one of TableDefinition::domain_checks.
  bool IsDomainConvex(const ExpressionPtr& check) const {
    if (check->kind == ExpressionKind::kColumn || !UsesCounter(check)) return true;
    return check->kind == ExpressionKind::kCall &&
           check->function.definition->name == kCheckDomainFunctionName &&
           IsDomainConvex(check->arguments[0]) && IsConvex(check->arguments[1]);
  }

 private:
  bool AreLinear(const std::vector<ExpressionPtr>& operands) const {
    return std::ranges::all_of(operands, [&](const ExpressionPtr& operand) {
      const Expression& node = *SkipWidening(operand.get());
      return !UsesCounter(operand) || node.kind == ExpressionKind::kColumn ||
             (!GetAdditiveOperator(node).empty() && AreLinear(node.arguments));
    });
  }

  const TableDefinition& table_;
};

// Whether the row's key determines the value of the column.
bool IsRowKeyColumn(const StoredTable& table, ColumnPosition position) {
  const IndexDefinition* index = table.GetClusteredIndex();
  const std::vector<ColumnDefinition>& columns = table.GetDefinition().columns;
  return index != nullptr && position < columns.size() &&
         AreEqualValuesIdentical(columns[position].type) &&
         std::ranges::any_of(
             index->keys, [&](const auto& key) { return key.GetColumn() == position; });
}

// Sets the amount if `assignment` is `column + amount`, `amount + column` or `column - amount`.
bool FindAmount(IncrementPlan::Assignment& assignment, const StoredTable& table) {
  const Type column_type = table.GetDefinition().columns[assignment.position].type;
  const Expression* sum = assignment.value.get();
  // It rounds nothing, because an amount must be a multiple of the column's unit.
  if (sum->kind == ExpressionKind::kCast && sum->type == column_type) sum = sum->arguments[0].get();
  sum = SkipWidening(sum);
  const std::string_view name = GetAdditiveOperator(*sum);
  if (name.empty() || sum->arguments.size() != 2) return false;
  assignment.is_subtraction = name == "-";
  for (size_t index = 0; index < (assignment.is_subtraction ? 1 : 2); ++index) {
    const Expression& operand = *SkipWidening(sum->arguments[index].get());
    if (operand.kind == ExpressionKind::kColumn && operand.index == assignment.position)
      assignment.amount = sum->arguments[1 - index];
  }
  return assignment.amount != nullptr &&
         !UsesAnyColumn(assignment.amount,
                        [&](ColumnPosition position) { return !IsRowKeyColumn(table, position); });
}

// Follows a fragment for one existing row, and adds its search, its conditions and its update to a
// plan. In the resulting expressions, the row key has the position after the table's last column.
class UpdateTracer {
 public:
  using Columns = std::vector<ExpressionPtr>;

  // `plan.write` is set.
  explicit UpdateTracer(IncrementPlan& plan)
      : plan_(plan), table_(plan.write.table.GetDefinition()) {}

  // Returns the columns of `node`, or nothing if it can do anything else with that row.
  std::optional<Columns> TraceNode(const PhysicalNode& node) {
    Columns input;
    if (!node.children.empty()) {
      std::optional<Columns> columns = TraceNode(node.children[0]);
      if (!columns) return std::nullopt;
      input = *std::move(columns);
    }
    const bool is_traced =
        std::visit([&](const auto& operation) { return TraceOperation(operation, node, input); },
                   node.operation);
    if (!is_traced || input.size() < node.columns.size()) return std::nullopt;
    input.resize(node.columns.size());
    return input;
  }

 private:
  // Each of these replaces `row`, the columns of the first child, by those of the node.

  bool TraceOperation(const auto& /*operation*/, const PhysicalNode&, Columns&) { return false; }

  bool TraceOperation(const physical::Scan& scan, const PhysicalNode&, Columns& row) {
    if (std::exchange(has_search_, true) || !scan.is_point || !scan.yields_key ||
        (scan.array_index && (scan.fetches_rows || !scan.further_arrays.empty())))
      return false;
    plan_.lookup = scan;
    if (!AppendColumns(scan.columns, row)) return false;
    row.push_back(MakeRowKey());
    return true;
  }

  bool TraceOperation(const physical::FindConflict& search, const PhysicalNode&, Columns& row) {
    const IndexDefinition* index = table_.FindIndex(search.index_id);
    if (std::exchange(has_search_, true) || search.table.GetDefinition().id != table_.id ||
        search.existing_row_mode != LockMode::kNoKeyUpdate || index == nullptr ||
        index->is_global || !index->domain_checks.empty() || !plan_.conditions.empty())
      return false;
    plan_.conflict_search = {search.index_id};
    for (const ColumnSource& value : search.values)
      plan_.conflict_search->proposed_values.emplace_back(value.table_column, row.at(value.source));
    // No increment may use the second, the row's distribution value.
    row.insert(row.end(), {MakeRowKey(), MakeColumn(table_.columns.size() + 1, TypeId::kBytea)});
    return true;
  }

  bool TraceOperation(const physical::LockKey& lock, const PhysicalNode&, Columns& row) {
    return lock.is_conflict_target && lock.action == physical::LockAction::kLock &&
           lock.mode == LockMode::kNoKeyUpdate && !lock.yields_missing_rows &&
           IsRowKey(*row.at(lock.key)) && AppendColumns(lock.columns, row);
  }

  bool TraceOperation(const physical::Values& values, const PhysicalNode&, Columns& row) {
    return values.rows.size() == 1 && ReplaceColumns(values.rows[0], row);
  }

  bool TraceOperation(const physical::Project& projection, const PhysicalNode&, Columns& row) {
    return ReplaceColumns(projection.expressions, row);
  }

  bool TraceOperation(const physical::Filter& filter, const PhysicalNode&, Columns& row) {
    const ExpressionPtr condition = Substitute(filter.condition, row);
    if (condition == nullptr) return false;
    std::ranges::copy(SplitConjuncts(condition), std::back_inserter(plan_.conditions));
    return true;
  }

  bool TraceOperation(const physical::Apply& apply, const PhysicalNode& node, Columns& row) {
    const ExpressionPtr guard = apply.guard ? Substitute(*apply.guard, row) : nullptr;
    if (guard == nullptr || !plan_.conflict_search) return false;
    // The insertion of the proposed row.
    if (guard->kind == ExpressionKind::kNot) return IsConflictTest(*guard->arguments[0]);
    if (!IsConflictTest(*guard)) return false;
    for (const ParameterBinding& binding : apply.bindings)
      parameters_[binding.parameter] = row.at(binding.source);
    const std::optional<Columns> right = TraceNode(node.children[1]);
    if (right) row.insert(row.end(), right->begin(), right->end());
    return right.has_value();
  }

  bool TraceOperation(const physical::WriteRow& write, const PhysicalNode&, Columns& row) {
    // The search can be that of another table, whose row only supplies the key or the values.
    if (write.kind != physical::WriteKind::kUpdate || !plan_.assignments.empty() ||
        !IsRowKey(*row.at(*write.key)))
      return false;
    for (const ColumnSource& value : write.values)
      plan_.assignments.push_back({value.table_column, row.at(value.source)});
    return true;
  }

  ExpressionPtr MakeRowKey() const { return MakeColumn(table_.columns.size(), TypeId::kBytea); }
  bool IsRowKey(const Expression& node) const {
    return node.kind == ExpressionKind::kColumn && node.index == table_.columns.size();
  }
  // Such a condition holds for an existing row.
  bool IsConflictTest(const Expression& node) const {
    return node.kind == ExpressionKind::kIsNotNull && IsRowKey(*node.arguments[0]);
  }

  bool AppendColumns(const ColumnReader& reader, Columns& row) const {
    for (const StoredColumn& column : reader.GetColumns()) {
      if (column.position >= table_.columns.size()) return false;
      row.push_back(MakeColumn(column.position, table_.columns[column.position].type));
    }
    return true;
  }

  bool ReplaceColumns(const Columns& expressions, Columns& row) const {
    const Columns input = std::exchange(row, {});
    for (const ExpressionPtr& expression : expressions) {
      if (row.emplace_back(Substitute(expression, input)) == nullptr) return false;
    }
    return true;
  }

  // Returns null if `expression` or the result is too large.
  ExpressionPtr Substitute(const ExpressionPtr& expression, const Columns& row) const {
    if (expression->node_count > kMaxNodeCount) return nullptr;
    ExpressionPtr result =
        RewriteExpression(expression, [&](const ExpressionPtr& part) -> ExpressionPtr {
          if (part->kind == ExpressionKind::kColumn) return row.at(part->index);
          if (part->kind == ExpressionKind::kParameter && parameters_.contains(part->index))
            return parameters_.at(part->index);
          return nullptr;
        });
    if (result->node_count > kMaxNodeCount) return nullptr;
    while (result->kind == ExpressionKind::kCase && IsConflictTest(*result->arguments[0]))
      result = result->arguments[1];
    return result;
  }

  IncrementPlan& plan_;
  const TableDefinition& table_;
  std::map<uint32_t, ExpressionPtr> parameters_;  // Those that an Apply binds.
  bool has_search_ = false;
};

// Returns the first update in the tree of `node`, or null.
const physical::WriteRow* FindUpdate(const PhysicalNode& node) {
  const auto* write = std::get_if<physical::WriteRow>(&node.operation);
  if (write != nullptr && write->kind == physical::WriteKind::kUpdate) return write;
  for (const PhysicalNode& child : node.children) {
    if (const physical::WriteRow* update = FindUpdate(child)) return update;
  }
  return nullptr;
}

// Returns false unless the conditions and the assignments of `plan` commute with themselves.
bool ComputeFootprint(const TableDefinition& table, IncrementPlan& plan) {
  const CounterAnalysis analysis(table);
  RowIncrement::Footprint& footprint = plan.footprint;
  bool reads_row_key = false;
  const auto add_reads = [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn || analysis.IsCounter(node.index)) return;
    reads_row_key |= node.index >= table.columns.size();
    footprint.read_columns |= GetColumnBit(node.index);
  };
  for (const ExpressionPtr& condition : plan.conditions) {
    if (!analysis.IsConvex(condition)) return false;
    footprint.has_counter_condition |= analysis.UsesCounter(condition);
    VisitExpression(*condition, add_reads);
  }
  for (IncrementPlan::Assignment& assignment : plan.assignments) {
    if (analysis.IsCounter(assignment.position)) {
      if (!FindAmount(assignment, plan.write.table)) return false;
      continue;
    }
    if (analysis.UsesCounter(assignment.value)) return false;
    footprint.assigned_columns |= GetColumnBit(assignment.position);
    VisitExpression(*assignment.value, add_reads);
  }
  std::string layout;
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    if (analysis.IsCounter(position))
      layout += Encode(std::tie(position, table.columns[position].type));
  }
  footprint.layout_hash = std::hash<std::string>()(layout);
  return !reads_row_key && (footprint.read_columns & footprint.assigned_columns) == 0 &&
         std::ranges::any_of(plan.assignments, [](const auto& entry) { return !!entry.amount; });
}

}  // namespace

bool IncrementPlan::AcceptsTable(const TableDefinition& table) const {
  const CounterAnalysis analysis(table);
  for (const Assignment& assignment : assignments) {
    const ColumnPosition position = assignment.position;
    const auto is_indexed = [&](const auto& index) { return IsIndexedColumn(index, position); };
    const auto is_checked = [&](const auto& check) {
      return UsesColumn(check.condition, position);
    };
    if (position == table.distribution_column || UsesColumn(table.partition_condition, position) ||
        std::ranges::any_of(table.indexes, is_indexed) ||
        analysis.IsCounter(position) != (assignment.amount != nullptr) ||
        (assignment.amount == nullptr && std::ranges::any_of(table.checks, is_checked)))
      return false;
  }
  return std::ranges::all_of(table.checks, std::bind_front(&CounterAnalysis::IsConvex, analysis),
                             &CheckDefinition::condition) &&
         std::ranges::all_of(table.domain_checks,
                             std::bind_front(&CounterAnalysis::IsDomainConvex, analysis));
}

std::shared_ptr<const IncrementPlan> PlanIncrement(const FragmentPlan& fragment) {
  if (fragment.result != FragmentResult::kNoRows) return nullptr;
  const physical::WriteRow* write = FindUpdate(fragment.root);
  if (write == nullptr || !write->moving_positions.empty()) return nullptr;
  const TableDefinition& table = write->table.GetDefinition();
  if (table.IsReplicated() || std::ranges::none_of(table.columns, &ColumnDefinition::is_reservable))
    return nullptr;
  auto plan = std::make_shared<IncrementPlan>();
  plan->write = *write;
  // Above the update, only ON CONFLICT has further nodes.
  if (!UpdateTracer(*plan).TraceNode(fragment.root) ||
      (!plan->conflict_search &&
       write != std::get_if<physical::WriteRow>(&fragment.root.operation)))
    return nullptr;
  return ComputeFootprint(table, *plan) && plan->AcceptsTable(table) ? plan : nullptr;
}

int GetCounterScale(Type type) {
  if (!type.Is(TypeId::kNumeric)) return 0;
  return type.modifier == Type::kNoModifier ? kUnconstrainedScale : GetNumericScale(type.modifier);
}

}  // namespace snapshard::sql
