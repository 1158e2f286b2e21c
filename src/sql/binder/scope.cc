#include "sql/binder/scope.h"

#include <algorithm>

#include "common/planning_work.h"

namespace snapshard::sql {
namespace {

std::span<const Range> GetVisibleRanges(const Scope& scope) {
  return std::span(scope.ranges).subspan(scope.first_visible_range);
}

Error MakeAmbiguityError(std::string_view name) {
  return MakeError(sql_state::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
}

Error MakeInvalidReferenceError(SqlState code, std::string_view name) {
  return MakeError(code, "invalid reference to FROM-clause entry for table \"{}\"", name);
}

// Explains why FindRange() found nothing.
Error MakeMissingRangeError(const Scope& innermost, const std::string& name) {
  for (const Scope* scope = &innermost; scope != nullptr; scope = scope->parent) {
    for (const TableReference& table : scope->tables) {
      if (table.table->name != name || table.alias == name) continue;
      Error error = MakeInvalidReferenceError(sql_state::kUndefinedTable, name);
      error.hint =
          fmt::format("Perhaps you meant to reference the table alias \"{}\".", table.alias);
      return error;
    }
    if (std::ranges::count(scope->ranges, name, &Range::name) > 0) {
      return MakeInvalidReferenceError(sql_state::kUndefinedTable, name);
    }
  }
  return MakeError(sql_state::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
}

const Range& GetRangeIf(const Scope& innermost, const auto& predicate) {
  for (const Scope* scope = &innermost;; scope = scope->parent) {
    CHECK(scope != nullptr);
    AddPlanningWork(kNodeVisitCost * scope->ranges.size());
    const auto range = std::ranges::find_if(scope->ranges, predicate);
    if (range != scope->ranges.end()) return *range;
  }
}

}  // namespace

bool MatchesKey(const Scope& scope, const ExpressionPtr& key, const ExpressionPtr& expression) {
  if (scope.repeated_subqueries.empty() || key->node_count != expression->node_count)
    return AreEqual(key, expression);
  const auto replace_repetition = [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (part->kind != ExpressionKind::kColumn) return nullptr;
    const auto entry = scope.repeated_subqueries.find(part->index);
    return entry == scope.repeated_subqueries.end() ? part : entry->second;
  };
  return AreEqual(RewriteExpression(key, replace_repetition),
                  RewriteExpression(expression, replace_repetition));
}

bool CanShareCall(const Scope& scope, std::span<const ExpressionPtr> inputs) {
  // A key that repeats an output denotes that output.
  const bool is_key = scope.clause.name == "ORDER BY" || scope.clause.name == "DISTINCT ON";
  return is_key || std::ranges::none_of(inputs, [](const ExpressionPtr& input) {
           return input->Has(Expression::kVolatile);
         });
}

Result<const NamedExpression*> FindRangeColumn(const Range& range, std::string_view name) {
  AddPlanningWork(kNodeVisitCost + 4 * range.columns.size());
  const NamedExpression* match = nullptr;
  for (const NamedExpression& column : range.columns) {
    if (column.name != name) continue;
    if (match != nullptr) return MakeAmbiguityError(name);
    match = &column;
  }
  if (match == nullptr && range.system_column && range.system_column->name == name)
    match = &*range.system_column;
  if (match != nullptr && range.is_lateral_forbidden) {
    return MakeInvalidReferenceError(sql_state::kInvalidColumnReference, range.name);
  }
  return match;
}

Result<const NamedExpression*> FindLocalColumn(const Scope& scope, std::string_view name) {
  const NamedExpression* match = nullptr;
  for (const Range& range : GetVisibleRanges(scope)) {
    if (!range.are_columns_visible) continue;
    ASSIGN_OR_RETURN(const NamedExpression* column, FindRangeColumn(range, name));
    if (column == nullptr) continue;
    if (match != nullptr) return MakeAmbiguityError(name);
    match = column;
  }
  return match;
}

Result<const NamedExpression*> FindColumn(const Scope& scope, std::string_view name) {
  for (const Scope* current = &scope; current != nullptr; current = current->parent) {
    ASSIGN_OR_RETURN(const NamedExpression* column, FindLocalColumn(*current, name));
    if (column != nullptr) return column;
  }
  return nullptr;
}

Result<const Range*> FindRange(const Scope& scope, const Catalog& catalog,
                               std::span<const std::string> names) {
  const std::string& name = names.back();
  const SchemaDefinition* schema = names.size() > 1 ? catalog.FindSchema(names[0]) : nullptr;
  for (const Scope* current = &scope; current != nullptr; current = current->parent) {
    const Range* match = nullptr;
    for (const Range& range : GetVisibleRanges(*current)) {
      if (range.name != name) continue;
      const bool is_in_schema = range.written_schema.empty()
                                    ? schema != nullptr && schema->id == range.schema_id
                                    : range.schema_id != 0 && names[0] == range.written_schema;
      if (names.size() > 1 && !is_in_schema) continue;
      if (match != nullptr) {
        return MakeError(sql_state::kAmbiguousAlias, "table reference \"{}\" is ambiguous", name);
      }
      match = &range;
    }
    if (match == nullptr) continue;
    if (!match->is_lateral_forbidden) return match;
    return MakeInvalidReferenceError(sql_state::kInvalidColumnReference, name);
  }
  return MakeMissingRangeError(scope, name);
}

const Range& GetRangeById(const Scope& scope, uint32_t id) {
  return GetRangeIf(scope, [&](const Range& range) { return range.id == id; });
}

const Range& GetRangeOfColumn(const Scope& scope, const NamedExpression& column) {
  const auto is_column = [&](const NamedExpression& other) { return &other == &column; };
  return GetRangeIf(scope, [&](const Range& range) {
    return std::ranges::any_of(range.columns, is_column) ||
           (range.system_column && is_column(*range.system_column));
  });
}

Status CheckRangeNames(std::span<const Range> ranges, size_t first_new_index) {
  for (const Range& range : ranges.subspan(first_new_index)) {
    for (const Range& earlier : ranges.first(first_new_index)) {
      const bool are_in_different_schemas =
          range.schema_id != 0 && earlier.schema_id != 0 &&
          (range.schema_id != earlier.schema_id || range.written_schema != earlier.written_schema);
      if (range.name.empty() || range.name != earlier.name || are_in_different_schemas) continue;
      return MakeError(sql_state::kDuplicateAlias, "table name \"{}\" specified more than once",
                       range.name);
    }
  }
  return {};
}

bool AreEqual(std::span<const ExpressionPtr> left, std::span<const ExpressionPtr> right) {
  return std::ranges::equal(left, right,
                            [](const ExpressionPtr& first, const ExpressionPtr& second) {
                              return AreEqual(first, second);
                            });
}

std::vector<ExpressionPtr> TargetList::GetExpressions(std::span<const size_t> indexes) const {
  std::vector<ExpressionPtr> expressions;
  for (const size_t index : indexes) expressions.push_back(entries[index].expression);
  return expressions;
}

std::vector<SortKey> TargetList::GetSortKeys(std::span<const SortTarget> items) const {
  std::vector<SortKey> keys;
  for (const SortTarget& item : items)
    keys.push_back({entries[item.target_index].expression, item.order});
  return keys;
}

ExpressionPtr MakeUniqueOutput(ExpressionPtr expression, size_t output_index) {
  return MakeExpression({.kind = ExpressionKind::kCoalesce,
                         .index = static_cast<uint32_t>(output_index),
                         .type = expression->type,
                         .arguments = {std::move(expression)}});
}

size_t FindKey(std::span<const ExpressionPtr> keys, const ExpressionPtr& key) {
  return std::ranges::find_if(keys,
                              [&](const ExpressionPtr& other) { return AreEqual(other, key); }) -
         keys.begin();
}

bool AreEqual(std::span<const SortKey> left, std::span<const SortKey> right) {
  return std::ranges::equal(left, right, [](const SortKey& first, const SortKey& second) {
    return first.order == second.order && AreEqual(first.expression, second.expression);
  });
}

}  // namespace snapshard::sql
