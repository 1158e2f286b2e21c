#include "sql/routine/interpreter.h"

#include "common/query_memory.h"
#include "sql/binder/binder.h"
#include "sql/catalog/routine_calls.h"
#include "sql/catalog/triggers.h"
#include "sql/expression/evaluator.h"
#include "sql/routine/lookahead.h"
#include "sql/routine/type_changes.h"
#include "sql/routine/validation.h"
#include "sql/types/container_text.h"

namespace snapshard::sql::program {
namespace {

constexpr size_t kStatementCost = 100;  // For AddWork().
constexpr size_t kMaxMessageSize = size_t{16} << 20;

// OTHERS omits 0A000, so that no result silently differs from PostgreSQL's.
bool MatchesCondition(SqlState code, SqlState condition) {
  if (condition == sql_state::kSuccessfulCompletion)
    return code != sql_state::kAssertFailure && code != sql_state::kFeatureNotSupported;
  return code == condition || (condition.GetText().ends_with("000") &&
                               code.GetText().starts_with(condition.GetText().substr(0, 2)));
}

const Handler* FindHandler(const Block& block, SqlState code) {
  for (const Handler& handler : block.handlers) {
    if (std::ranges::any_of(handler.conditions, std::bind_front(MatchesCondition, code)))
      return &handler;
  }
  return nullptr;
}

// `name` is an option of RAISE or an item of GET STACKED DIAGNOSTICS, other than the code.
std::string Error::* GetErrorField(std::string_view name) {
  if (name.starts_with("message")) return &Error::message;
  if (name.ends_with("detail")) return &Error::detail;
  if (name.ends_with("hint")) return &Error::hint;
  if (name.ends_with("context")) return &Error::context;
  if (name.starts_with("column")) return &Error::column_name;
  return name.starts_with("table") ? &Error::table_name : &Error::constraint_name;
}

TypedValue MakeText(std::string_view text) { return {Value::FromString(text), TypeId::kText}; }

Error MakeNoHandlerError(std::string_view statement) {
  return MakeError(sql_state::kNoActiveHandler, "{} cannot be used outside an exception handler",
                   statement);
}

// A row of NULLs stands in for a missing one.
Result<TypedValue> GetRow(QueryResult& result, size_t index) {
  Record record{Row(result.types.size()), result.types, result.names, result.ascii_only_indexes};
  if (index < result.rows.GetRowCount()) {
    ASSIGN_OR_RETURN(const RowView row, result.rows.GetRow(index));
    std::ranges::copy(row, record.fields.begin());
  }
  ASSIGN_OR_RETURN(Value value, MakeRecord(std::move(record)));
  TypedValue row{std::move(value), TypeId::kRecord};
  if (index >= result.rows.GetRowCount()) return row;
  if (result.lacks_domains || !result.has_unknown_domains) row.field_domain_ids = result.domain_ids;
  row.may_copy_variable = result.reads_domain_variable;
  return row;
}

TypedValue GetField(const TypedValue& row, size_t index) {
  if (row.value.IsNull() || index >= row.value.AsRecord().fields.size()) return {};
  return {row.value.AsRecord().fields[index], row.value.AsRecord().types[index]};
}

// Returns the first column of the row at `index`.
Result<TypedValue> GetColumn(QueryResult& result, size_t index) {
  ASSIGN_OR_RETURN(const TypedValue row, GetRow(result, index));
  TypedValue column = GetField(row, 0);
  if (result.lacks_domains) column.field_domain_ids = std::span<const ObjectId>();
  column.may_copy_variable = row.may_copy_variable;
  column.domain_id = result.domain_ids[0];
  return column;
}

// Returns null unless `expression`, which belongs to `query`, is `target` with one more element.
ExpressionPtr FindAppendedElement(const Target& target, const Expression& expression,
                                  const Query& query) {
  if (expression.kind != ExpressionKind::kCall || !expression.type.is_array) return nullptr;
  const std::string& name = expression.function.definition->name;
  if (name != "array_append" && name != "array_cat" && name != "||") return nullptr;
  const Expression& array = *expression.arguments[0];
  if (array.kind != ExpressionKind::kParameter || array.index >= query.references.size())
    return nullptr;
  const Target& source = query.references[array.index].target;
  if (source.variable != target.variable || source.field != target.field) return nullptr;
  const ExpressionPtr& suffix = expression.arguments[1];
  if (!suffix->type.is_array) return suffix;
  return suffix->kind == ExpressionKind::kArray && suffix->arguments.size() == 1
             ? suffix->arguments[0]
             : nullptr;
}

class Interpreter {
 public:
  Interpreter(const Program& program, const RoutineDefinition& routine, const DataType& result_type,
              ProgramHost& host)
      : program_(program),
        routine_(routine),
        caller_result_type_(result_type),
        host_(host),
        catalog_(host.GetCallerCatalog()),
        variables_(program, host.IsAsciiCall()) {}

  Task<Result<Value>> RunCall(RowView inputs) {
    if (routine_.is_strict && !routine_.IsTrigger() && std::ranges::any_of(inputs, &Value::IsNull))
      co_return routine_.returns_set ? Value::FromArray({}) : Value();
    const auto& parameters = GetBodyParameters(routine_);
    for (size_t index = 0, input_index = 0; index < parameters.size(); ++index) {
      const RoutineParameter& parameter = parameters[index];
      const DataType type = GetDataType(*catalog_, parameter.type_id);
      CO_RETURN_IF_ERROR(RecordDomains(type));
      variables_.Declare(
          index, routine_.IsTrigger() && type.type.Is(TypeId::kRecord) ? GetResultType() : type);
      if (parameter.IsInput()) CO_RETURN_IF_ERROR(AssignInput(index, inputs[input_index++]));
    }
    for (size_t index = parameters.size(); routine_.IsTrigger() && index < inputs.size();
         index += 2)
      variables_.AddTransitionTable(std::string(inputs[index].AsString()), inputs[index + 1],
                                    GetResultType());
    variables_.Declare(program_.found_variable, {TypeId::kBool});
    SetFound(false);
    if (caller_result_type_.IsRow() && !routine_.IsTrigger())
      declared_row_type_ = sql::GetResultType(*host_.GetCallerCatalog(), routine_);
    CO_RETURN_IF_ERROR(RecordDomains(caller_result_type_));
    CO_RETURN_IF_ERROR(RecordDomains(declared_row_type_));
    CO_RETURN_IF_ERROR(co_await RunStatements(program_.body, /*ends_call=*/true));
    if (returned_value_) CO_RETURN_IF_ERROR(AddReturnedValue(*returned_value_));
    if (routine_.returns_set) co_return Value::FromArray(std::move(results_));
    if (results_.empty() && !program_.is_sql) {
      if (GetResultType().type.Is(TypeId::kVoid)) co_return Value::FromString("");
      CO_RETURN_IF_ERROR(AddOutputs());
    }
    co_return results_.empty()
        ? (routine_.is_procedure ? caller_result_type_.MakeNullRow() : Value())
        : results_[0];
  }

  Error AddLocation(const Status& error) const {
    return AddErrorContext(error, program_.is_sql
                                      ? fmt::format(R"(SQL function "{}")", routine_.name)
                                      : FormatLocation(routine_.name, line_number_));
  }

 private:
  enum class Flow : uint8_t { kNext, kExit, kContinue, kReturn };

  // Where a statement stands in its list.
  struct Position {
    bool IsLast() const { return ends_call && statements.size() == 1; }

    std::span<const Statement> statements;  // From the current one on.
    bool ends_call = false;                 // No statement follows the list.
  };

  // The target of a loop, and the catalog in which the loop's rows were computed.
  struct LoopOrigin {
    DataType target_type;
    std::shared_ptr<const Catalog> catalog;
  };

  const DataType& GetResultType() const {
    return result_type_ ? *result_type_ : caller_result_type_;
  }

  // Precedes each binding of an expression or a query, and each declaration. It does not follow
  // them: their values have the types of the catalog in which they were bound.
  void UpdateTypes() {
    const std::shared_ptr<const Catalog>& catalog = host_.GetCatalog();
    if (catalog == catalog_) [[likely]]
      return;
    const auto old_catalog = std::exchange(catalog_, catalog);
    variables_.UpdateTypes(old_catalog, *catalog_);
    result_type_ = UpdateDataType(caller_result_type_, *host_.GetCallerCatalog(), *catalog_);
  }

  Status RecordDomains(const DataType& type) {
    if (type.domain_id != 0) RETURN_IF_ERROR(host_.RecordDomainUse(type.domain_id));
    for (const DataType& field : type.fields) RETURN_IF_ERROR(RecordDomains(field));
    return {};
  }

  QueryInputs GetInputs(QueryIndex index) {
    UpdateTypes();
    return variables_.GetInputs(program_.queries[index]);
  }

  Task<Result<QueryResult>> RunQuery(std::span<QueryRequest> requests) {
    Result<QueryResult> result =
        co_await host_.RunQuery(requests, [&] { return UpdateInputs(requests); });
    if (!result.IsOk() || result->types.empty()) co_return result;
    if (MayReadFields(requests[0])) {
      result->lacks_domains = false;
      result->has_unknown_domains = true;
    }
    result->reads_domain_variable = ReadsDomainVariable(requests[0]);
    co_return result;
  }

  // The fields of a row variable can be NULL despite their domains, or violate a NOT VALID check.
  bool MayReadFields(const QueryRequest& request) const {
    if (request.dynamic_text) return !request.inputs.values.empty();
    return request.inputs.HasRows() ||
           std::ranges::any_of(program_.queries[request.index].references,
                               [](const Reference& entry) { return !entry.target.field.empty(); });
  }

  bool ReadsDomainVariable(const QueryRequest& request) const {
    return !request.dynamic_text &&
           std::ranges::any_of(program_.queries[request.index].references,
                               [&](const Reference& entry) {
                                 return variables_.GetType(entry.target.variable).domain_id != 0;
                               });
  }

  bool UpdateInputs(std::span<QueryRequest> requests) {
    UpdateTypes();
    bool has_changed = false;
    for (QueryRequest& request : requests) {
      QueryInputs& inputs = request.inputs;
      for (size_t index = 0; index < inputs.values.size(); ++index)
        has_changed |= UpdateEnums(*catalog_, inputs.types[index], inputs.values[index]);
      if (request.dynamic_text) continue;
      has_changed |= inputs.HasRows();
      inputs = GetInputs(request.index);
    }
    return has_changed;
  }

  Task<Status> RunStatements(std::span<const Statement> statements, bool ends_call) {
    AddWork(kStatementCost);
    for (; !statements.empty() && flow_ == Flow::kNext; statements = statements.subspan(1)) {
      AddWork(kStatementCost);
      line_number_ = statements[0].line_number;
      CO_RETURN_IF_ERROR(
          co_await std::visit([&](const auto& node) { return Run(node, {statements, ends_call}); },
                              statements[0].node));
    }
    co_return Status();
  }

  Task<Status> Run(const Block& block, Position position) {
    for (const VariableIndex index : block.variables) CO_RETURN_IF_ERROR(co_await Declare(index));
    CO_RETURN_IF_ERROR(co_await (block.handlers.empty()
                                     ? RunStatements(block.body, position.IsLast())
                                     : RunWithHandlers(block)));
    if (flow_ == Flow::kExit && jump_depth_ == block.depth) flow_ = Flow::kNext;
    co_return Status();
  }

  Task<Status> RunWithHandlers(const Block& block) {
    const auto has_handler = [&](SqlState code) { return FindHandler(block, code) != nullptr; };
    CO_ASSIGN_OR_RETURN(
        const auto caught,
        co_await host_.RunProtected(RunStatements(block.body, /*ends_call=*/false), has_handler));
    if (!caught) co_return Status();
    const Error error = AddLocation(*caught);
    for (const auto& [index, text] :
         {std::pair(block.state_variable, error.code.GetText()),
          std::pair(block.message_variable, std::string_view(error.message))}) {
      variables_.Declare(index, {TypeId::kText});
      CO_RETURN_IF_ERROR(Assign({index}, MakeText(text)));
    }
    MemoryCharge error_charge;
    error_charge.SetSize(std::ssize(error.message) + std::ssize(error.detail) +
                         std::ssize(error.hint));
    const ScopedValue handled_error(handled_error_, &error);
    co_return co_await RunStatements(FindHandler(block, error.code)->body, /*ends_call=*/false);
  }

  Task<Status> Declare(VariableIndex index) {
    using enum Variable::TypeSource;
    const Variable& variable = program_.variables[index];
    TypedValue value;
    UpdateTypes();
    if (variable.initial_value) {
      CO_ASSIGN_OR_RETURN(value, co_await Evaluate(*variable.initial_value));
    }
    if (variable.type_source == kName) {
      CO_ASSIGN_OR_RETURN(ResolvedType resolved,
                          ResolveDeclaredType(*catalog_, host_.GetAccessContext(), variable.type));
      CO_RETURN_IF_ERROR(RecordDomains(resolved.type));
      variables_.Declare(index, std::move(resolved.type));
    } else {
      variables_.Declare(index, variable.type_source == kValue
                                    ? DataType{value.type}
                                    : variables_.GetType(variable.type_variable));
    }
    co_return Assign({index}, value);
  }

  Task<Status> Run(const Assignment& assignment, Position /*position*/) {
    const Target& target = assignment.target;
    if (!target.subscript && variables_.Read(target).type.is_array) {
      CO_ASSIGN_OR_RETURN(const bool is_appended, co_await TryAppend(assignment));
      if (is_appended) co_return Status();
    }
    CO_ASSIGN_OR_RETURN(TypedValue value, co_await Evaluate(assignment.value));
    if (!target.subscript && value.value.GetKind() == ValueKind::kRecord &&
        variables_.Read(target).type.Is(TypeId::kRecord))
      CO_RETURN_IF_ERROR(CheckTargetCount({&target, 1}, value.value.AsRecord().fields.size()));
    if (!target.subscript) co_return Assign(target, value);
    if (!variables_.Read(target).type.is_array)
      co_return MakeError(sql_state::kFeatureNotSupported,
                          "assignment to a subscript is supported only for an array");
    CO_ASSIGN_OR_RETURN(
        const int64_t subscript,
        co_await EvaluateInteger(*target.subscript, "array subscript in assignment"));
    UpdateEnums(*catalog_, value.type, value.value);
    co_return variables_.AssignElement(target, subscript, value, *catalog_,
                                       host_.GetEvaluationContext());
  }

  // Runs `array := array || element` without a copy of the array. Returns false for any other
  // value.
  Task<Result<bool>> TryAppend(const Assignment& assignment) {
    QueryInputs inputs = GetInputs(assignment.value);
    const ExpressionPtr expression = host_.FindExpression(assignment.value, inputs);
    if (expression == nullptr) co_return false;
    const ExpressionPtr appended =
        FindAppendedElement(assignment.target, *expression, program_.queries[assignment.value]);
    if (appended == nullptr) co_return false;
    CO_ASSIGN_OR_RETURN(const TypedValue element, co_await Evaluate(*appended, inputs));
    inputs = {};  // They share the array.
    CO_RETURN_IF_ERROR(variables_.AssignElement(assignment.target, std::nullopt, element, *catalog_,
                                                host_.GetEvaluationContext()));
    co_return true;
  }

  Task<Status> Run(const Conditional& conditional, Position position) {
    if (conditional.operand) CO_RETURN_IF_ERROR(co_await Declare(*conditional.operand));
    for (const Conditional::Branch& branch : conditional.branches) {
      CO_ASSIGN_OR_RETURN(const bool is_taken, co_await TestCondition(branch.condition));
      if (is_taken) co_return co_await RunStatements(branch.body, position.IsLast());
    }
    co_return conditional.is_case ? MakeError(sql_state::kCaseNotFound, "case not found")
                                  : Status();
  }

  Task<Status> Run(const Loop& loop, Position /*position*/) {
    CO_ASSIGN_OR_RETURN(
        const bool has_run,
        co_await std::visit([&](const auto& source) { return RunLoop(loop, source); },
                            loop.source));
    if (!loop.targets.empty()) SetFound(has_run);
    if (flow_ == Flow::kExit && jump_depth_ == loop.depth) flow_ = Flow::kNext;
    co_return Status();
  }

  Task<Status> RunIteration(const Loop& loop) {
    CO_RETURN_IF_ERROR(co_await RunStatements(loop.body, /*ends_call=*/false));
    if (flow_ == Flow::kContinue && jump_depth_ == loop.depth) flow_ = Flow::kNext;
    co_return Status();
  }

  // For a loop with targets, each of these returns whether the body has run.
  Task<Result<bool>> RunLoop(const Loop& loop, const Loop::While& source) {
    while (flow_ == Flow::kNext) {
      CO_ASSIGN_OR_RETURN(const bool continues, co_await TestCondition(source.condition));
      if (!continues) break;
      CO_RETURN_IF_ERROR(co_await RunIteration(loop));
    }
    co_return false;
  }

  Task<Result<bool>> RunLoop(const Loop& loop, const Loop::Range& range) {
    CO_ASSIGN_OR_RETURN(const int64_t first,
                        co_await EvaluateInteger(range.first, "lower bound of FOR loop"));
    CO_ASSIGN_OR_RETURN(const int64_t last,
                        co_await EvaluateInteger(range.last, "upper bound of FOR loop"));
    int64_t step = 1;
    if (range.step) {
      CO_ASSIGN_OR_RETURN(step, co_await EvaluateInteger(*range.step, "BY value of FOR loop"));
    }
    if (step <= 0)
      co_return MakeError(sql_state::kInvalidParameterValue,
                          "BY value of FOR loop must be greater than zero");
    const int64_t sign = range.is_reverse ? -1 : 1;
    for (int64_t value = first; sign * value <= sign * last && flow_ == Flow::kNext;
         value += sign * step) {
      variables_.Declare(loop.targets[0].variable, {TypeId::kInt4});
      CO_RETURN_IF_ERROR(Assign(loop.targets[0], {Value::FromInteger(value), TypeId::kInt4}));
      CO_RETURN_IF_ERROR(co_await RunIteration(loop));
    }
    co_return sign* first <= sign* last;
  }

  Task<Result<bool>> RunLoop(const Loop& loop, const Loop::Elements& source) {
    CO_ASSIGN_OR_RETURN(const TypedValue array, co_await Evaluate(source.array));
    if (array.value.IsNull())
      co_return MakeError(sql_state::kNullValueNotAllowed, "FOREACH expression must not be null");
    if (!array.type.is_array)
      co_return MakeError(sql_state::kDatatypeMismatch,
                          "FOREACH expression must yield an array, not type {}",
                          array.type.ToString());
    const Row& elements = array.value.AsArray().elements;
    const LoopOrigin origin{variables_.GetType(loop.targets[0].variable), catalog_};
    for (size_t index = 0; index < elements.size() && flow_ == Flow::kNext; ++index) {
      TypedValue element{elements[index], array.type.GetElementType()};
      CO_RETURN_IF_ERROR(AssignLoopTargets(loop, std::move(element), origin));
      CO_RETURN_IF_ERROR(co_await RunIteration(loop));
    }
    co_return !elements.empty();
  }

  Task<Result<bool>> RunLoop(const Loop& loop, const Command& command) {
    CO_ASSIGN_OR_RETURN(QueryResult result, co_await RunCommand(command));
    if (!result.returns_rows)
      co_return MakeError(sql_state::kInvalidCursorDefinition,
                          "the query of a FOR loop must return rows");
    const LoopOrigin origin{variables_.GetType(loop.targets[0].variable), catalog_};
    for (size_t index = 0; index < result.rows.GetRowCount() && flow_ == Flow::kNext; ++index) {
      CO_ASSIGN_OR_RETURN(TypedValue row, GetRow(result, index));
      CO_RETURN_IF_ERROR(AssignLoopTargets(loop, std::move(row), origin));
      CO_RETURN_IF_ERROR(co_await RunIteration(loop));
    }
    if (result.row_count == 0) CO_RETURN_IF_ERROR(AssignFirstRow(loop.targets, result));
    co_return result.row_count > 0;
  }

  Status AssignLoopTargets(const Loop& loop, TypedValue value, const LoopOrigin& origin) {
    const Target& target = loop.targets[0];
    if (value.value.GetKind() == ValueKind::kRecord)
      RETURN_IF_ERROR(CheckTargetCount(loop.targets, value.value.AsRecord().fields.size()));
    const bool is_outdated = origin.catalog != catalog_;
    const bool has_old_columns =
        is_outdated && origin.target_type.row_type_id != 0 && target.field.empty();
    if (is_outdated) UpdateEnums(*catalog_, value.type, value.value);
    if (has_old_columns) variables_.Declare(target.variable, origin.target_type);
    Status status =
        value.type.Is(TypeId::kRecord) ? AssignRow(loop.targets, value) : Assign(target, value);
    if (has_old_columns) variables_.UpdateType(target.variable, origin.catalog, *catalog_);
    return status;
  }

  Task<Status> Run(const Jump& jump, Position /*position*/) {
    CO_ASSIGN_OR_RETURN(const bool is_taken, co_await TestCondition(jump.condition));
    if (is_taken) flow_ = jump.is_continue ? Flow::kContinue : Flow::kExit;
    jump_depth_ = jump.depth;
    co_return Status();
  }

  Task<Status> Run(const Return& statement, Position /*position*/) {
    if (statement.value) {
      CO_ASSIGN_OR_RETURN(TypedValue value, co_await Evaluate(*statement.value));
      if (statement.is_next) {
        CO_RETURN_IF_ERROR(AddReturnedValue(value));
      } else {
        returned_value_ = std::move(value);
      }
    } else if (statement.is_next) {
      CO_RETURN_IF_ERROR(AddOutputs());
    }
    if (!statement.is_next) flow_ = Flow::kReturn;
    co_return Status();
  }

  Task<Status> Run(const ReturnQuery& statement, Position position) {
    const Command& command = statement.command;
    if (program_.is_sql && !GetResultType().type.Is(TypeId::kRecord)) {
      const QueryInputs inputs = GetInputs(command.query);
      if (const ExpressionPtr expression = host_.FindExpression(command.query, inputs)) {
        CO_ASSIGN_OR_RETURN(const TypedValue value, co_await Evaluate(*expression, inputs));
        co_return AddResult(value);
      }
    }
    CO_ASSIGN_OR_RETURN(
        QueryResult result,
        co_await RunCommand(command, routine_.returns_set ? QueryRequest::kAllRows : 1,
                            position.IsLast()));
    const bool is_row = program_.is_sql ? !IsWholeResult(result.types, GetResultType())
                                        : GetResultType().type.Is(TypeId::kRecord);
    const auto expected =
        is_row ? std::span<const DataType>(GetResultType().fields) : std::span(&GetResultType(), 1);
    const auto is_matching = [&](Type type, const DataType& field) {
      return program_.is_sql || type.GetOid() == field.type.GetOid();
    };
    if (!result.returns_rows ||
        (expected.empty() ? !GetResultType().type.Is(TypeId::kRecord)
                          : !std::ranges::equal(result.types, expected, is_matching)))
      co_return MakeError(sql_state::kDatatypeMismatch,
                          "structure of query does not match function result type");
    for (size_t index = 0; index < result.rows.GetRowCount(); ++index) {
      CO_ASSIGN_OR_RETURN(const TypedValue value,
                          is_row ? GetRow(result, index) : GetColumn(result, index));
      CO_RETURN_IF_ERROR(AddResult(value));
    }
    row_count_ = result.row_count;
    SetFound(row_count_ > 0);
    co_return Status();
  }

  Task<Status> Run(const Raise& raise, Position /*position*/) {
    if (raise.is_rethrow) {
      if (handled_error_ == nullptr) co_return MakeNoHandlerError("RAISE without parameters");
      host_.RecordRaise(handled_error_->code);
      co_return *handled_error_;
    }
    Error error{.code = raise.code.value_or(sql_state::kSuccessfulCompletion)};
    std::string condition = raise.condition;
    MemoryCharge text_charge;
    for (size_t index = 0; index < raise.message_parts.size(); ++index) {
      error.message += raise.message_parts[index];
      if (index == raise.arguments.size()) break;
      CO_ASSIGN_OR_RETURN(
          const auto text,
          co_await EvaluateText(raise.arguments[index], text_charge, error.message.size()));
      error.message += text.value_or("<NULL>");
    }
    for (const auto& [name, value] : raise.options) {
      CO_ASSIGN_OR_RETURN(const auto text, co_await EvaluateText(value, text_charge));
      if (!text)
        co_return MakeError(sql_state::kNullValueNotAllowed,
                            "RAISE statement option cannot be null");
      if (name == "errcode") {
        CO_ASSIGN_OR_RETURN(error.code, ParseCondition(condition = *text));
      } else {
        error.*GetErrorField(name) = *text;
      }
    }
    if (error.code == sql_state::kSuccessfulCompletion && raise.level == "exception")
      error.code = sql_state::kRaiseException;
    if (error.code == sql_state::kSuccessfulCompletion && raise.level == "warning")
      error.code = sql_state::kWarning;
    if (raise.message_parts.empty() && !raise.options.contains("message"))
      error.message = condition.empty() ? error.code.GetText() : condition;
    if (raise.level != "exception") co_return co_await host_.SendNotice(raise.level, error);
    host_.RecordRaise(error.code);
    co_return error;
  }

  Task<Status> Run(const Assertion& assertion, Position /*position*/) {
    if (!host_.GetAccessContext().checks_assertions) co_return Status();
    CO_ASSIGN_OR_RETURN(const bool holds, co_await TestCondition(assertion.condition));
    if (holds) co_return Status();
    std::optional<std::string> message;
    MemoryCharge text_charge;
    if (assertion.message) {
      CO_ASSIGN_OR_RETURN(message, co_await EvaluateText(*assertion.message, text_charge));
    }
    co_return Error{sql_state::kAssertFailure, message.value_or("assertion failed")};
  }

  Task<Status> Run(const Execution& execution, Position position) {
    const Command& command = execution.command;
    QueryResult result{.command = CommandKind::kSelect, .row_count = 1};
    if (command.is_dynamic) {
      CO_ASSIGN_OR_RETURN(result, co_await RunCommand(command));
    } else {
      UpdateTypes();
      std::vector<QueryRequest> requests =
          !host_.NeedsLookahead() ? std::vector{MakeRequest(program_, variables_, execution)}
                                  : ListCertainRequests(program_, variables_, position.statements,
                                                        position.ends_call, host_);
      // A second row must be found to be reported.
      for (size_t index = 0; index < requests.size() && GetExtraErrors().too_many_rows; ++index)
        requests[index].max_row_count = std::max<uint64_t>(requests[index].max_row_count, 2);
      const ExpressionPtr expression =
          execution.is_perform ? host_.FindExpression(command.query, requests[0].inputs) : nullptr;
      if (expression != nullptr) {
        CO_RETURN_IF_ERROR((co_await Evaluate(*expression, requests[0].inputs)).GetStatus());
      } else {
        if (!program_.is_sql && !program_.reads_row_counts && execution.targets.empty())
          requests[0].deferrable_line_number = line_number_;
        CO_ASSIGN_OR_RETURN(result, co_await RunQuery(requests));
      }
    }
    const bool is_query = result.command && result.command < CommandKind::kCall;
    // As in PostgreSQL, a static CALL or DO leaves ROW_COUNT unchanged.
    if (is_query || !result.command || command.is_dynamic) row_count_ = result.row_count;
    if (is_query && !command.is_dynamic) SetFound(row_count_ > 0);
    if (!execution.targets.empty()) co_return AssignInto(execution, result);
    if (!result.returns_rows || execution.is_perform || command.is_dynamic) co_return Status();
    if (result.command == CommandKind::kCall)
      co_return AssignCallOutputs(program_.queries[command.query], result);
    co_return Error{.code = sql_state::kSyntaxError,
                    .message = "query has no destination for result data",
                    .hint = "Use PERFORM to discard the results of a SELECT."};
  }

  Status AssignInto(const Execution& execution, QueryResult& result) {
    if (!result.returns_rows)
      return MakeError(sql_state::kSyntaxError, "INTO used with a command that cannot return data");
    const bool needs_single_row =
        !execution.command.is_dynamic &&
        (result.command > CommandKind::kSelect || GetExtraErrors().too_many_rows);
    if (execution.is_strict && result.row_count == 0)
      return MakeError(sql_state::kNoDataFound, "query returned no rows");
    if ((execution.is_strict || needs_single_row) && result.row_count > 1)
      return MakeError(sql_state::kTooManyRows, "query returned more than one row");
    if (result.row_count > 0)
      RETURN_IF_ERROR(CheckTargetCount(execution.targets, result.types.size()));
    return AssignFirstRow(execution.targets, result);
  }

  const ExtraChecks& GetExtraErrors() { return host_.GetAccessContext().extra_errors; }

  Status CheckTargetCount(std::span<const Target> targets, size_t field_count) {
    if (!GetExtraErrors().strict_multi_assignment) return {};
    size_t target_count = targets.size();
    if (target_count == 1 && variables_.Read(targets[0]).type.Is(TypeId::kRecord)) {
      const DataType& type = variables_.GetType(targets[0].variable);
      if (!type.IsRow() || !targets[0].field.empty()) return {};
      target_count = type.fields.size();
    }
    if (target_count == field_count) return {};
    return MakeError(sql_state::kDatatypeMismatch,
                     "assignment has {} source fields and {} target fields", field_count,
                     target_count);
  }

  // Without a row, the targets or their fields become NULL.
  Status AssignFirstRow(std::span<const Target> targets, QueryResult& result) {
    const DataType& type = variables_.GetType(targets[0].variable);
    if (result.row_count == 0 && targets.size() == 1 && targets[0].field.empty() && type.IsRow())
      return Assign(targets[0], {type.MakeNullRow(), TypeId::kRecord});
    ASSIGN_OR_RETURN(const TypedValue row, GetRow(result, 0));
    return AssignRow(targets, row);
  }

  Status AssignCallOutputs(const Query& query, QueryResult& result) {
    const auto& select = std::get<ast::Select>(query.node->GetIf<ast::Query>()->body);
    const ast::ExpressionList& arguments =
        select.items[0].expression->GetIf<ast::FunctionCall>()->arguments;
    ASSIGN_OR_RETURN(const TypedValue row, GetRow(result, 0));
    for (size_t index = 0; index < result.types.size(); ++index) {
      const size_t argument_index = result.output_argument_indexes[index];
      const auto* name = argument_index < arguments.size()
                             ? arguments[argument_index]->GetIf<ast::ColumnReference>()
                             : nullptr;
      const auto reference = std::ranges::find(
          query.references, name ? name->names : ast::NameList(), &Reference::names);
      if (reference == query.references.end() ||
          program_.variables[reference->target.variable].is_constant) {
        return MakeError(sql_state::kSyntaxError,
                         R"(the argument for the output parameter "{}" is not writable)",
                         result.names[index]);
      }
      RETURN_IF_ERROR(Assign(reference->target, GetField(row, index)));
    }
    return {};
  }

  Task<Status> Run(const Diagnostics& diagnostics, Position /*position*/) {
    if (diagnostics.is_stacked && handled_error_ == nullptr)
      co_return MakeNoHandlerError("GET STACKED DIAGNOSTICS");
    for (const auto& [target, name] : diagnostics.items) {
      CO_RETURN_IF_ERROR(Assign(
          target, !diagnostics.is_stacked
                      ? TypedValue{Value::FromInteger(row_count_), TypeId::kInt8}
                  : name == "returned_sqlstate" ? MakeText(handled_error_->code.GetText())
                                                : MakeText(handled_error_->*GetErrorField(name))));
    }
    co_return Status();
  }

  Task<Result<QueryResult>> RunCommand(const Command& command,
                                       uint64_t max_row_count = QueryRequest::kAllRows,
                                       bool is_last = false) {
    QueryRequest request{
        .index = command.query, .max_row_count = max_row_count, .is_last = is_last};
    MemoryCharge text_charge;
    if (command.is_dynamic) {
      CO_ASSIGN_OR_RETURN(request.dynamic_text, co_await EvaluateText(command.query, text_charge));
      if (!request.dynamic_text)
        co_return MakeError(sql_state::kNullValueNotAllowed,
                            "query string argument of EXECUTE is null");
    } else {
      request.inputs = GetInputs(command.query);
    }
    for (const QueryIndex argument : command.arguments) {
      CO_ASSIGN_OR_RETURN(TypedValue value, co_await Evaluate(argument));
      request.inputs.values.push_back(std::move(value.value));
      request.inputs.types.push_back(value.type.WithoutModifier());
    }
    if (command.is_dynamic) UpdateInputs({&request, 1});  // An argument may have run a query.
    co_return co_await RunQuery({&request, 1});
  }

  Task<Result<TypedValue>> Evaluate(const Expression& expression, const QueryInputs& inputs) {
    EvaluationContext context = host_.GetEvaluationContext();
    context.parameters = inputs.values;
    CO_ASSIGN_OR_RETURN(Value value, co_await EvaluateAsync(expression, {}, context));
    co_return TypedValue{std::move(value), expression.type};
  }

  Task<Result<TypedValue>> Evaluate(QueryIndex index) {
    QueryRequest request{.index = index, .inputs = GetInputs(index), .max_row_count = 2};
    if (const ExpressionPtr expression = host_.FindExpression(index, request.inputs)) {
      CO_ASSIGN_OR_RETURN(TypedValue value, co_await Evaluate(*expression, request.inputs));
      if (expression->kind == ExpressionKind::kRow && !MayReadFields(request)) {
        value.field_domain_ids = std::span<const ObjectId>();
        value.may_copy_variable =
            ReadsDomainVariable(request) || !ListCalledRoutines(expression).empty();
      }
      co_return value;
    }
    CO_ASSIGN_OR_RETURN(QueryResult result, co_await RunQuery({&request, 1}));
    if (result.types.size() != 1)
      co_return MakeError(sql_state::kSyntaxError, "query returned {} columns",
                          result.types.size());
    if (result.row_count > 1)
      co_return MakeError(sql_state::kCardinalityViolation, "query returned more than one row");
    co_return GetColumn(result, 0);
  }

  // A missing condition holds.
  Task<Result<bool>> TestCondition(std::optional<QueryIndex> index) {
    if (!index) co_return true;
    CO_ASSIGN_OR_RETURN(const TypedValue value, co_await Evaluate(*index));
    CO_ASSIGN_OR_RETURN(const Value truth, Convert(value, {TypeId::kBool}));
    co_return truth.IsTrue();
  }

  Task<Result<int64_t>> EvaluateInteger(QueryIndex index, std::string_view description) {
    CO_ASSIGN_OR_RETURN(const TypedValue value, co_await Evaluate(index));
    if (value.value.IsNull())
      co_return MakeError(sql_state::kNullValueNotAllowed, "{} cannot be null", description);
    CO_ASSIGN_OR_RETURN(const Value number, Convert(value, {TypeId::kInt4}));
    co_return number.AsInteger();
  }

  // `prefix_size` bytes precede the result in its message.
  // Adds the text to `charge`, since its caller may hold it during nested calls.
  Task<Result<std::optional<std::string>>> EvaluateText(QueryIndex index, MemoryCharge& charge,
                                                        size_t prefix_size = 0) {
    CO_ASSIGN_OR_RETURN(const TypedValue value, co_await Evaluate(index));
    if (value.value.IsNull()) co_return std::nullopt;
    std::string text = FormatValue(value.type, value.value, host_.GetEvaluationContext().settings);
    charge.AddSize(std::ssize(text));
    AddWork(text.size());
    if (prefix_size + text.size() <= kMaxMessageSize) co_return text;
    co_return MakeError(sql_state::kProgramLimitExceeded,
                        "text of RAISE, ASSERT or EXECUTE exceeds the limit of {} bytes",
                        kMaxMessageSize);
  }

  Result<Value> Convert(const TypedValue& value, const DataType& type) {
    return ConvertValue(value, type, *catalog_, host_.GetEvaluationContext());
  }

  Status Assign(const Target& target, const TypedValue& value) {
    return variables_.Assign(target, value, *catalog_, host_.GetEvaluationContext());
  }

  // All rows have the type `record`, so the binder has not checked their fields.
  Status AssignInput(VariableIndex index, const Value& value) {
    const DataType& type = variables_.GetType(index);
    RETURN_IF_ERROR(CheckFieldCount(value, type));
    return Assign({index}, {value, type.type.WithoutModifier()});
  }

  static Status CheckFieldCount(const Value& value, const DataType& type) {
    if (!type.IsRow() || value.IsNull() ||
        (value.GetKind() == ValueKind::kRecord &&
         value.AsRecord().fields.size() == type.fields.size()))
      return {};
    return MakeError(sql_state::kDatatypeMismatch,
                     "value does not match the expected row type, which has {} fields",
                     type.fields.size());
  }

  Status AssignRow(std::span<const Target> targets, const TypedValue& row) {
    if (targets.size() == 1 && variables_.Read(targets[0]).type.Is(TypeId::kRecord))
      return Assign(targets[0], row);
    for (size_t index = 0; index < targets.size(); ++index)
      RETURN_IF_ERROR(Assign(targets[index], GetField(row, index)));
    return {};
  }

  void SetFound(bool is_found) {
    CHECK_OK(Assign({program_.found_variable}, {Value::FromBool(is_found), TypeId::kBool}));
  }

  // As in PostgreSQL, RETURN and RETURN NEXT convert no field of a row.
  Status AddReturnedValue(const TypedValue& value) {
    const auto has_type = [](Type type, const DataType& field) {
      return type.GetOid() == field.type.GetOid();
    };
    if (value.value.GetKind() == ValueKind::kRecord && GetResultType().IsRow() && !result_type_ &&
        !routine_.IsTrigger() && host_.GetAccessContext().is_strict &&
        !std::ranges::equal(value.value.AsRecord().types, GetResultType().fields, has_type))
      return MakeError(sql_state::kDatatypeMismatch,
                       "returned record type does not match expected record type");
    return AddResult(value);
  }

  Status AddResult(const TypedValue& value) {
    RETURN_IF_ERROR(CheckFieldCount(value.value, GetResultType()));
    // A NULL that has the domain already, as that of an outer join, is not checked.
    const bool is_domain_null =
        value.value.IsNull() && value.domain_id == GetResultType().domain_id;
    ASSIGN_OR_RETURN(Value result, is_domain_null ? Value() : Convert(value, GetResultType()));
    if (result_type_ && !result.IsNull()) [[unlikely]] {
      ASSIGN_OR_RETURN(result, ConvertForCaller(result));
    }
    if (result.GetKind() == ValueKind::kRecord) {
      RETURN_IF_ERROR(CheckFieldDomains(result.AsRecord(), declared_row_type_, value, *catalog_,
                                        host_.GetEvaluationContext()));
    }
    results_.push_back(std::move(result));
    result_charge_.SetSize(static_cast<int64_t>(results_.capacity() * sizeof(Value)));
    AddWork(kStatementCost);
    return {};
  }

  // Gives `result`, and each of its output parameters, the columns that the caller expects.
  Result<Value> ConvertForCaller(const Value& result) {
    if (result_type_->row_type_id != 0)
      return SelectCallerFields(result, *result_type_, caller_result_type_);
    if (caller_result_type_.row_type_id != 0 || !caller_result_type_.IsRow() ||
        routine_.IsTrigger())
      return result;
    const Catalog& caller_catalog = *host_.GetCallerCatalog();
    const DataType declared = sql::GetResultType(caller_catalog, routine_);
    Record outputs = result.AsRecord();
    for (size_t index = 0; index < std::min(declared.fields.size(), outputs.fields.size());
         ++index) {
      const DataType& type = declared.fields[index];
      if (type.row_type_id == 0 || outputs.fields[index].IsNull()) continue;
      ASSIGN_OR_RETURN(outputs.fields[index],
                       SelectCallerFields(outputs.fields[index],
                                          UpdateDataType(type, caller_catalog, *catalog_), type));
    }
    return MakeRecord(std::move(outputs));
  }

  Result<Value> SelectCallerFields(const Value& value, const DataType& current_type,
                                   const DataType& caller_type) {
    if (!caller_type.IsRow() || !current_type.IsRow()) return value;
    RETURN_IF_ERROR(CheckFieldCount(value, current_type));
    const Record& row = value.AsRecord();
    const auto indexes =
        MapFields({current_type, *catalog_}, {caller_type, *host_.GetCallerCatalog()});
    Record result = caller_type.MakeNullRow().AsRecord();
    for (size_t index = 0; index < indexes.size(); ++index) {
      const Type type = result.types[index];
      if (!indexes[index] || row.types[*indexes[index]].GetOid() != type.GetOid()) {
        if (!catalog_->HasUncommittedChange()) return MakeConcurrentSchemaChangeError();
        return MakeError(sql_state::kDatatypeMismatch,
                         R"(column "{}" of the function's result type was dropped or changed)",
                         result.names[index]);
      }
      result.fields[index] = row.fields[*indexes[index]];
    }
    return MakeRecord(std::move(result));
  }

  Status AddOutputs() {
    Record outputs;
    for (size_t index = 0; index < routine_.parameters.size(); ++index) {
      if (!routine_.parameters[index].IsOutput()) continue;
      TypedValue output = variables_.Read({index});
      outputs.fields.push_back(std::move(output.value));
      outputs.types.push_back(output.type);
    }
    if (outputs.fields.empty())
      return MakeError(sql_state::kNoReturnStatement,
                       "control reached end of function without RETURN");
    if (outputs.fields.size() == 1 && !routine_.is_procedure)
      return AddResult({outputs.fields[0], outputs.types[0]});
    return AddResult({Value::FromRecord(std::move(outputs)), TypeId::kRecord});
  }

  const Program& program_;
  const RoutineDefinition& routine_;
  const DataType& caller_result_type_;
  ProgramHost& host_;
  // The variables and `result_type_` have the types of this catalog.
  std::shared_ptr<const Catalog> catalog_;
  std::optional<DataType> result_type_;  // Empty until the catalog changes.
  DataType declared_row_type_;  // Unlike a row in `caller_result_type_`, it has the domains.
  Variables variables_;
  std::optional<TypedValue> returned_value_;  // As in PostgreSQL, no handler covers its conversion.
  Row results_;
  MemoryCharge result_charge_;
  Flow flow_ = Flow::kNext;
  ScopeDepth jump_depth_ = 0;  // The target of kExit or kContinue.
  const Error* handled_error_ = nullptr;
  uint64_t row_count_ = 0;
  size_t line_number_ = 0;
};

}  // namespace

std::string FormatLocation(std::string_view routine_name, size_t line_number) {
  return fmt::format("PL/pgSQL function {} line {}", routine_name, line_number);
}

Task<Result<Value>> RunProgram(const Program& program, const RoutineDefinition& routine,
                               RowView inputs, const DataType& result_type, ProgramHost& host) {
  Interpreter interpreter(program, routine, result_type, host);
  Result<Value> result = co_await interpreter.RunCall(inputs);
  if (result.IsOk()) co_return result;
  co_return interpreter.AddLocation(result.GetStatus());
}

}  // namespace snapshard::sql::program
