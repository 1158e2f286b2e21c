#include "sql/routine/variables.h"

#include "sql/catalog/user_types.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/types/container_text.h"

namespace snapshard::sql::program {
namespace {

Result<Value> ConvertRow(const Value& row, const DataType& target, const Catalog& catalog,
                         const EvaluationContext& context) {
  const Record& source = row.AsRecord();
  Record record;
  for (const DataType& field : target.fields) {
    const size_t index = record.fields.size();
    const TypedValue value = index < source.fields.size()
                                 ? TypedValue{source.fields[index], source.types[index]}
                                 : TypedValue();
    ASSIGN_OR_RETURN(record.fields.emplace_back(), ConvertValue(value, field, catalog, context));
    record.types.push_back(field.type.Is(TypeId::kUnknown) ? TypeId::kText : field.type);
    record.names.push_back(field.name);
  }
  return MakeRecord(std::move(record));
}

size_t FindField(const Record& record, const std::string& name) {
  return std::ranges::find(record.names, name) - record.names.begin();
}

}  // namespace

Result<Value> ConvertValue(const TypedValue& source, const DataType& target, const Catalog& catalog,
                           const EvaluationContext& context) {
  using enum CoercionContext;
  const Value& value = source.value;
  if (target.type.Is(TypeId::kRecord) && !value.IsNull()) {
    if (value.GetKind() != ValueKind::kRecord)
      return MakeError(sql_state::kFeatureNotSupported,
                       "converting type {} to a row type is not supported", source.type.ToString());
    if (!target.fields.empty()) return ConvertRow(value, target, catalog, context);
    // Every row in a variable has field names.
    return value.AsRecord().names.empty()
               ? ConvertRow(value, DataType::FromRow(target.type, value), catalog, context)
               : value;
  }
  if (target.type.is_array && !target.fields.empty() && value.GetKind() == ValueKind::kArray) {
    const DataType element_type{.type = TypeId::kRecord, .fields = target.fields};
    Array array = value.AsArray();
    for (Value& element : array.elements) {
      ASSIGN_OR_RETURN(element, ConvertValue({element, source.type.GetElementType()}, element_type,
                                             catalog, context));
    }
    return MakeArray(std::move(array.elements), array.lower_bound);
  }
  const bool is_converted =
      value.IsNull() || source.type == target.type || source.type.WithoutModifier() == target.type;
  const auto* domain =
      target.domain_id == 0 ? nullptr : catalog.Find<UserTypeDefinition>(target.domain_id);
  if (is_converted && domain == nullptr) return value;

  const Type type = GetCurrentType(catalog, target.type);
  ExpressionPtr result = MakeColumn(0, is_converted                       ? type
                                       : source.type.Is(TypeId::kUnknown) ? TypeId::kText
                                                                          : source.type);
  ExpressionResolver resolver;
  if (!ExpressionResolver::CanCoerce(result->type, type, kAssignment)) {
    const Value text = Value::FromString(FormatValue(result->type, value, context.settings));
    ASSIGN_OR_RETURN(result, resolver.Coerce(MakeConstant(text, TypeId::kText),
                                             type.WithoutModifier(), kExplicit));
  }
  ASSIGN_OR_RETURN(result, resolver.Coerce(result, type, kAssignment));
  return Evaluate(*(domain == nullptr ? result : AddDomainChecks(*domain, result)), {&value, 1},
                  context);
}

VariableNames ListVariableNames(const Program& program, const Query& query,
                                const QueryInputs& inputs) {
  VariableNames result{.first_expanded_index = query.references.size(),
                       .conflict_rule = program.conflict_rule};
  for (const Reference& reference : query.references) result.names.push_back(reference.names);
  result.names.insert(result.names.end(), inputs.expanded_names.begin(),
                      inputs.expanded_names.end());
  return result;
}

TypedValue Variables::Read(const Target& target) const {
  const Slot& slot = slots_[target.variable];
  // SQLSTATE and SQLERRM have no type outside their handler.
  if (target.field.empty())
    return {slot.value, slot.type.type.Is(TypeId::kUnknown) ? TypeId::kText : slot.type.type};
  if (!slot.type.type.Is(TypeId::kRecord)) return {{}, VariableNames::kMissingField};
  const Value row = slot.GetRow();
  if (row.IsNull()) return {{}, VariableNames::kFieldOfUnassignedRecord};
  const Record& record = row.AsRecord();
  const size_t index = FindField(record, target.field);
  if (index == record.fields.size()) return {{}, VariableNames::kMissingField};
  return {record.fields[index], record.types[index]};
}

Status Variables::Assign(const Target& target, const TypedValue& value, const Catalog& catalog,
                         const EvaluationContext& context) {
  Slot& slot = slots_[target.variable];
  const Variable& variable = program_.variables[target.variable];
  if (target.field.empty()) {
    if (variable.is_not_null && value.value.IsNull())
      return MakeError(sql_state::kNullValueNotAllowed,
                       R"(null value cannot be assigned to variable "{}" declared NOT NULL)",
                       variable.name);
    ASSIGN_OR_RETURN(slot.value, ConvertValue(value, slot.type, catalog, context));
    return {};
  }
  const Type type = Read(target).type;
  if (type.Is(VariableNames::kFieldOfUnassignedRecord))
    return MakeError(sql_state::kObjectNotInPrerequisiteState, R"(record "{}" is not assigned yet)",
                     variable.name);
  if (type.Is(VariableNames::kMissingField))
    return MakeError(sql_state::kUndefinedColumn, R"(record "{}" has no field "{}")", variable.name,
                     target.field);
  Record record = slot.GetRow().AsRecord();
  const size_t index = FindField(record, target.field);
  ASSIGN_OR_RETURN(
      record.fields[index],
      ConvertValue(value, slot.type.fields.empty() ? DataType{type} : slot.type.fields[index],
                   catalog, context));
  ASSIGN_OR_RETURN(slot.value, MakeRecord(std::move(record)));
  return {};
}

QueryInputs Variables::GetInputs(const Query& query) const {
  QueryInputs inputs;
  inputs.values.reserve(query.references.size());
  inputs.types.reserve(query.references.size());
  for (const Reference& reference : query.references) {
    auto [value, type] = Read(reference.target);
    inputs.values.push_back(std::move(value));
    inputs.types.push_back(type);
  }
  for (size_t index = 0; index < query.references.size(); ++index) {
    const Reference& reference = query.references[index];
    const DataType& type = slots_[reference.target.variable].type;
    for (size_t field_index = 0; type.type.is_array && field_index < type.fields.size();
         ++field_index) {
      inputs.values.emplace_back();
      inputs.types.push_back(type.fields[field_index].type);
      ast::NameList& names = inputs.expanded_names.emplace_back(reference.names);
      names.insert(names.end(), {"", type.fields[field_index].name});
    }
    if (!reference.is_star) continue;
    const Value row = reference.target.field.empty() ? slots_[reference.target.variable].GetRow()
                                                     : inputs.values[index];
    if (row.GetKind() != ValueKind::kRecord) continue;
    const Record& record = row.AsRecord();
    for (size_t field_index = 0; field_index < record.names.size(); ++field_index) {
      inputs.values.push_back(record.fields[field_index]);
      inputs.types.push_back(record.types[field_index]);
      inputs.expanded_names.emplace_back(reference.names).push_back(record.names[field_index]);
    }
  }
  if (!transition_tables_.values.empty()) {
    std::ranges::copy(transition_tables_.values, std::back_inserter(inputs.values));
    std::ranges::copy(transition_tables_.types, std::back_inserter(inputs.types));
    std::ranges::copy(transition_tables_.expanded_names, std::back_inserter(inputs.expanded_names));
  }
  return inputs;
}

void Variables::AddTransitionTable(const std::string& name, const Value& rows,
                                   const DataType& row_type) {
  const auto add_input = [&](ast::NameList names, Value value, Type type) {
    transition_tables_.expanded_names.push_back(std::move(names));
    transition_tables_.values.push_back(std::move(value));
    transition_tables_.types.push_back(type);
  };
  add_input({"", name}, rows, Type::ArrayOf(TypeId::kRecord));
  for (const DataType& field : row_type.fields) add_input({"", name, field.name}, {}, field.type);
}

}  // namespace snapshard::sql::program
