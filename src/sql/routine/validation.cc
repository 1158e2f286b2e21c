#include "sql/routine/validation.h"

#include "sql/binder/binder.h"
#include "sql/catalog/triggers.h"
#include "sql/expression/resolver.h"
#include "sql/functions/registry.h"
#include "sql/parser/tokens.h"
#include "sql/routine/program_builder.h"
#include "sql/routine/variables.h"

namespace snapshard::sql::program {
namespace {

Status CheckResult(const BindResult& bound, const DataType& result, bool is_strict) {
  std::vector<Type> types;
  types.reserve(bound.columns.size());
  for (const ResultColumn& column : bound.columns) types.push_back(column.type);
  const auto is_assignable = [&](Type source, const DataType& target) {
    return (source.Is(TypeId::kText) && !is_strict) ||
           ExpressionResolver::CanCoerce(source, target.type, CoercionContext::kAssignment);
  };
  const bool is_matching = IsWholeResult(types, result) ? is_assignable(types[0], result)
                           : result.fields.empty()
                               ? result.type.Is(TypeId::kRecord)
                               : std::ranges::equal(types, result.fields, is_assignable);
  if (bound.returns_rows && is_matching) return {};
  return MakeError(sql_state::kInvalidFunctionDefinition,
                   "return type mismatch in function declared to return {}",
                   result.type.ToString());
}

bool IsRowVariable(const Catalog& catalog, const AccessContext& access,
                   const RoutineDefinition& routine, const Program& program, VariableIndex index) {
  using enum Variable::TypeSource;
  while (program.variables[index].type_source == kVariable)
    index = program.variables[index].type_variable;
  const Variable& variable = program.variables[index];
  if (variable.type_source == kParameter)
    return GetDataType(catalog, GetBodyParameters(routine)[index].type_id).type.Is(TypeId::kRecord);
  const Result<ResolvedType> resolved = ResolveDeclaredType(catalog, access, variable.type);
  return resolved.IsOk() && resolved->type.type.Is(TypeId::kRecord);
}

Status CheckVariables(const Catalog& catalog, const AccessContext& access,
                      const RoutineDefinition& routine, const Program& program) {
  if (!access.is_strict) return {};
  if (access.extra_errors.shadowed_variables && !program.shadowing_name.empty())
    return MakeError(sql_state::kDuplicateAlias,
                     R"(variable "{}" shadows a previously defined variable)",
                     program.shadowing_name);
  for (const VariableIndex index : program.diagnostics_variables) {
    if (IsRowVariable(catalog, access, routine, program, index))
      return MakeError(sql_state::kSyntaxError, R"("{}" is not a scalar variable)",
                       program.variables[index].name);
  }
  return {};
}

bool HasOnlyExpressions(const Statement& statement) {
  const auto test_body = [](const auto& node) {
    return std::ranges::all_of(node.body, HasOnlyExpressions);
  };
  return std::visit(
      Overloaded{
          [&](const Block& block) { return block.handlers.empty() && test_body(block); },
          [&](const Conditional& node) { return std::ranges::all_of(node.branches, test_body); },
          [](const Raise& raise) { return raise.level == "exception"; },
          [](const Assignment&) { return true; }, [](const Assertion&) { return true; },
          [](const Return&) { return true; }, [](const auto&) { return false; }},
      statement.node);
}

// The types of the variables are unknown, so a name counts as every function that has it.
bool MayUseSession(const Catalog& catalog, const Query& expression) {
  const std::vector<Token> tokens = ScanTokens(*expression.text);
  // The first token is the SELECT of every expression.
  return std::ranges::any_of(std::span(tokens).subspan(1), [&](const Token& token) {
    const std::string name = GetIdentifier(token);
    return token.Is("select") || token.Is("table") ||
           (token.Is("from") && token.parenthesis_depth == 0 && !(&token - 1)->Is("distinct")) ||
           !catalog.ListRoutines(name).empty() ||
           std::ranges::any_of(FindOverloads(name), [](const FunctionDefinition* function) {
             return function->is_coordinator_only ||
                    std::holds_alternative<AsyncFunction>(function->implementation);
           });
  });
}

}  // namespace

bool IsSelfContained(const Catalog& catalog, const RoutineDefinition& routine) {
  constexpr size_t kMaxAnalyzedBodySize = 8 << 10;  // Planning holds the loop meanwhile.
  if (routine.body.size() > kMaxAnalyzedBodySize) return false;
  const Result<Program> program = ParseProgram(routine.body, GetSignature(routine));
  return program.IsOk() && std::ranges::all_of(program->body, HasOnlyExpressions) &&
         std::ranges::none_of(program->queries,
                              [&](const Query& query) { return MayUseSession(catalog, query); });
}

Signature GetSignature(const RoutineDefinition& routine) {
  Signature signature{
      .name = routine.name,
      .is_sql = routine.language == "sql",
      .has_outputs = std::ranges::any_of(routine.parameters, &RoutineParameter::IsOutput),
      .returns_void =
          routine.IsEventTrigger() || routine.result_type_id == Type(TypeId::kVoid).GetOid(),
      .returns_set = routine.returns_set};
  for (const RoutineParameter& parameter : GetBodyParameters(routine))
    signature.parameters.push_back({parameter.name, parameter.IsInput()});
  return signature;
}

bool IsWholeResult(std::span<const Type> column_types, const DataType& result) {
  if (column_types.size() != 1) return false;
  if (!result.type.Is(TypeId::kRecord)) return true;
  return column_types[0].Is(TypeId::kRecord) &&
         (result.fields.size() != 1 || !result.fields[0].type.Is(TypeId::kRecord));
}

Status ValidateBody(const Catalog& catalog, const AccessContext& access,
                    const RoutineDefinition& routine) {
  ASSIGN_OR_RETURN(const Program program, ParseProgram(routine.body, GetSignature(routine)));
  if (!program.is_sql) return CheckVariables(catalog, access, routine, program);
  if (program.queries.empty() && !GetSignature(routine).returns_void)
    return CheckResult({}, GetResultType(catalog, routine), access.is_strict);
  AccessContext body_access = access;
  for (const StoredSetting& setting : routine.settings) {
    if (setting.name == "search_path") body_access.search_path = setting.items;
  }
  Variables variables(program);
  for (size_t index = 0; index < routine.parameters.size(); ++index)
    variables.Declare(index, GetDataType(catalog, routine.parameters[index].type_id));
  for (size_t index = 0; index < program.queries.size(); ++index) {
    const Query& query = program.queries[index];
    const auto* node = query.node->GetIf<ast::Query>();
    if (node == nullptr) break;  // It may create what the later queries use.
    const QueryInputs inputs = variables.GetInputs(query);
    const VariableNames names = ListVariableNames(program, query, inputs);
    const auto bound = BindQuery(*node, {.catalog = catalog,
                                         .access = body_access,
                                         .parameter_types = inputs.types,
                                         .variables = &names});
    // The privileges that count are those of each call.
    if (bound.GetStatus().HasCode(sql_state::kInsufficientPrivilege)) continue;
    if (!bound.IsOk())
      return AddErrorContext(bound.GetStatus(), fmt::format(R"(SQL function "{}")", routine.name));
    if (std::holds_alternative<ReturnQuery>(program.body[index].node))
      RETURN_IF_ERROR(CheckResult(*bound, GetResultType(catalog, routine), access.is_strict));
  }
  return {};
}

std::optional<std::set<std::string>> ListAssignedColumns(const RoutineDefinition& routine) {
  const Result<Program> program = ParseProgram(routine.body, GetSignature(routine));
  if (!program.IsOk()) return std::nullopt;
  const auto is_new_or_old = [](const Target& target) { return target.variable < 2; };
  for (const Query& query : program->queries) {
    const auto* node = query.node->GetIf<ast::Query>();
    if (node != nullptr && node->invocation == ast::Query::Invocation::kCall) return std::nullopt;
  }
  for (const QueryIndex index : program->returned_values) {
    const Query& query = program->queries[index];
    const auto selects_row = [](const Token& token) {
      constexpr std::string_view kWords[] = {"select",   "new", "old", "null",
                                             "coalesce", "(",   ",",   ")"};
      return std::ranges::any_of(kWords, [&](std::string_view word) { return token.Is(word); });
    };
    if (!std::ranges::all_of(ScanTokens(*query.text), selects_row) ||
        !std::ranges::all_of(query.references, is_new_or_old, &Reference::target))
      return std::nullopt;
  }
  std::set<std::string> names;
  for (const Target& target : program->assigned_targets) {
    if (!is_new_or_old(target)) continue;
    if (target.field.empty()) return std::nullopt;
    names.insert(target.field);
  }
  return names;
}

}  // namespace snapshard::sql::program
