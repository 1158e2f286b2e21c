#pragma once

#include "sql/catalog/definitions.h"
#include "sql/catalog/stored_settings.h"
#include "sql/parser/ast_routine.h"

// A function or a procedure in the catalog. The encoding is part of the stored format.
//
// A "type ID" is the OID of a built-in type, an enum, an array or a domain, or the ID of a table or
// a view, which stands for its row type.

namespace snapshard::sql {

inline constexpr ObjectId kTriggerTypeId = 2279;
inline constexpr ObjectId kEventTriggerTypeId = 3838;

// It fires at the ddl_command_end of CREATE TABLE.
struct EventTrigger {
  ObjectId id = 0;
  std::string name;
  SNAPSHARD_FIELDS(id, name)
};

struct RoutineParameter {
  std::string name;
  ast::ParameterMode mode = ast::ParameterMode::kIn;
  ObjectId type_id = 0;
  ExpressionPtr default_value;  // May be null.

  bool IsInput() const {
    return mode != ast::ParameterMode::kOut && mode != ast::ParameterMode::kTable;
  }
  bool IsOutput() const { return !IsInput() || mode == ast::ParameterMode::kInOut; }

  SNAPSHARD_FIELDS(name, mode, type_id, default_value)
};

struct RoutineDefinition : OwnedObject {
  bool is_procedure = false;
  std::vector<RoutineParameter> parameters;
  // `record` if several parameters are outputs, or any of a procedure.
  ObjectId result_type_id = 0;
  bool returns_set = false;
  std::string language;  // "sql" or "plpgsql".
  std::string body;      // As in PostgreSQL, its names are resolved when it runs.
  Volatility volatility = Volatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<StoredSetting> settings;
  std::vector<ObjectId> dependency_ids;  // Derived by ListRoutineDependencies().
  // These are only stored and printed. A string is empty unless it was declared.
  bool is_leakproof = false;
  std::string parallel_mode;
  std::string cost;
  std::string row_count;
  std::vector<EventTrigger> event_triggers;
  bool has_strict_body = false;  // It was created, and runs, with AccessContext::is_strict.

  bool IsEventTrigger() const { return result_type_id == kEventTriggerTypeId; }
  bool IsTrigger() const { return result_type_id == kTriggerTypeId; }
  const char* GetKindName() const { return is_procedure ? "procedure" : "function"; }
  // With the schema and the name, these identify the routine.
  std::vector<ObjectId> ListInputTypeIds() const {
    std::vector<ObjectId> ids;
    for (const RoutineParameter& parameter : parameters) {
      if (parameter.IsInput()) ids.push_back(parameter.type_id);
    }
    return ids;
  }

  SNAPSHARD_OBJECT_FIELDS(is_procedure, parameters, result_type_id, returns_set, language, body,
                          volatility, is_strict, is_security_definer, settings, dependency_ids,
                          is_leakproof, parallel_mode, cost, row_count, event_triggers)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(has_strict_body))
};

// In the order of Volatility.
inline constexpr std::array<std::string_view, 3> kVolatilityNames = {"immutable", "stable",
                                                                     "volatile"};

}  // namespace snapshard::sql
