#include <algorithm>

#include "sql/binder/statement_binder.h"

namespace snapshard::sql {
namespace {

ast::NameList GetCommonColumnNames(const Range& left, const Range& right) {
  ast::NameList names;
  for (const NamedExpression& column : left.columns) {
    if (std::ranges::count(right.columns, column.name, &NamedExpression::name) > 0) {
      names.push_back(column.name);
    }
  }
  return names;
}

Result<int32_t> FindUsingColumn(const Range& range, const std::string& name,
                                std::string_view side) {
  const Result<const NamedExpression*> column = FindRangeColumn(range, name);
  if (!column.IsOk()) {
    return MakeError(sql_state::kAmbiguousColumn,
                     "common column name \"{}\" appears more than once in {} table", name, side);
  }
  if (*column != nullptr) return range.GetIndex(**column);
  return MakeError(sql_state::kUndefinedColumn,
                   "column \"{}\" specified in USING clause does not exist in {} table", name,
                   side);
}

Result<std::vector<ast::Join::MergedColumn>> ListMergedColumns(const ast::Join& join,
                                                               const Range& left,
                                                               const Range& right) {
  std::vector<ast::Join::MergedColumn> columns = join.merged_columns;
  for (const std::string& name :
       join.is_natural ? GetCommonColumnNames(left, right) : join.using_columns) {
    ASSIGN_OR_RETURN(const int32_t left_index, FindUsingColumn(left, name, "left"));
    ASSIGN_OR_RETURN(const int32_t right_index, FindUsingColumn(right, name, "right"));
    if (std::ranges::count(columns, left_index, &ast::Join::MergedColumn::left_index) > 0) {
      return MakeError(sql_state::kDuplicateColumn,
                       "column name \"{}\" appears more than once in USING clause", name);
    }
    columns.push_back({left_index, right_index});
  }
  return columns;
}

// For an inner join, PostgreSQL prefers the column that has the common `type` without a conversion.
Collation GetUsingCollation(ast::Join::Kind kind, const NamedExpression& left,
                            const NamedExpression& right, Type type) {
  using enum ast::Join::Kind;
  if (kind == kFull)
    return MergeCollations(left.GetImplicitCollation(), right.GetImplicitCollation());
  const bool uses_right = kind == kRight || (kind != kLeft && left.expression->type != type &&
                                             right.expression->type == type);
  return (uses_right ? right : left).GetImplicitCollation();
}

}  // namespace

void StatementBinder::MarkNullable(const Scope& scope, std::span<Range> ranges, PlanNode& plan) {
  Project project;
  ExpressionPtr marker;
  for (Range& range : ranges) {
    for (LockableTable& table : range.lock_info.tables) table.is_nullable = true;
    for (const NamedExpression& column : range.columns) {
      if (GetDomainId(*column.expression) != 0)
        ClearDomainIfNotNull(columns_[column.expression->index].domain_id);
    }
    if (range.is_join || std::exchange(range.is_nullable, true) || range.has_not_null_column)
      continue;
    if (marker == nullptr)
      marker = AddProjection(scope, "has_row", MakeBoolConstant(true), project);
    range.row_marker = marker;
  }
  if (marker == nullptr) return;
  unused_row_markers_.insert(marker->index);
  AddParent(plan, std::move(project));
}

void StatementBinder::RemoveUnusedRowMarkers(PlanNode& plan) const {
  if (unused_row_markers_.empty()) return;
  for (PlanNode& child : plan.children) RemoveUnusedRowMarkers(child);
  const auto* project = std::get_if<Project>(&plan.operation);
  if (project != nullptr && project->columns.size() == 1 &&
      unused_row_markers_.contains(project->columns[0].column)) {
    plan = PlanNode(std::move(plan.children[0]));
  }
}

Status StatementBinder::BindJoin(Scope& scope, const ast::Join& join, PlanNode& plan) {
  using enum ast::Join::Kind;
  const bool is_left_nullable = join.kind == kRight || join.kind == kFull;
  const bool is_right_nullable = join.kind == kLeft || join.kind == kFull;
  const auto bind_side = [&](const ast::FromItem& item, bool is_nullable, PlanNode& side) {
    const ScopedValue restriction(recursion_restriction_,
                                  is_nullable ? "an outer join" : recursion_restriction_);
    return BindFromItem(scope, item, side);
  };
  const size_t left_index = scope.ranges.size();
  RETURN_IF_ERROR(bind_side(*join.left, is_left_nullable, plan));
  const size_t right_index = scope.ranges.size();
  for (size_t index = left_index; index < right_index; ++index) {
    scope.ranges[index].is_lateral_forbidden = is_left_nullable;
  }
  const auto right_plan = std::make_unique<PlanNode>();
  RETURN_IF_ERROR(bind_side(*join.right, is_right_nullable, *right_plan));
  const std::span<Range> inputs = std::span(scope.ranges).subspan(left_index);
  const size_t left_count = right_index - left_index;
  for (Range& range : inputs) range.is_lateral_forbidden = false;
  RETURN_IF_ERROR(CheckRangeNames(inputs, left_count));

  // The last range of each side has all of that side's columns.
  Range joined{.is_join = true};
  ASSIGN_OR_RETURN(ExpressionPtr condition,
                   MergeJoinColumns(join, inputs[left_count - 1], inputs.back(), joined));
  if (join.condition != nullptr) {
    const ScopedValue visibility(scope.first_visible_range, left_index);
    ASSIGN_OR_RETURN(condition, BindCondition(scope, {"JOIN conditions"}, join.condition));
  }
  if (is_left_nullable) MarkNullable(scope, inputs.first(left_count), plan);
  if (is_right_nullable) MarkNullable(scope, inputs.subspan(left_count), *right_plan);
  for (Range& range : inputs) {
    range.are_columns_visible = false;
    if (range.name.empty()) range.columns = {};  // Nothing can reach them any more.
  }
  scope.ranges.push_back(std::move(joined));
  AddParent(plan, std::move(*right_plan),
            Join{static_cast<JoinKind>(join.kind), std::move(condition)});
  return {};
}

// Returns the condition of USING or NATURAL, or null.
Result<ExpressionPtr> StatementBinder::MergeJoinColumns(const ast::Join& join, const Range& left,
                                                        const Range& right, Range& output) {
  ASSIGN_OR_RETURN(auto merged_columns, ListMergedColumns(join, left, right));
  Expressions conditions;
  for (ast::Join::MergedColumn& merged_column : merged_columns) {
    const NamedExpression& left_column = left.GetColumn(merged_column.left_index);
    const NamedExpression& right_column = right.GetColumn(merged_column.right_index);
    Expressions pair = {left_column.expression, right_column.expression};
    const Expressions unconverted = pair;
    for (const ExpressionPtr& column : pair) RecordUse(column, 0);
    ASSIGN_OR_RETURN(const Type type, resolver_.CoerceToCommonType(pair, "JOIN/USING"));
    ASSIGN_OR_RETURN(conditions.emplace_back(),
                     resolver_.ResolveOperator("=", unconverted[0], unconverted[1]));
    ExpressionPtr merged = pair[join.kind == ast::Join::Kind::kRight ? 1 : 0];
    if (join.kind == ast::Join::Kind::kFull) {
      ASSIGN_OR_RETURN(merged, resolver_.ResolveCoalesce(std::move(pair)));
    } else if (std::ranges::count(unconverted, merged) == 0) {
      merged_column.cast_type_oid = type.GetOid();
    }
    output.columns.push_back(
        {.name = left_column.name,
         .expression = std::move(merged),
         .collation = GetUsingCollation(join.kind, left_column, right_column, type)});
  }
  const auto add_other_columns = [&](const Range& side, int32_t ast::Join::MergedColumn::* index) {
    std::ranges::copy_if(
        side.columns, std::back_inserter(output.columns), [&](const NamedExpression& column) {
          return std::ranges::count(merged_columns, side.GetIndex(column), index) == 0;
        });
  };
  add_other_columns(left, &ast::Join::MergedColumn::left_index);
  add_other_columns(right, &ast::Join::MergedColumn::right_index);
  if (record_ != nullptr) record_->merged_columns[&join] = std::move(merged_columns);
  if (conditions.empty()) return nullptr;
  return MakeAnd(std::move(conditions));
}

}  // namespace snapshard::sql
