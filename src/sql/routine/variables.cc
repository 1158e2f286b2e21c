#include "sql/routine/variables.h"

#include "sql/catalog/routine_calls.h"
#include "sql/catalog/user_types.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/routine/type_changes.h"
#include "sql/types/container_text.h"

namespace snapshard::sql::program {
namespace {

// Whether `row` is what a variable of `type` holds after a query without rows, or an outer join.
bool IsMissingRow(const Record& row, const DataType& type) {
  return std::ranges::all_of(row.fields, &Value::IsNull) &&
         std::ranges::equal(row.names, type.fields, {}, {}, &DataType::name);
}

bool MayHaveDomain(const TypedValue& row, size_t field_index, ObjectId domain_id) {
  const auto& ids = row.field_domain_ids;
  return !ids || (field_index < ids->size() && (*ids)[field_index] == domain_id);
}

bool IsNullUnchecked(const TypedValue& row, size_t field_index, ObjectId domain_id) {
  return row.may_copy_variable || MayHaveDomain(row, field_index, domain_id);
}

Result<Value> ConvertRow(const TypedValue& row, const DataType& target, const Catalog& catalog,
                         const EvaluationContext& context) {
  const Record& source = row.value.AsRecord();
  const bool is_missing = IsMissingRow(source, target);
  Record record;
  for (const DataType& field : target.fields) {
    const size_t index = record.fields.size();
    const TypedValue value = index < source.fields.size()
                                 ? TypedValue{source.fields[index], source.types[index]}
                                 : TypedValue();
    Value& converted = record.fields.emplace_back();
    if (!is_missing || !IsNullUnchecked(row, index, field.domain_id)) {
      ASSIGN_OR_RETURN(converted, ConvertValue(value, field, catalog, context));
    }
    record.types.push_back(field.type.Is(TypeId::kUnknown) ? TypeId::kText : field.type);
    record.names.push_back(field.name);
    if (field.is_ascii_only) record.ascii_only_indexes.push_back(index);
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
    if (!target.fields.empty()) return ConvertRow(source, target, catalog, context);
    // Every row in a variable has field names.
    return value.AsRecord().names.empty()
               ? ConvertRow(source, DataType::FromRow(target.type, value), catalog, context)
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

Status CheckFieldDomains(const Record& row, const DataType& type, const TypedValue& source,
                         const Catalog& catalog, const EvaluationContext& context) {
  for (size_t index = 0; index < std::min(row.fields.size(), type.fields.size()); ++index) {
    const ObjectId domain_id = type.fields[index].domain_id;
    if (domain_id == 0 || (row.fields[index].IsNull() && IsNullUnchecked(source, index, domain_id)))
      continue;
    const auto* current = catalog.Find<UserTypeDefinition>(domain_id);
    // A stored call can be older than a change of the field's type.
    if (current == nullptr || current->type.GetOid() != row.types[index].GetOid()) continue;
    UserTypeDefinition domain = *current;
    std::erase_if(domain.checks, [&](const CheckDefinition& check) {
      return check.state == BuildState::kNotValid && MayHaveDomain(source, index, domain_id);
    });
    RETURN_IF_ERROR(
        Evaluate(*AddDomainChecks(domain, MakeColumn(index, domain.type)), row.fields, context)
            .GetStatus());
  }
  return {};
}

VariableNames ListVariableNames(const Program& program, const Query& query,
                                const QueryInputs& inputs) {
  VariableNames result{.first_expanded_index = query.references.size(),
                       .conflict_rule = program.conflict_rule,
                       .ascii_only_indexes = inputs.ascii_only_indexes};
  std::map<std::pair<VariableIndex, std::string_view>, size_t> first_indexes;
  for (const Reference& reference : query.references) {
    const size_t index = result.names.size();
    const auto [first, is_new] =
        first_indexes.try_emplace({reference.target.variable, reference.target.field}, index);
    if (!is_new) result.aliased_indexes[index] = first->second;
    result.names.push_back(reference.names);
  }
  result.names.insert(result.names.end(), inputs.expanded_names.begin(),
                      inputs.expanded_names.end());
  return result;
}

bool Variables::IsAsciiOnly(const Target& target) const {
  const Slot& slot = slots_[target.variable];
  if (target.field.empty()) return is_ascii_call_ || slot.type.is_ascii_only;
  if (!slot.type.fields.empty()) {
    return std::ranges::any_of(slot.type.fields, [&](const DataType& field) {
      return field.is_ascii_only && field.name == target.field;
    });
  }
  if (slot.value.GetKind() != ValueKind::kRecord) return false;
  const Record& row = slot.value.AsRecord();
  return std::ranges::any_of(row.ascii_only_indexes,
                             [&](size_t index) { return FindField(row, target.field) == index; });
}

TypedValue Variables::Read(const Target& target) const {
  const Slot& slot = slots_[target.variable];
  // SQLSTATE and SQLERRM have no type outside their handler.
  if (target.field.empty())
    return {slot.value, slot.type.type.Is(TypeId::kUnknown) ? TypeId::kText : slot.type.type};
  if (!slot.type.type.Is(TypeId::kRecord)) return {{}, VariableNames::kMissingField};
  if (slot.former_row != nullptr) [[unlikely]] {
    const Record& former = slot.former_row->record;
    if (const size_t index = FindField(former, target.field); index < former.fields.size())
      return {former.fields[index], former.types[index]};
  }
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
    slot.former_row.reset();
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
  size_t index = FindField(record, target.field);
  FormerRow* former = slot.former_row.get();
  std::optional<size_t> former_index;
  if (former != nullptr) [[unlikely]] {
    // As in Read(), a former name takes precedence. A renamed field has both.
    former_index = FindField(former->record, target.field);
    if (former_index == former->record.fields.size()) {
      former_index = former->indexes[index];
    } else if (const auto current = std::ranges::find(former->indexes, former_index);
               current != former->indexes.end()) {
      index = current - former->indexes.begin();
    }
  }
  const bool is_declared = index < slot.type.fields.size();
  ASSIGN_OR_RETURN(const Value field,
                   ConvertValue(value, is_declared ? slot.type.fields[index] : DataType{type},
                                catalog, context));
  const auto store_field = [&](Record& row, size_t field_index) {
    row.fields[field_index] = field;
    row.types[field_index] =
        slot.type.row_type_id != 0 && is_declared ? slot.type.fields[index].type : type;
  };
  if (former_index) store_field(former->record, *former_index);
  if (index < record.fields.size()) store_field(record, index);
  ASSIGN_OR_RETURN(slot.value, MakeRecord(std::move(record)));
  return {};
}

Status Variables::AssignElement(const Target& target, std::optional<int64_t> subscript,
                                const TypedValue& element, const Catalog& catalog,
                                const EvaluationContext& context) {
  Slot& slot = slots_[target.variable];
  const auto replace_element = [&](Value& array, const DataType& element_type) -> Status {
    ASSIGN_OR_RETURN(Value value, ConvertValue(element, element_type, catalog, context));
    const int64_t end =
        array.IsNull() ? 1 : array.AsArray().lower_bound + std::ssize(array.AsArray().elements);
    return ReplaceElement(array, subscript.value_or(end), std::move(value));
  };
  if (target.field.empty() && slot.type.domain_id == 0)
    return replace_element(slot.value,
                           {.type = slot.type.type.GetElementType(), .fields = slot.type.fields});
  // A domain checks the whole array, and can reject it.
  TypedValue array = Read(target);
  AddWork(array.value.GetMemorySize());
  RETURN_IF_ERROR(replace_element(array.value, {array.type.GetElementType()}));
  return Assign(target, array, catalog, context);
}

void Variables::UpdateTypes(const std::shared_ptr<const Catalog>& old_catalog,
                            const Catalog& new_catalog) {
  for (VariableIndex index = 0; index < slots_.size(); ++index)
    UpdateType(index, old_catalog, new_catalog);
  for (size_t index = 0; index < transition_tables_.values.size(); ++index)
    UpdateEnums(new_catalog, transition_tables_.types[index], transition_tables_.values[index]);
}

void Variables::UpdateType(VariableIndex index, const std::shared_ptr<const Catalog>& old_catalog,
                           const Catalog& new_catalog) {
  Slot& slot = slots_[index];
  UpdateEnums(new_catalog, slot.type.type, slot.value);
  auto type_catalog =
      slot.type_catalog != nullptr ? std::exchange(slot.type_catalog, nullptr) : old_catalog;
  if (slot.type.row_type_id != 0 &&
      FindSuccessorId(slot.type.row_type_id, *type_catalog, new_catalog) == 0) {
    slot.type_catalog = std::move(type_catalog);
    return;
  }
  DataType old_type =
      std::exchange(slot.type, UpdateDataType(slot.type, *type_catalog, new_catalog));
  if (old_type.row_type_id == 0 || slot.value.IsNull()) return;

  const Record& old_row = slot.value.AsRecord();
  Record row = slot.type.IsRow() ? slot.type.MakeNullRow().AsRecord() : Record();
  // A field keeps the type of its value, since a change of the column's type may have a USING
  // clause.
  const auto copy_fields = [&](const Record& source, RowTypeVersion source_version) {
    const auto indexes = MapFields(source_version, {slot.type, new_catalog});
    bool is_identity = indexes.size() == source.fields.size();
    for (size_t field_index = 0; field_index < indexes.size(); ++field_index) {
      is_identity &= indexes[field_index] == field_index;
      if (!indexes[field_index]) continue;
      row.fields[field_index] = source.fields[*indexes[field_index]];
      row.types[field_index] = source.types[*indexes[field_index]];
    }
    return is_identity && row.names == source.names;
  };
  // The rollback of a DROP COLUMN brings a former field back.
  if (FormerRow* former = slot.former_row.get()) {
    for (size_t field_index = 0; field_index < former->record.fields.size(); ++field_index)
      UpdateEnums(new_catalog, former->record.types[field_index],
                  former->record.fields[field_index]);
    copy_fields(former->record, {former->type, *former->catalog});
  }
  if (!copy_fields(old_row, {old_type, *type_catalog}) && slot.former_row == nullptr)
    slot.former_row = std::make_unique<FormerRow>(
        FormerRow{old_row, std::move(old_type), std::move(type_catalog)});
  if (FormerRow* former = slot.former_row.get())
    former->indexes = MapFields({former->type, *former->catalog}, {slot.type, new_catalog});
  slot.value = Value::FromRecord(std::move(row));
}

QueryInputs Variables::GetInputs(const Query& query) const {
  QueryInputs inputs;
  inputs.values.reserve(query.references.size());
  inputs.types.reserve(query.references.size());
  for (const Reference& reference : query.references) {
    TypedValue input = Read(reference.target);
    if (IsAsciiOnly(reference.target)) inputs.ascii_only_indexes.push_back(inputs.values.size());
    inputs.values.push_back(std::move(input.value));
    inputs.types.push_back(input.type);
  }
  for (size_t index = 0; index < query.references.size(); ++index) {
    const Reference& reference = query.references[index];
    const DataType& type = slots_[reference.target.variable].type;
    for (size_t field_index = 0; type.type.is_array && field_index < type.fields.size();
         ++field_index) {
      if (type.fields[field_index].is_ascii_only)
        inputs.ascii_only_indexes.push_back(inputs.values.size());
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
      if (IsAsciiOnly({reference.target.variable, record.names[field_index]}))
        inputs.ascii_only_indexes.push_back(inputs.values.size());
      inputs.values.push_back(record.fields[field_index]);
      inputs.types.push_back(record.types[field_index]);
      inputs.expanded_names.emplace_back(reference.names).push_back(record.names[field_index]);
    }
  }
  if (!transition_tables_.values.empty()) {
    for (const size_t index : transition_tables_.ascii_only_indexes)
      inputs.ascii_only_indexes.push_back(inputs.values.size() + index);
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
  for (const DataType& field : row_type.fields) {
    if (field.is_ascii_only)
      transition_tables_.ascii_only_indexes.push_back(transition_tables_.values.size());
    add_input({"", name, field.name}, {}, field.type);
  }
}

}  // namespace snapshard::sql::program
