#pragma once

#include <map>

#include "sql/parser/ast_expression.h"
#include "sql/types/type.h"

namespace snapshard::sql {

// What a name denotes if it is that of both a variable and a column.
enum class NameConflictRule : uint8_t { kError, kUseVariable, kUseColumn };

// In a statement of a routine, each variable or field of one is a parameter.
struct VariableNames {
  // A parameter of one of these types fails the statement that reads it.
  static constexpr TypeId kMissingField = TypeId::kInternal;
  static constexpr TypeId kFieldOfUnassignedRecord = TypeId::kAny;

  // By parameter index: {"$1"}, {"label", "account", "id"}. Transition tables come last: {"",
  // table} is the array of its rows, and each following {"", table, column} has the type of a
  // column.
  std::vector<ast::NameList> names;
  // `name.*` stands for those of the parameters from this index on that extend `name`. Those that
  // extend {name, ""} have the types of the fields of an array's elements.
  size_t first_expanded_index = 0;
  NameConflictRule conflict_rule = NameConflictRule::kError;
  // By parameter index: an earlier parameter that has the same value under another name.
  std::map<size_t, size_t> aliased_indexes;
  std::vector<size_t> ascii_only_indexes;  // The parameters with DataType::is_ascii_only.
};

}  // namespace snapshard::sql
