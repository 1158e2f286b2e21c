// Functions, procedures, CALL and DO.

#include <absl/strings/ascii.h>

#include <set>

#include "sql/parser/ast_traversal.h"
#include "sql/parser/tree_converter.h"

namespace snapshard::sql {
namespace {

// Returns an empty string for any other kind of object.
std::string GetRoutineKind(ObjectType type) {
  if (type == OBJECT_FUNCTION) return "function";
  if (type == OBJECT_PROCEDURE) return "procedure";
  return type == OBJECT_ROUTINE ? "routine" : "";
}

ast::Query MakeInvocation(ast::Query::Invocation invocation, ast::ExpressionPointer operand) {
  ast::Query query{.invocation = invocation};
  std::get<ast::Select>(query.body).items.push_back({std::move(operand)});
  return query;
}

}  // namespace

std::optional<ast::Ddl> TreeConverter::ConvertRoutineDdl(const Node* node) {
  const auto alter = [&](ObjectType type, const void* object,
                         ast::AlterRoutine change) -> std::optional<ast::Ddl> {
    const std::string kind = GetRoutineKind(type);
    if (kind.empty()) return std::nullopt;
    change.routine = ConvertRoutineName(kind, object);
    return ast::Ddl{std::move(change), "ALTER " + absl::AsciiStrToUpper(kind)};
  };
  switch (node->type) {
    case T_CreateFunctionStmt:
      return ConvertCreateRoutine(CastNode<CreateFunctionStmt>(node));
    case T_AlterFunctionStmt: {
      const auto& raw = CastNode<AlterFunctionStmt>(node);
      return alter(raw.objtype, raw.func, {.options = ConvertRoutineOptions(raw.actions)});
    }
    case T_RenameStmt: {
      const auto& raw = CastNode<RenameStmt>(node);
      return alter(raw.renameType, raw.object, {.new_name = ToText(raw.newname)});
    }
    case T_AlterObjectSchemaStmt: {
      const auto& raw = CastNode<AlterObjectSchemaStmt>(node);
      return alter(raw.objectType, raw.object, {.new_schema = ToText(raw.newschema)});
    }
    case T_AlterOwnerStmt: {
      const auto& raw = CastNode<AlterOwnerStmt>(node);
      return alter(raw.objectType, raw.object, {.new_owner = ConvertRole(*raw.newowner)});
    }
    case T_CommentStmt: {
      const auto& raw = CastNode<CommentStmt>(node);
      auto statement = alter(raw.objtype, raw.object, {.comment = ToText(raw.comment)});
      if (statement) statement->command_tag = "COMMENT";
      return statement;
    }
    case T_DropStmt: {
      const auto& raw = CastNode<DropStmt>(node);
      const std::string kind = GetRoutineKind(raw.removeType);
      if (kind.empty()) return std::nullopt;
      ast::DropRoutines drop{.has_if_exists = raw.missing_ok,
                             .is_cascade = raw.behavior == DROP_CASCADE};
      for (const Node* object : GetElements(raw.objects))
        drop.routines.push_back(ConvertRoutineName(kind, object));
      return ast::Ddl{std::move(drop), "DROP " + absl::AsciiStrToUpper(kind)};
    }
    case T_GrantStmt:
      return ConvertGrantExecution(CastNode<GrantStmt>(node));
    default:
      return std::nullopt;
  }
}

std::optional<ast::Ddl> TreeConverter::ConvertGrantExecution(const GrantStmt& node) {
  const std::string kind = GetRoutineKind(node.objtype);
  if (kind.empty()) return std::nullopt;
  RefuseIf(node.grant_option, "GRANT OPTION");
  RefuseIf(node.grantor != nullptr, "GRANTED BY");
  ast::GrantExecution grant{.is_grant = node.is_grant,
                            .is_all_in_schemas = node.targtype == ACL_TARGET_ALL_IN_SCHEMA,
                            .grantees = ConvertRoles(node.grantees)};
  for (const Node* object : GetElements(node.objects)) {
    grant.routines.push_back(grant.is_all_in_schemas
                                 ? ast::RoutineName{kind, {.name = ConvertScalar(object)}}
                                 : ConvertRoutineName(kind, object));
  }
  for (const AccessPriv* privilege : GetElements<AccessPriv>(node.privileges)) {
    const std::string name = absl::AsciiStrToUpper(ToText(privilege->priv_name));
    if (name != "EXECUTE" || privilege->cols != nullptr)
      Fail(sql_state::kInvalidGrantOperation,
           fmt::format("invalid privilege type {} for {}", name, kind));
  }
  return ast::Ddl{std::move(grant), node.is_grant ? "GRANT" : "REVOKE"};
}

ast::Ddl TreeConverter::ConvertCreateRoutine(const CreateFunctionStmt& node) {
  RefuseIf(node.sql_body != nullptr, "a function body that is not a string");
  ast::CreateRoutine routine{.name = ConvertQualifiedName(node.funcname),
                             .is_procedure = node.is_procedure,
                             .has_or_replace = node.replace,
                             .parameters = ConvertRoutineParameters(node.parameters),
                             .options = ConvertRoutineOptions(node.options)};
  if (node.returnType != nullptr) {
    TypeName element_type = *node.returnType;
    routine.returns_set = std::exchange(element_type.setof, false);
    routine.result_type = ConvertDeclaredType(element_type);
  }
  ast::NameList bodies;
  for (const DefElem* option : GetElements<DefElem>(node.options)) {
    const std::string_view name = option->defname;
    if (name == "language") routine.language = ConvertScalar(option->arg);
    if (name == "as") bodies = ConvertNames(&CastNode<List>(option->arg));
  }
  if (routine.language.empty())
    Fail(sql_state::kInvalidFunctionDefinition, "no language specified");
  RefuseIf(routine.language != "sql" && routine.language != "plpgsql",
           fmt::format("language \"{}\"", routine.language));
  if (bodies.size() == 1) {
    routine.body = std::move(bodies[0]);
  } else {
    Fail(sql_state::kInvalidFunctionDefinition, "exactly one function body must be specified");
  }
  return {std::move(routine), node.is_procedure ? "CREATE PROCEDURE" : "CREATE FUNCTION"};
}

ast::RoutineOptions TreeConverter::ConvertRoutineOptions(const List* nodes) {
  ast::RoutineOptions options;
  std::set<std::string_view> names;
  for (const DefElem* option : GetElements<DefElem>(nodes)) {
    const std::string_view name = option->defname;
    if (name == "set") {
      StatementNode setting = ConvertSet(CastNode<VariableSetStmt>(option->arg));
      auto* variable = std::get_if<ast::SetVariable>(&setting);
      RefuseIf(variable == nullptr, "this SET clause", option->location);
      if (variable != nullptr) options.settings.push_back(std::move(*variable));
      continue;
    }
    if (!names.insert(name).second)
      Fail(sql_state::kSyntaxError, "conflicting or redundant options", option->location);
    RefuseIf(name == "window" || name == "support" || name == "transform",
             fmt::format("function option \"{}\"", name), option->location);
    if (HasFailed() || name == "as") continue;
    const std::string value = ConvertScalar(option->arg);
    if (name == "volatility") options.volatility = value;
    if (name == "parallel") options.parallel_mode = value;
    if (name == "strict") options.is_strict = value == "true";
    if (name == "security") options.is_security_definer = value == "true";
    if (name == "leakproof") options.is_leakproof = value == "true";
    if (name == "cost") options.cost = value;
    if (name == "rows") options.row_count = value;
  }
  return options;
}

std::vector<ast::RoutineParameter> TreeConverter::ConvertRoutineParameters(const List* nodes) {
  std::vector<ast::RoutineParameter> parameters;
  for (const FunctionParameter* node : GetElements<FunctionParameter>(nodes)) {
    const auto mode = static_cast<ast::ParameterMode>(
        node->mode == FUNC_PARAM_DEFAULT ? FUNC_PARAM_IN : node->mode);
    parameters.push_back({ToText(node->name), mode, ConvertDeclaredType(*node->argType),
                          ConvertExpression(node->defexpr)});
  }
  return parameters;
}

ast::DeclaredType TreeConverter::ConvertDeclaredType(const TypeName& node) {
  if (node.pct_type) return {.column = ConvertNames(node.names)};
  return {.type = ConvertTypeName(node)};
}

ast::RoutineName TreeConverter::ConvertRoutineName(const std::string& kind, const void* node) {
  const auto& raw = CastNode<ObjectWithArgs>(node);
  ast::RoutineName routine{kind, ConvertQualifiedName(raw.objname)};
  if (!raw.args_unspecified) routine.parameters = ConvertRoutineParameters(raw.objfuncargs);
  return routine;
}

TreeConverter::StatementNode TreeConverter::ConvertCall(const CallStmt& node) {
  ast::ExpressionPointer operand = ConvertExpression(node.funccall);
  auto* call = HasFailed() ? nullptr : std::get_if<ast::FunctionCall>(&operand->node);
  if (call != nullptr && call->name.name == "snapshard_run_job" &&
      (call->name.schema.empty() || call->name.schema == "pg_catalog"))
    return ConvertRunJob(std::move(*call));
  return MakeInvocation(ast::Query::Invocation::kCall, std::move(operand));
}

ast::RunJob TreeConverter::ConvertRunJob(ast::FunctionCall call) {
  constexpr std::array<std::string_view, 4> kNames = {"name", "table_name", "statement",
                                                      "batch_size"};
  constexpr std::array<const char*, 4> kTypeNames = {"text", "regclass", "text", "int4"};
  constexpr const char* kDefaultBatchSize = "250";
  const size_t positional_count = call.arguments.size() - call.argument_names.size();
  std::array<ast::ExpressionPointer, kNames.size()> arguments;
  bool is_valid = !call.is_distinct && call.order_by.empty();
  for (size_t index = 0; index < call.arguments.size() && is_valid; ++index) {
    const size_t position =
        index < positional_count
            ? index
            : std::ranges::find(kNames, call.argument_names[index - positional_count]) -
                  kNames.begin();
    is_valid = position < arguments.size() && arguments[position] == nullptr;
    if (is_valid) arguments[position] = std::move(call.arguments[index]);
  }
  if (arguments.back() == nullptr)
    arguments.back() = ast::MakeNode(ast::Literal{ast::Literal::Kind::kInteger, kDefaultBatchSize});
  if (!is_valid || std::ranges::any_of(arguments, [](const auto& value) { return !value; })) {
    Fail(sql_state::kUndefinedFunction,
         "snapshard_run_job() takes name, table_name, statement and optionally batch_size");
    return {};
  }
  ast::Query query;
  for (size_t index = 0; index < arguments.size(); ++index) {
    ast::Cast cast{std::move(arguments[index]), {.name = {"pg_catalog", kTypeNames[index]}}};
    std::get<ast::Select>(query.body).items.push_back({ast::MakeNode(std::move(cast))});
  }
  return {std::make_shared<ast::Statement>(
      ast::Statement{std::move(query), text_offset_, static_cast<uint32_t>(text_.size())})};
}

TreeConverter::StatementNode TreeConverter::ConvertDo(const DoStmt& node) {
  ast::NameList bodies;
  for (const DefElem* option : GetElements<DefElem>(node.args)) {
    const std::string value = ConvertScalar(option->arg);
    if (ToText(option->defname) == "language") {
      RefuseIf(value != "plpgsql", fmt::format("DO in language \"{}\"", value));
    } else {
      bodies.push_back(value);
    }
  }
  if (bodies.size() != 1) Fail(sql_state::kSyntaxError, "DO requires exactly one code block");
  if (HasFailed()) return {};
  if (auto statement = ConvertConditionalDdl(bodies[0])) return *std::move(statement);
  return MakeInvocation(ast::Query::Invocation::kDo,
                        ast::MakeNode(ast::Literal{ast::Literal::Kind::kString, bodies[0]}));
}

}  // namespace snapshard::sql
