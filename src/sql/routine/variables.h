#pragma once

#include "sql/catalog/routines.h"
#include "sql/routine/program.h"

namespace snapshard::sql::program {

struct TypedValue {
  Value value;
  Type type;
  ObjectId domain_id = 0;  // Of a query's column.
  // Those of a row's fields, unless they are unknown. Later fields have none. It can refer to the
  // query's result.
  std::optional<std::span<const ObjectId>> field_domain_ids;
  // Any field can also be a variable of a domain. Such a value satisfies all checks, but can be
  // NULL after an outer join or lag().
  bool may_copy_variable = false;
};

// Converts as PL/pgSQL's assignment does: by an assignment cast, or else through text. A row is
// converted by position, and missing fields become NULL.
Result<Value> ConvertValue(const TypedValue& source, const DataType& target, const Catalog& catalog,
                           const EvaluationContext& context);

// Checks `row`, which was converted from `source`, against the domains of the fields of `type`. If
// a field may have its domain already, it accepts what such a value can hold anyway: NULL, and the
// violation of a NOT VALID check.
Status CheckFieldDomains(const Record& row, const DataType& type, const TypedValue& source,
                         const Catalog& catalog, const EvaluationContext& context);

// The parameters of one run of a Query: one for each reference, and then the expanded fields.
struct QueryInputs {
  Row values;
  std::vector<Type> types;
  std::vector<ast::NameList> expanded_names;  // The fields for which each `name.*` stands.
  std::vector<size_t> ascii_only_indexes;     // As in VariableNames.

  // Whether the query may depend on the columns of a row type through its inputs.
  bool HasRows() const { return std::ranges::count(types, TypeId::kRecord, &Type::id) > 0; }
};

VariableNames ListVariableNames(const Program& program, const Query& query,
                                const QueryInputs& inputs);

// The variables of one call.
class Variables {
 public:
  // `is_ascii_call` gives every scalar variable the collation C. See IsAsciiCall().
  explicit Variables(const Program& program, bool is_ascii_call = false)
      : program_(program), slots_(program.variables.size()), is_ascii_call_(is_ascii_call) {}

  // Sets the type, and makes the value NULL.
  void Declare(VariableIndex index, DataType type) { slots_[index] = {std::move(type)}; }
  const DataType& GetType(VariableIndex index) const { return slots_[index].type; }

  // These two ignore `target.subscript`. A field that does not exist has a type of VariableNames.
  TypedValue Read(const Target& target) const;
  Status Assign(const Target& target, const TypedValue& value, const Catalog& catalog,
                const EvaluationContext& context);

  // Without `subscript`, it appends `element`. Requires: `target` is an array.
  Status AssignElement(const Target& target, std::optional<int64_t> subscript,
                       const TypedValue& element, const Catalog& catalog,
                       const EvaluationContext& context);

  // These carry variables from `old_catalog` to `new_catalog`. A row gets the columns of its type
  // there, and its former fields stay accessible by name until it is assigned as a whole.
  void UpdateTypes(const std::shared_ptr<const Catalog>& old_catalog, const Catalog& new_catalog);
  void UpdateType(VariableIndex index, const std::shared_ptr<const Catalog>& old_catalog,
                  const Catalog& new_catalog);

  void AddTransitionTable(const std::string& name, const Value& rows, const DataType& row_type);
  QueryInputs GetInputs(const Query& query) const;

 private:
  // A row as it was before DDL has changed its columns.
  struct FormerRow {
    Record record;
    DataType type;
    std::shared_ptr<const Catalog> catalog;
    std::vector<std::optional<size_t>> indexes;  // In `record`, for each current field.
  };

  struct Slot {
    // A NULL of a row type has NULL fields. An unassigned `record` has none.
    Value GetRow() const { return value.IsNull() ? type.MakeNullRow() : value; }

    DataType type;
    Value value;
    std::unique_ptr<FormerRow> former_row;
    // While its row type is dropped and has no successor: the last catalog that had it.
    std::shared_ptr<const Catalog> type_catalog;
  };

  bool IsAsciiOnly(const Target& target) const;

  const Program& program_;
  std::vector<Slot> slots_;
  bool is_ascii_call_;
  QueryInputs transition_tables_;
};

}  // namespace snapshard::sql::program
