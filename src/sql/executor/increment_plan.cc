#include "sql/executor/increment_plan.h"

#include "sql/catalog/format.h"
#include "sql/catalog/reservable_columns.h"
#include "sql/functions/user_type_functions.h"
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

// Sets the amount if `assignment` is `column + amount`, `amount + column` or `column - amount`.
bool FindAmount(IncrementPlan::Assignment& assignment, Type column_type) {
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
  return assignment.amount != nullptr && !assignment.amount->Has(Expression::kUsesColumns);
}

// Adds the look-up and the conditions of `node` to `plan`, and returns its columns. The row key has
// the position after the table's last column. Returns nothing for any other tree.
std::optional<std::vector<ExpressionPtr>> TraceColumns(const PhysicalNode& node,
                                                       const TableDefinition& table,
                                                       IncrementPlan& plan) {
  std::vector<ExpressionPtr> columns;
  if (const auto* scan = std::get_if<physical::Scan>(&node.operation)) {
    if (!scan->is_point || scan->array_index || !scan->yields_key) return std::nullopt;
    plan.lookup = *scan;
    for (const StoredColumn& column : scan->columns.GetColumns()) {
      if (column.position >= table.columns.size()) return std::nullopt;
      columns.push_back(MakeColumn(column.position, table.columns[column.position].type));
    }
    columns.push_back(MakeColumn(table.columns.size(), TypeId::kBytea));
    return columns;
  }
  const auto* filter = std::get_if<physical::Filter>(&node.operation);
  const auto* projection = std::get_if<physical::Project>(&node.operation);
  if (filter == nullptr && projection == nullptr) return std::nullopt;
  auto input = TraceColumns(node.children[0], table, plan);
  if (!input) return std::nullopt;
  for (const ExpressionPtr& expression :
       filter != nullptr ? SplitConjuncts(filter->condition) : projection->expressions) {
    if (expression->node_count > kMaxNodeCount) return std::nullopt;
    const ExpressionPtr result = RewriteExpression(expression, [&](const ExpressionPtr& part) {
      return part->kind == ExpressionKind::kColumn ? input->at(part->index) : nullptr;
    });
    if (result->node_count > kMaxNodeCount) return std::nullopt;
    (filter != nullptr ? plan.conditions : columns).push_back(result);
  }
  return filter != nullptr ? input : columns;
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
      if (!FindAmount(assignment, table.columns[assignment.position].type)) return false;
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
  const PhysicalNode& root = fragment.root;
  const auto* write = std::get_if<physical::WriteRow>(&root.operation);
  if (write == nullptr || fragment.result != FragmentResult::kNoRows ||
      write->kind != physical::WriteKind::kUpdate || !write->moving_positions.empty())
    return nullptr;
  const TableDefinition& table = write->table.GetDefinition();
  if (table.IsReplicated() || std::ranges::none_of(table.columns, &ColumnDefinition::is_reservable))
    return nullptr;
  auto plan = std::make_shared<IncrementPlan>();
  plan->write = *write;
  const auto columns = TraceColumns(root.children[0], table, *plan);
  if (!columns) return nullptr;
  // The look-up can be that of another table, whose row only supplies the key or the values.
  const Expression& key = *columns->at(*write->key);
  if (key.kind != ExpressionKind::kColumn || key.index != table.columns.size()) return nullptr;
  for (const ColumnSource& value : write->values)
    plan->assignments.push_back({value.table_column, columns->at(value.source)});
  return ComputeFootprint(table, *plan) && plan->AcceptsTable(table) ? plan : nullptr;
}

int GetCounterScale(Type type) {
  if (!type.Is(TypeId::kNumeric)) return 0;
  return type.modifier == Type::kNoModifier ? kUnconstrainedScale : GetNumericScale(type.modifier);
}

}  // namespace snapshard::sql
