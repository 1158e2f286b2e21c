// Calls of the functions and procedures in the catalog.

#include <list>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/user_types.h"
#include "sql/expression/overload_resolution.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

Collation GetCollation(const DataType& type) {
  return {type.is_ascii_only ? Collation::Id::kC : Collation::Id::kNone};
}

// A routine as one call sees it.
struct Overload {
  const RoutineDefinition* routine = nullptr;
  FunctionDefinition function;            // Has the types of the written arguments.
  std::vector<size_t> parameter_indexes;  // For each written argument.
  bool is_expanded = false;  // Some arguments are the elements of a VARIADIC parameter.
  // Higher for each parameter that has its argument's domain, and lower for any other domain.
  int domain_score = 0;
};

// Returns nothing if the arguments of `node` do not fit the parameters by their number and names.
// Only CALL, for which `is_procedure` is set, has arguments for output parameters.
std::optional<Overload> MatchParameters(const Catalog& catalog, const RoutineDefinition& routine,
                                        const ast::FunctionCall& node, bool is_procedure,
                                        std::span<const ObjectId> argument_domain_ids) {
  const size_t argument_count = argument_domain_ids.size();
  const std::vector<RoutineParameter>& parameters = routine.parameters;
  std::list<size_t> open_indexes;
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (is_procedure || parameters[index].IsInput()) open_indexes.push_back(index);
  }
  Overload overload{&routine};
  const size_t positional_count = argument_count - node.argument_names.size();
  for (size_t index = 0; index < argument_count; ++index) {
    const auto match = std::ranges::find_if(open_indexes, [&](size_t candidate) {
      return index < positional_count ||
             (parameters[candidate].name == node.argument_names[index - positional_count] &&
              parameters[candidate].mode != ast::ParameterMode::kVariadic);
    });
    if (match == open_indexes.end()) return std::nullopt;
    const DataType declared = GetDataType(catalog, parameters[*match].type_id);
    const Type type = declared.type.WithoutModifier();
    if (declared.domain_id != 0)
      overload.domain_score += declared.domain_id == argument_domain_ids[index] ? 1 : -1;
    overload.is_expanded = parameters[*match].mode == ast::ParameterMode::kVariadic;
    overload.function.argument_types.push_back(overload.is_expanded ? type.GetElementType() : type);
    overload.parameter_indexes.push_back(*match);
    if (!overload.is_expanded) open_indexes.erase(match);
  }
  if (overload.is_expanded || std::ranges::all_of(open_indexes, [&](size_t index) {
        return parameters[index].default_value != nullptr;
      }))
    return overload;
  return std::nullopt;
}

// Returns the number of `overloads` whose schemas are searched before the built-in functions of
// that name, or nothing if those are not searched.
std::optional<size_t> FindBuiltInIndex(const Catalog& catalog, const AccessContext& access,
                                       const ast::FunctionCall& node,
                                       const std::vector<Overload>& overloads) {
  if (node.routine_id != 0 || !node.argument_names.empty()) return std::nullopt;
  const auto schemas = ListSchemasBeforeBuiltIn(catalog, access, node.name);
  if (!schemas) return std::nullopt;
  return std::ranges::count_if(overloads, [&](const Overload& overload) {
    return std::ranges::count(*schemas, overload.routine->schema_id, &SchemaDefinition::id) > 0;
  });
}

// `overloads` are in the order of the search path. `built_in_index` is from FindBuiltInIndex().
std::vector<const FunctionDefinition*> ListCandidates(const ast::FunctionCall& node,
                                                      const std::vector<Overload>& overloads,
                                                      std::optional<size_t> built_in_index) {
  std::vector<const FunctionDefinition*> candidates;
  if (built_in_index) candidates = FindOverloads(GetBuiltInName(node.name.name));
  for (const Overload& overload : std::span(overloads).first(built_in_index.value_or(0))) {
    std::erase_if(candidates, [&](const FunctionDefinition* built_in) {
      return built_in->argument_types == overload.function.argument_types;
    });
  }
  const size_t built_in_count = candidates.size();
  for (const Overload& overload : overloads) {
    const std::vector<Type>& types = overload.function.argument_types;
    const auto hides = [&](const Overload& other) {
      if (other.function.argument_types != types) return false;
      if (other.domain_score != overload.domain_score)
        return other.domain_score > overload.domain_score;
      return other.routine->schema_id == overload.routine->schema_id
                 ? overload.is_expanded && !other.is_expanded
                 : &other < &overload;
    };
    AddPlanningWork(kNodeVisitCost * overloads.size());
    if (std::ranges::none_of(overloads, hides) &&
        std::ranges::count(std::span(candidates).first(built_in_count), types,
                           &FunctionDefinition::argument_types) == 0)
      candidates.push_back(&overload.function);
  }
  return candidates;
}

}  // namespace

Result<std::vector<const RoutineDefinition*>> StatementBinder::ListNamedRoutines(
    const ast::FunctionCall& node) const {
  if (node.function_id != 0) return std::vector<const RoutineDefinition*>();
  if (node.routine_id == 0)
    return sees_routines_ ? LookUpRoutines(catalog_, *access_, node.name)
                          : std::vector<const RoutineDefinition*>();
  if (const auto* routine = catalog_.Find<RoutineDefinition>(node.routine_id))
    return std::vector{routine};
  // DROP ... CASCADE has not reached this view yet.
  return MakeError(sql_state::kUndefinedFunction, "function {} does not exist", node.name.name);
}

Result<StatementBinder::RoutineCall> StatementBinder::ResolveRoutineCall(
    const ast::FunctionCall& node, Expressions arguments, bool is_procedure) {
  ASSIGN_OR_RETURN(const auto routines, ListNamedRoutines(node));
  if (routines.empty()) return RoutineCall();
  std::vector<ObjectId> domain_ids(arguments.size());
  for (size_t index = 0; index < arguments.size() && arguments.size() == node.arguments.size();
       ++index)
    domain_ids[index] = GetDomainId(node.arguments[index].get());
  std::vector<Overload> overloads;
  for (const RoutineDefinition* routine : routines) {
    if (auto overload = MatchParameters(catalog_, *routine, node, is_procedure, domain_ids))
      overloads.push_back(*std::move(overload));
  }
  for (ExpressionPtr& argument : arguments) argument = RefreshParameter(argument);
  const auto selected = SelectOverload(
      node.name.ToString(),
      ListCandidates(node, overloads, FindBuiltInIndex(catalog_, *access_, node, overloads)),
      GetTypes(arguments));
  // The name can still be that of a type.
  if (selected.GetStatus().HasCode(sql_state::kUndefinedFunction) && node.argument_names.empty())
    return RoutineCall();
  RETURN_IF_ERROR(selected.GetStatus());
  const auto overload = std::ranges::find(overloads, selected->definition,
                                          [](const Overload& entry) { return &entry.function; });
  if (overload == overloads.end()) return RoutineCall();

  const RoutineDefinition& routine = *overload->routine;
  if (routine.IsTrigger() || routine.IsEventTrigger())
    return MakeError(sql_state::kFeatureNotSupported,
                     "trigger functions can only be called as triggers");
  if (routine.is_procedure != is_procedure || node.is_star || node.is_distinct || node.window ||
      node.filter || !node.order_by.empty()) {
    return MakeError(sql_state::kWrongObjectType,
                     "{} is a plain {}, and cannot be called in this way",
                     FormatRoutineSignature(catalog_, *access_, routine), routine.GetKindName());
  }
  // A view addresses fields by index, which ALTER TABLE would change, and could depend on itself.
  if (record_ != nullptr && std::ranges::any_of(routine.dependency_ids, [&](ObjectId id) {
        const auto* type = catalog_.Find<UserTypeDefinition>(id);
        return type != nullptr ? type->IsComposite() : catalog_.FindRelation(id).Exists();
      })) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "a function that takes or returns a composite type or the row type of a "
                     "relation is not supported in a view");
  }
  if (record_ != nullptr) record_->routine_ids[&node] = routine.id;
  RoutineCall call{.routine = &routine, .result = GetResultType(catalog_, routine)};
  has_unknown_domains_ |= call.result.type.id == TypeId::kRecord || call.result.domain_id != 0;
  for (size_t index = 0; index < routine.parameters.size(); ++index) {
    const RoutineParameter& parameter = routine.parameters[index];
    Expressions values;
    for (size_t argument_index = 0; argument_index < arguments.size(); ++argument_index) {
      if (overload->parameter_indexes[argument_index] != index) continue;
      if (parameter.IsOutput()) call.output_argument_indexes.push_back(argument_index);
      ASSIGN_OR_RETURN(
          const ExpressionPtr value,
          resolver_.Coerce(RefreshParameter(arguments[argument_index]),
                           selected->argument_types[argument_index], CoercionContext::kImplicit));
      ASSIGN_OR_RETURN(values.emplace_back(), ResolveObjectName(value));
      // Without the cast, a dump of the view could choose a later overload.
      if (record_ != nullptr && value != arguments[argument_index] &&
          !arguments[argument_index]->type.Is(TypeId::kUnknown) &&
          value->type.GetOid() != arguments[argument_index]->type.GetOid())
        record_->argument_casts[node.arguments[argument_index].get()] = value->type;
    }
    if (parameter.IsOutput() && values.empty()) call.output_argument_indexes.push_back(SIZE_MAX);
    if (!parameter.IsInput()) continue;
    ASSIGN_OR_RETURN(call.inputs.emplace_back(), MakeRoutineInput(parameter, std::move(values)));
  }
  return call;
}

Result<ExpressionPtr> StatementBinder::MakeRoutineInput(const RoutineParameter& parameter,
                                                        Expressions values) {
  if (parameter.mode != ast::ParameterMode::kVariadic && !values.empty())
    return sql::CheckDepth(values[0]);
  // A stored expression would neither follow a later default, nor print the elements as arguments.
  if (keeps_domain_casts_) {
    return MakeError(
        sql_state::kFeatureNotSupported,
        "a call with omitted or variadic arguments is not supported in a stored expression");
  }
  if (values.empty()) return ExpandDomainCasts(catalog_, GetCurrentDefault(catalog_, parameter));
  return resolver_.ResolveArray(std::move(values));
}

Result<ExpressionPtr> StatementBinder::BindRoutineCall(Scope& scope, RoutineCall call) {
  if (inlines_routines_) return InlineRoutineCall(call);
  // A stored call is printed without regard to the collation of its result's domain.
  if (call.result.is_ascii_only && !keeps_domain_casts_) collations_.push_back({Collation::Id::kC});
  if (ExpressionPtr body = TryExpandScalarCall(call)) return body;
  ExpressionPtr value =
      ApplyCallCollation(call, MakeRoutineCall(*call.routine, call.result, std::move(call.inputs)));
  if (call.routine->returns_set) {
    ASSIGN_OR_RETURN(value,
                     AddSetCall(scope, {MakeResultScan(*call.routine, call.result.type), {value}}));
  }
  if (!call.result.IsRow()) return value;
  Expressions fields;
  for (const DataType& field : call.result.fields) fields.push_back(MakeConstant({}, field.type));
  for (const DataType& field : call.result.fields) collations_.push_back(GetCollation(field));
  const ExpressionPtr row =
      PopFieldCollations(MakeRow(std::move(fields), call.result.MakeNullRow().AsRecord().names));
  (call.routine->returns_set ? columns_[value->index].row : routine_rows_[value]) = row;
  return value;
}

Status StatementBinder::ScanRoutine(const Scope& scope, RoutineCall call, const std::string& name,
                                    FunctionScan& scan, Project& fields,
                                    NamedExpressions& columns) {
  if (call.result.type.Is(TypeId::kRecord) && !call.result.IsRow())
    return MakeError(sql_state::kSyntaxError,
                     R"(a column definition list is required for functions returning "record")");
  const ExpressionPtr result = AddColumn(scope, name, call.result.type);
  FunctionScan::Call& added = scan.calls.emplace_back();
  added.function = MakeResultScan(*call.routine, call.result.type);
  added.arguments = {ApplyCallCollation(
      call, MakeRoutineCall(*call.routine, call.result, std::move(call.inputs)))};
  added.columns = {result->index};
  call.result.is_ascii_only |= call.is_ascii_only;
  if (!call.result.IsRow())
    columns.push_back({.name = GetScalarColumnName(*call.routine, name),
                       .expression = result,
                       .collation = GetCollation(call.result)});
  for (size_t index = 0; call.result.IsRow() && index < call.result.fields.size(); ++index) {
    const DataType& field = call.result.fields[index];
    columns.push_back(
        {field.name,
         AddProjection(scope, field.name, MakeRecordField(result, index, field.type), fields)});
    columns.back().collation = GetCollation(field);
  }
  return {};
}

std::string StatementBinder::GetScalarColumnName(const RoutineDefinition& routine,
                                                 const std::string& call_name) {
  // The only output parameter names the column.
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.IsOutput() && !parameter.name.empty()) return parameter.name;
  }
  return call_name;
}

Result<BindResult> StatementBinder::BindInvocation(const ast::Query& query) {
  const ast::Expression& operand = *std::get<ast::Select>(query.body).items[0].expression;
  const bool is_call = query.invocation == ast::Query::Invocation::kCall;
  Scope scope(nullptr);
  scope.clause = {"CALL arguments", 0};
  const RoutineDefinition block{{.id = kInlineRoutineId}};
  RoutineCall call{.routine = &block, .result = {TypeId::kVoid}};
  if (is_call) {
    const auto& node = std::get<ast::FunctionCall>(operand.node);
    // JDBC declares the argument for an OUT parameter as void.
    std::ranges::replace(statement_.parameter_types, Type(TypeId::kVoid), Type());
    const size_t first_collation = collations_.size();
    ASSIGN_OR_RETURN(Expressions arguments, BindList(scope, node.arguments));
    ASSIGN_OR_RETURN(call, ResolveRoutineCall(node, std::move(arguments), /*is_procedure=*/true));
    call.is_ascii_only = HasAsciiOperands(first_collation);
    if (call.routine == nullptr) {
      return MakeErrorAt(operand.position, sql_state::kUndefinedFunction,
                         "procedure {} does not exist for these arguments", node.name.ToString());
    }
  } else {
    call.inputs = {
        MakeConstant(Value::FromString(std::get<ast::Literal>(operand.node).text), TypeId::kText)};
  }
  BoundQuery bound{.plan = MakeSingleRow()};
  FunctionScan scan;
  Project fields;
  RETURN_IF_ERROR(ScanRoutine(scope, call, call.routine->name, scan, fields, bound.columns));
  AddParent(bound.plan, std::move(scan));
  if (!fields.columns.empty()) AddParent(bound.plan, std::move(fields));
  ASSIGN_OR_RETURN(BindResult result, Finish(bound, is_call ? CommandKind::kCall : CommandKind::kDo,
                                             call.result.IsRow()));
  result.output_argument_indexes = std::move(call.output_argument_indexes);
  return result;
}

}  // namespace snapshard::sql
