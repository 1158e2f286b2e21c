// The collations of the fields of a row that is assigned to a `record` variable or parameter.

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/routine_calls.h"
#include "sql/functions/user_type_functions.h"

namespace snapshard::sql {
namespace {

// Each level of `SELECT ROW(r, r) AS r FROM (...)` doubles the number of nested fields.
constexpr size_t kMaxNestedPathCount = 4096;

}  // namespace

FieldPaths ListAsciiOnlyPaths(const DataType& type) {
  FieldPaths paths;
  if (type.is_ascii_only) paths.emplace_back();
  for (size_t index = 0; index < type.fields.size(); ++index)
    AppendFieldPaths(index, ListAsciiOnlyPaths(type.fields[index]), paths);
  return paths;
}

FieldPaths StatementBinder::ListAsciiOnlyFields(const ExpressionPtr& value) const {
  if (value == nullptr || value->type.id != TypeId::kRecord) return {};
  AddPlanningWork(kNodeVisitCost);
  if (value->kind == ExpressionKind::kParameter) {
    return variables_ == nullptr ? FieldPaths()
                                 : SelectFieldPaths(variables_->ascii_only_paths, value->index);
  }
  if (value->kind == ExpressionKind::kColumn) return columns_[value->index].ascii_only_paths;
  if (IsRoutineCall(*value)) {
    const auto* routine = catalog_.Find<RoutineDefinition>(value->arguments[0]->value.AsInteger());
    return routine == nullptr ? FieldPaths()
                              : ListAsciiOnlyPaths(GetResultType(catalog_, *routine));
  }
  if (value->kind == ExpressionKind::kCall &&
      value->function.definition->name == kRecordFieldFunction) {
    return SelectFieldPaths(ListAsciiOnlyFields(value->arguments[0]),
                            value->arguments[1]->value.AsInteger());
  }
  // A subscript, CASE and the like yield a row of their operands.
  if (value->kind != ExpressionKind::kRow) return ListAsciiOnlyFields(value->arguments);
  FieldPaths paths;
  const auto entry = field_collations_.find(value);
  for (size_t index = 0; index < value->arguments.size(); ++index) {
    if (entry != field_collations_.end() && entry->second[index].id > Collation::Id::kDefault)
      paths.push_back({index});
    const FieldPaths nested_paths = ListAsciiOnlyFields(value->arguments[index]);
    if (paths.size() + nested_paths.size() <= kMaxNestedPathCount)
      AppendFieldPaths(index, nested_paths, paths);
  }
  return paths;
}

FieldPaths StatementBinder::ListAsciiOnlyFields(const Expressions& operands) const {
  for (const ExpressionPtr& operand : operands) {
    if (FieldPaths paths = ListAsciiOnlyFields(operand); !paths.empty()) return paths;
  }
  return {};
}

void StatementBinder::InheritFieldCollations(const Expressions& operands) {
  if (statement_.columns.back().type.id == TypeId::kRecord)
    columns_.back().ascii_only_paths = ListAsciiOnlyFields(operands);
}

void StatementBinder::AddInputFieldCollations(RoutineCall& call) const {
  // A stored expression would print the additional input.
  if (keeps_domain_casts_ || inlines_routines_) return;
  FieldPaths paths;
  for (size_t index = 0; const RoutineParameter& parameter : call.routine->parameters) {
    if (!parameter.IsInput()) continue;
    if (parameter.type_id == Type(TypeId::kRecord).GetOid())
      AppendFieldPaths(index, ListAsciiOnlyFields(call.inputs[index]), paths);
    ++index;
  }
  if (paths.empty()) return;
  Row elements;
  for (const std::vector<size_t>& path : paths) {
    for (const size_t index : path)
      elements.push_back(Value::FromInteger(static_cast<int64_t>(index)));
    elements.emplace_back();
  }
  call.inputs.push_back(
      MakeConstant(Value::FromArray(std::move(elements)), Type::ArrayOf(TypeId::kInt8)));
}

FieldPaths DecodeFieldPaths(const Value& input) {
  FieldPaths paths;
  std::vector<size_t> path;
  for (const Value& element : input.AsArray().elements) {
    if (element.IsNull()) {
      paths.push_back(std::exchange(path, {}));
    } else {
      path.push_back(element.AsInteger());
    }
  }
  return paths;
}

}  // namespace snapshard::sql
