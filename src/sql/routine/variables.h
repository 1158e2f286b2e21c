#pragma once

#include "sql/catalog/routines.h"
#include "sql/routine/program.h"

namespace snapshard::sql::program {

struct TypedValue {
  Value value;
  Type type;
};

// Converts as PL/pgSQL's assignment does: by an assignment cast, or else through text. A row is
// converted by position, and missing fields become NULL.
Result<Value> ConvertValue(const TypedValue& source, const DataType& target, const Catalog& catalog,
                           const EvaluationContext& context);

// The parameters of one run of a Query: one for each reference, and then the expanded fields.
struct QueryInputs {
  Row values;
  std::vector<Type> types;
  std::vector<ast::NameList> expanded_names;  // The fields for which each `name.*` stands.
};

VariableNames ListVariableNames(const Program& program, const Query& query,
                                const QueryInputs& inputs);

// The variables of one call.
class Variables {
 public:
  explicit Variables(const Program& program)
      : program_(program), slots_(program.variables.size()) {}

  // Sets the type, and makes the value NULL.
  void Declare(VariableIndex index, DataType type) { slots_[index] = {std::move(type)}; }
  const DataType& GetType(VariableIndex index) const { return slots_[index].type; }

  // These two ignore `target.subscript`. A field that does not exist has a type of VariableNames.
  TypedValue Read(const Target& target) const;
  Status Assign(const Target& target, const TypedValue& value, const Catalog& catalog,
                const EvaluationContext& context);

  void AddTransitionTable(const std::string& name, const Value& rows, const DataType& row_type);
  QueryInputs GetInputs(const Query& query) const;

 private:
  struct Slot {
    // A NULL of a row type has NULL fields. An unassigned `record` has none.
    Value GetRow() const { return value.IsNull() ? type.MakeNullRow() : value; }

    DataType type;
    Value value;
  };

  const Program& program_;
  std::vector<Slot> slots_;
  QueryInputs transition_tables_;
};

}  // namespace snapshard::sql::program
