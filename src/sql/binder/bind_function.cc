#include <algorithm>

#include "sql/binder/statement_binder.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/routine_format.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/registry.h"

namespace snapshard::sql {
namespace {

// The registry has no parameter names. This is the one function that is commonly called with them.
Status ArrangeIntervalArguments(const ast::FunctionCall& node,
                                std::vector<ExpressionPtr>& arguments) {
  static constexpr std::string_view kNames[] = {"years", "months", "weeks", "days",
                                                "hours", "mins",   "secs"};
  const size_t positional_count = arguments.size() - node.argument_names.size();
  std::vector<ExpressionPtr> arranged(arguments.begin(), arguments.begin() + positional_count);
  arranged.resize(std::max(positional_count, std::size(kNames)));
  for (size_t index = 0; index < node.argument_names.size(); ++index) {
    const size_t slot = std::ranges::find(kNames, node.argument_names[index]) - kNames;
    if (slot == std::size(kNames) || arranged[slot] != nullptr) {
      return MakeError(sql_state::kUndefinedFunction,
                       "function make_interval has no unassigned parameter \"{}\"",
                       node.argument_names[index]);
    }
    arranged[slot] = arguments[positional_count + index];
  }
  std::ranges::replace(arranged, nullptr, MakeConstant(Value::FromInteger(0), TypeId::kInt4));
  arguments = std::move(arranged);
  return {};
}

// Checks the clauses of a call against the kind of its function.
Status CheckCallSyntax(const ast::FunctionCall& node, const FunctionDefinition& function) {
  const std::string& name = node.name.name;
  const auto fail = [&](fmt::format_string<const std::string&> format) -> Status {
    return MakeError(sql_state::kWrongObjectType, format, name);
  };
  if (function.IsWindow() && node.window == nullptr) {
    return fail("window function {} requires an OVER clause");
  }
  if (function.IsAggregate()) {
    if (function.is_ordered_set && !node.is_within_group) {
      return fail("WITHIN GROUP is required for ordered-set aggregate {}");
    }
    if (!function.is_ordered_set && node.is_within_group) {
      return fail("{} is not an ordered-set aggregate, so it cannot have WITHIN GROUP");
    }
    if (function.argument_types.empty() && !node.is_star) {
      return fail("{}(*) must be used to call a parameterless aggregate function");
    }
  }
  if (function.IsAggregate() || function.IsWindow()) return {};
  if (node.window != nullptr) {
    return fail("OVER specified, but {} is not a window function nor an aggregate function");
  }
  const char* clause = node.is_star             ? "(*)"
                       : node.is_distinct       ? "DISTINCT"
                       : !node.order_by.empty() ? "ORDER BY"
                       : node.filter != nullptr ? "FILTER"
                                                : nullptr;
  if (clause == nullptr) return {};
  return MakeError(sql_state::kWrongObjectType,
                   "{}{} specified, but {} is not an aggregate function", node.is_star ? name : "",
                   clause, name);
}

// Without arguments, these names are window functions.
bool IsHypotheticalSetCall(const ast::FunctionCall& node) {
  static constexpr std::string_view kNames[] = {"rank", "dense_rank", "percent_rank", "cume_dist"};
  return !node.arguments.empty() && std::ranges::count(kNames, node.name.name) > 0;
}

// The planner's own functions, such as "(unwrap result)", trust their arguments. The text of a
// sequence's row calls "sequence position", which checks its argument and the privilege.
bool IsInternalFunctionName(std::string_view name) {
  return name.find_first_of("( :") != std::string_view::npos && name != "sequence position";
}

// `date(x)` and the like are casts unless a function has that name.
std::optional<Type> FindCastFunctionType(const ast::FunctionCall& node) {
  if (node.arguments.size() != 1 || !FindOverloads(node.name.name).empty()) return std::nullopt;
  const Result<Type> type = ResolveTypeName({.name = node.name});
  return type.IsOk() ? std::optional(*type) : std::nullopt;
}

bool IsSavedCall(const ast::FunctionCall& node) {
  return node.name.name == kSavedCallFunctionName && node.arguments.size() == 2 &&
         node.arguments[0]->GetIf<ast::FunctionCall>() != nullptr &&
         node.arguments[1]->GetIf<ast::Literal>() != nullptr;
}

}  // namespace

using ExpressionResult = Result<ExpressionPtr>;

ExpressionResult StatementBinder::Bind(Scope& scope, const ast::FunctionCall& node) {
  const BindingStart start{references_.size(), columns_.size()};
  const size_t first_collation = collations_.size();
  if (inlines_routines_ && access_->is_restoring && IsSavedCall(node) &&
      IsSuperuser(catalog_, *access_)) {
    const auto& inner = *node.arguments[0]->GetIf<ast::FunctionCall>();
    ASSIGN_OR_RETURN(Expressions inputs, BindArguments(scope, inner));
    ASSIGN_OR_RETURN(RoutineCall call, ResolveRoutineCall(inner, std::move(inputs)));
    if (call.routine == nullptr)
      return MakeError(sql_state::kUndefinedFunction, "function {} does not exist",
                       inner.name.ToString());
    RoutineDefinition saved = *call.routine;
    saved.language = "sql";
    saved.body = "SELECT " + node.arguments[1]->GetIf<ast::Literal>()->text;
    call.routine = &saved;
    call.is_ascii_only = HasAsciiOperands(first_collation);
    return InlineRoutineCall(call);
  }
  ASSIGN_OR_RETURN(const Expressions arguments, BindArguments(scope, node));
  ASSIGN_OR_RETURN(RoutineCall routine_call, ResolveRoutineCall(node, arguments));
  const bool is_ascii_only = routine_call.is_ascii_only = HasAsciiOperands(first_collation);
  if (routine_call.routine != nullptr) return BindRoutineCall(scope, std::move(routine_call));
  if (const auto type = FindCastFunctionType(node);
      type && !arguments[0]->type.Is(TypeId::kRecord) &&
      ExpressionResolver::CanCoerce(arguments[0]->type, *type, CoercionContext::kExplicit)) {
    return resolver_.Coerce(arguments[0], *type, CoercionContext::kExplicit);
  }
  if (arguments.size() == 1 && record_ == nullptr && FindOverloads(node.name.name).empty()) {
    ASSIGN_OR_RETURN(const UserTypeDefinition* type, FindUserType({.name = node.name}));
    if (type != nullptr && !type->is_domain && !type->IsComposite())
      return resolver_.Coerce(arguments[0], type->type, CoercionContext::kExplicit);
  }
  ASSIGN_OR_RETURN(ResolvedCall call, ResolveCall(node, arguments));
  if (is_ascii_only) SelectAsciiVariant(call.function);
  const FunctionDefinition& function = *call.function.definition;
  RETURN_IF_ERROR(CheckOutputCount(
      std::max({scope.aggregates.size(), scope.window_calls.size(), scope.set_calls.size()})));
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (arguments[index]->type.Is(TypeId::kUnknown))
      collations_.push_back(DeriveCollation(call.arguments[index]->type, {}));
  }
  // The keys of ORDER BY and OVER do not affect the collation of the result.
  const ScopedValue clause_collations(collations_, std::vector<Collation>());
  if (node.window != nullptr) return BindWindowCall(scope, node, std::move(call));
  if (function.IsAggregate()) {
    return BindAggregate(scope, node, std::move(call), arguments, start);
  }
  if (function.IsSetReturning()) return AddSetCall(scope, std::move(call));
  return MakeCall(std::move(call.function), std::move(call.arguments));
}

Result<StatementBinder::Expressions> StatementBinder::BindArguments(Scope& scope,
                                                                    const ast::FunctionCall& node) {
  ASSIGN_OR_RETURN(Expressions arguments, BindList(scope, node.arguments));
  // JDBC passes the OUT parameter of a call as an argument of type void.
  if (node.argument_names.empty() && !node.is_within_group) {
    std::erase_if(arguments, [](const ExpressionPtr& argument) {
      return argument->kind == ExpressionKind::kParameter && argument->type.Is(TypeId::kVoid);
    });
  }
  if (node.is_within_group) {
    for (const ast::SortItem& item : node.order_by) {
      ASSIGN_OR_RETURN(arguments.emplace_back(), BindExpression(scope, *item.expression));
    }
  }
  if (node.name.name == "make_interval") {
    RETURN_IF_ERROR(ArrangeIntervalArguments(node, arguments));
  } else if (!node.argument_names.empty()) {
    ASSIGN_OR_RETURN(const auto routines, ListNamedRoutines(node));
    if (!routines.empty() || FindOverloads(node.name.name).empty()) return arguments;
    return MakeError(sql_state::kFeatureNotSupported,
                     "named arguments of function {} are not supported", node.name.name);
  }
  return arguments;
}

Result<ResolvedCall> StatementBinder::ResolveCall(const ast::FunctionCall& node,
                                                  Expressions arguments) {
  // The schema in a resolved call can have been renamed or dropped.
  const std::string schema = node.function_id == 0 ? node.name.schema : "";
  if (!schema.empty() && catalog_.FindSchema(schema) == nullptr) {
    return MakeError(sql_state::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
  }
  if (IsInternalFunctionName(node.name.name)) {
    return MakeError(sql_state::kUndefinedFunction, "function \"{}\" does not exist",
                     node.name.name);
  }
  const bool is_built_in =
      schema.empty() || schema == "pg_catalog" || schema == "information_schema";
  if (is_built_in && IsHypotheticalSetCall(node)) {
    if (!node.is_within_group) {
      return MakeError(sql_state::kWrongObjectType,
                       "WITHIN GROUP is required for ordered-set aggregate {}", node.name.name);
    }
    return MakeError(sql_state::kFeatureNotSupported,
                     "hypothetical-set aggregate {} is not supported", node.name.name);
  }
  for (ExpressionPtr& argument : arguments) argument = RefreshParameter(argument);
  ASSIGN_OR_RETURN(std::string name, node.function_id != 0
                                         ? GetBuiltInName(node.name.name)
                                         : ResolveExtensionFunction(catalog_, node.name));
  if (node.function_id == 0) {
    const Extension* extension = FindFunctionExtension(node.name.name);
    const SchemaDefinition* location = !schema.empty() ? catalog_.FindSchema(schema)
                                       : extension != nullptr
                                           ? FindExtensionSchema(catalog_, extension->name)
                                           : nullptr;
    if (location != nullptr)
      RETURN_IF_ERROR(CheckPrivilege(catalog_, *access_, *location, kUsagePrivilege, "schema"));
  }
  // The caller needs the privilege even within a view.
  if (const SchemaDefinition* location =
          FindFunctionSchema(catalog_, {is_built_in ? "" : schema, node.name.name})) {
    RETURN_IF_ERROR(CheckPrivilege(catalog_, statement_access_,
                                   DescribeExtensionFunction(*location, node.name.name),
                                   kExecutePrivilege, "function"));
    function_grant_ids_.push_back(location->id);
  }
  if (name.empty()) name = is_built_in ? node.name.name : node.name.ToString();
  ASSIGN_OR_RETURN(ResolvedCall call,
                   resolver_.ResolveFunction(name, std::move(arguments), node.function_id));
  if (record_ != nullptr) record_->functions[&node] = call.function.definition;
  RETURN_IF_ERROR(CheckCallSyntax(node, *call.function.definition));
  for (ExpressionPtr& argument : call.arguments) {
    ASSIGN_OR_RETURN(argument, ResolveObjectName(argument));
  }
  return call;
}

ExpressionResult StatementBinder::PrepareKey(ExpressionPtr key, bool is_for_ordering,
                                             ast::Position position) {
  ASSIGN_OR_RETURN(key, resolver_.CoerceUnknownToText(RefreshParameter(key)));
  if (key->type.IsComparable()) return key;
  return MakeErrorAt(position, sql_state::kUndefinedFunction,
                     "could not identify an {} operator for type {}",
                     is_for_ordering ? "ordering" : "equality", key->type.ToString());
}

Status StatementBinder::BindSortKeys(Scope& scope, const std::vector<ast::SortItem>& items,
                                     std::vector<SortKey>& keys) {
  for (const ast::SortItem& item : items) {
    ASSIGN_OR_RETURN(ExpressionPtr key, BindExpression(scope, *item.expression));
    ASSIGN_OR_RETURN(key, PrepareKey(std::move(key), true, item.expression->position));
    keys.push_back({std::move(key), {item.is_descending, item.is_nulls_first}});
  }
  return {};
}

ExpressionResult StatementBinder::BindAggregate(Scope& scope, const ast::FunctionCall& node,
                                                ResolvedCall call, const Expressions& arguments,
                                                BindingStart start) {
  AggregateCall aggregate{.function = std::move(call.function),
                          .arguments = std::move(call.arguments),
                          .is_distinct = node.is_distinct};
  const size_t first_sort_reference = references_.size();
  RETURN_IF_ERROR(BindSortKeys(scope, node.order_by, aggregate.order));
  ASSIGN_OR_RETURN(aggregate.filter, BindCondition(scope, {"FILTER"}, node.filter));
  Expressions inputs = aggregate.arguments;
  if (node.is_distinct) {
    for (const ExpressionPtr& input : inputs) {
      RETURN_IF_ERROR(PrepareKey(input, false, position_).GetStatus());
    }
  }
  for (const SortKey& key : aggregate.order) {
    if (node.is_distinct && !ContainsKey(arguments, key.expression)) {
      return MakeError(sql_state::kInvalidColumnReference,
                       "in an aggregate with DISTINCT, ORDER BY expressions must appear in "
                       "argument list");
    }
    inputs.push_back(key.expression);
  }
  if (aggregate.filter != nullptr) inputs.push_back(aggregate.filter);
  ASSIGN_OR_RETURN(Scope * owner,
                   AssignAggregateScope(scope, inputs, start, "aggregate functions"));
  if (node.is_within_group && access_->is_strict) {
    // PostgreSQL derives the aggregate's level without its direct arguments.
    int level = -1;
    for (const ColumnUse& use : std::span(references_).subspan(first_sort_reference)) {
      if (use.column < start.first_column) level = std::max(level, columns_[use.column].level);
    }
    if (level >= 0 && level < owner->level)
      return MakeError(
          sql_state::kGroupingError,
          "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
  }

  for (const AggregateCall& other : owner->aggregates) {
    if (other.function == aggregate.function && other.is_distinct == aggregate.is_distinct &&
        AreEqual(other.arguments, aggregate.arguments) &&
        AreEqual(other.filter, aggregate.filter) && AreEqual(other.order, aggregate.order) &&
        CanShareCall(*owner, inputs)) {
      return UseAggregate(other.column);
    }
  }
  ExpressionPtr result =
      AddColumn(*owner, node.name.name, aggregate.function.result_type, ColumnKind::kAggregate);
  aggregate.column = result->index;
  owner->aggregates.push_back(std::move(aggregate));
  return UseAggregate(result->index);
}

ExpressionPtr StatementBinder::UseAggregate(ColumnId column) {
  references_.push_back({column, position_});
  return statement_.MakeReference(column);
}

Result<Scope*> StatementBinder::AssignAggregateScope(Scope& scope, const Expressions& inputs,
                                                     BindingStart start,
                                                     std::string_view description) {
  const std::span<ColumnUse> uses = std::span(references_).subspan(start.first_reference);
  // Returns -1 for a column that a subquery of the inputs defines.
  const auto get_level = [&](const ColumnUse& use) {
    const ColumnInfo& info = columns_[use.column];
    const bool is_outside = use.column < start.first_column || info.kind == ColumnKind::kAggregate;
    return is_outside && info.level <= scope.level ? info.level : -1;
  };
  int level = -1;
  for (const ColumnUse& use : uses) level = std::max(level, get_level(use));
  Scope* owner = &scope;
  while (level >= 0 && owner->level > level) owner = owner->parent;
  for (ColumnUse& use : uses) {
    if (get_level(use) != owner->level) continue;
    if (columns_[use.column].kind == ColumnKind::kAggregate) {
      return MakeErrorAt(use.position, sql_state::kGroupingError,
                         "aggregate function calls cannot be nested");
    }
    // For the owner's grouping check, this use is within an aggregate, not within a subquery.
    use.is_aggregated = true;
  }
  for (const ExpressionPtr& input : inputs) {
    if (ContainsKind(input, ColumnKind::kWindow, scope.level)) {
      return MakeError(sql_state::kGroupingError,
                       "aggregate function calls cannot contain window function calls");
    }
    RETURN_IF_ERROR(RejectSetCalls(scope, input, "aggregate function calls"));
  }
  if (owner->clause.Allows(Clause::kAggregates)) return owner;
  return MakeError(sql_state::kGroupingError, "{} are not allowed in {}", description,
                   owner->clause.name);
}

ExpressionResult StatementBinder::AddSetCall(Scope& scope, ResolvedCall call) {
  if (!scope.clause.Allows(Clause::kSetReturningFunctions)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "set-returning functions are not allowed in {}", scope.clause.name);
  }
  const std::vector<OutputColumn> outputs = call.function.GetOutputColumns();
  auto pending = std::ranges::find_if(scope.set_calls, [&](const PendingSetCall& other) {
    return other.call.function == call.function && AreEqual(other.call.arguments, call.arguments) &&
           std::ranges::none_of(call.arguments, [](const ExpressionPtr& argument) {
             return argument->Has(Expression::kVolatile);
           });
  });
  if (pending == scope.set_calls.end()) {
    size_t nesting_level = 0;
    for (const ExpressionPtr& argument : call.arguments) {
      VisitExpression(*argument, [&](const Expression& node) {
        if (node.kind != ExpressionKind::kColumn) return;
        const ColumnInfo& info = columns_[node.index];
        if (info.kind == ColumnKind::kSetCall)
          nesting_level = std::max(nesting_level, info.index + 1);
      });
    }
    FunctionScan::Call scan{.function = call.function, .arguments = std::move(call.arguments)};
    for (const OutputColumn& output : outputs) {
      scan.columns.push_back(
          AddColumn(scope, call.function.definition->name, output.type, ColumnKind::kSetCall)
              ->index);
      columns_.back().index = nesting_level;
    }
    pending = scope.set_calls.insert(pending, {std::move(scan), static_cast<int>(nesting_level)});
  }
  Expressions fields = statement_.MakeReferences(pending->call.columns);
  if (fields.size() == 1) return fields.front();
  std::vector<std::string> names;
  names.reserve(outputs.size());
  for (const OutputColumn& output : outputs) names.push_back(output.name);
  return MakeRow(std::move(fields), names);
}

}  // namespace snapshard::sql
