#pragma once

#include "sql/parser/ast_session.h"

// The statements that define functions and procedures, as written.

namespace snapshard::sql::ast {

// The values are those of pg_proc.proargmodes, and part of the stored format.
enum class ParameterMode : uint8_t {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't',
};

// A type, or `table.column%TYPE`.
struct DeclaredType {
  TypeName type;
  NameList column;  // If it is not empty, it replaces `type`.
};

struct RoutineParameter {
  std::string name;
  ParameterMode mode = ParameterMode::kIn;
  DeclaredType type;
  ExpressionPointer default_value;
};

// Only the written ones are set.
struct RoutineOptions {
  std::optional<std::string> volatility;
  std::optional<std::string> parallel_mode;
  std::optional<bool> is_strict;
  std::optional<bool> is_security_definer;
  std::optional<bool> is_leakproof;
  std::optional<std::string> cost;
  std::optional<std::string> row_count;
  std::vector<SetVariable> settings;
};

struct CreateRoutine {
  QualifiedName name;
  bool is_procedure = false;
  bool has_or_replace = false;
  std::vector<RoutineParameter> parameters;
  std::optional<DeclaredType> result_type;
  bool returns_set = false;
  std::string language;
  std::string body;
  RoutineOptions options;
};

struct RoutineName {
  std::string kind;  // "function", "procedure" or "routine".
  QualifiedName name;
  // Without parentheses, it is empty. Otherwise it has no default values.
  std::optional<std::vector<RoutineParameter>> parameters;
};

// ALTER and COMMENT.
struct AlterRoutine {
  RoutineName routine;
  RoutineOptions options;
  std::optional<std::string> new_name;
  std::optional<std::string> new_schema;
  std::optional<std::string> new_owner;
  std::optional<std::string> comment;
};

struct DropRoutines {
  std::vector<RoutineName> routines;
  bool has_if_exists = false;
  bool is_cascade = false;
};

struct CreateTrigger {
  std::string name;
  QualifiedName table;
  QualifiedName function;
  std::vector<std::string> arguments;
  uint8_t flags = 0;  // As in pg_trigger.tgtype.
  NameList columns;
  ExpressionPointer condition;
  bool has_or_replace = false;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string old_table_name;
  std::string new_table_name;
};

// DROP TRIGGER, unless it has a new name or a comment.
struct AlterTrigger {
  std::string name;
  QualifiedName table;
  bool has_if_exists = false;
  std::optional<std::string> new_name;
  std::optional<std::string> comment;
};

// GRANT and REVOKE of EXECUTE.
struct GrantExecution {
  bool is_grant = true;
  bool is_all_in_schemas = false;  // `routines` names schemas.
  std::vector<RoutineName> routines;
  NameList grantees;
};

}  // namespace snapshard::sql::ast
