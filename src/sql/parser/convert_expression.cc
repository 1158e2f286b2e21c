#include <absl/strings/numbers.h>

#include "sql/parser/ast_traversal.h"
#include "sql/parser/parser.h"
#include "sql/parser/tree_converter.h"

namespace snapshard::sql {
namespace {

void ConvertValueFunction(const SQLValueFunction& node, ast::Expression& output) {
  // In the order of SQLValueFunctionOp.
  static constexpr const char* kNames[] = {
      "current_date", "current_time", "current_time",   "current_timestamp", "current_timestamp",
      "localtime",    "localtime",    "localtimestamp", "localtimestamp",    "current_role",
      "current_user", "user",         "session_user",   "current_catalog",   "current_schema"};
  static_assert(std::size(kNames) == SVFOP_CURRENT_SCHEMA + 1);
  auto& function = output.node.emplace<ast::ValueFunction>();
  function.name = kNames[node.op];
  if (node.typmod >= 0) function.precision = node.typmod;
}

// The options of the end bound are those of the start bound, shifted left by one.
ast::FrameBound::Kind ConvertFrameBoundKind(int options) {
  using enum ast::FrameBound::Kind;
  if ((options & FRAMEOPTION_START_UNBOUNDED_PRECEDING) != 0) return kUnboundedPreceding;
  if ((options & FRAMEOPTION_START_UNBOUNDED_FOLLOWING) != 0) return kUnboundedFollowing;
  if ((options & FRAMEOPTION_START_OFFSET_PRECEDING) != 0) return kPreceding;
  return (options & FRAMEOPTION_START_OFFSET_FOLLOWING) != 0 ? kFollowing : kCurrentRow;
}

// Returns the node's fields, and records its location in `output`.
template <typename Target>
const Target& Locate(const Node* node, ast::Expression& output) {
  output.position = ToPosition(CastNode<Target>(node).location);
  return CastNode<Target>(node);
}

}  // namespace

ast::NameList ConvertNames(const List* names) {
  ast::NameList result;
  for (const Node* name : GetElements(names)) result.push_back(ConvertScalar(name));
  return result;
}

std::string ConvertScalar(const Node* node) {
  switch (node->type) {
    case T_Integer:
      return std::to_string(CastNode<Integer>(node).ival);
    case T_Float:
      return CastNode<Float>(node).fval;
    case T_Boolean:
      return CastNode<Boolean>(node).boolval ? "true" : "false";
    case T_String:
      return CastNode<String>(node).sval;
    case T_A_Star:
      return "*";
    case T_A_Const:
      return ConvertScalar(&CastNode<A_Const>(node).val.node);
    default:
      throw UnexpectedNode{node};
  }
}

TreeConverter::NestingGuard::NestingGuard(TreeConverter& converter) : converter_(converter) {
  if (++converter.depth_ <= kMaxNestingDepth) return;
  converter.Fail(sql_state::kStatementTooComplex,
                 fmt::format("statement is nested more than {} levels deep", kMaxNestingDepth));
}

void TreeConverter::Fail(SqlState code, std::string message, int location) {
  if (HasFailed()) return;
  status_ = Error{.code = code, .message = std::move(message), .position = ToPosition(location)};
}

void TreeConverter::Refuse(std::string_view feature, int location) {
  Fail(sql_state::kFeatureNotSupported, fmt::format("{} is not supported", feature), location);
}

ast::ExpressionPointer TreeConverter::ConvertExpression(const void* node) {
  if (node == nullptr) return nullptr;
  auto output = std::make_unique<ast::Expression>();
  const NestingGuard guard(*this);
  if (!HasFailed()) ConvertExpressionNode(static_cast<const Node*>(node), *output);
  return output;
}

ast::ExpressionList TreeConverter::ConvertExpressions(const List* nodes) {
  ast::ExpressionList expressions;
  expressions.reserve(list_length(nodes));
  for (const Node* node : GetElements(nodes)) expressions.push_back(ConvertExpression(node));
  return expressions;
}

void TreeConverter::ConvertExpressionNode(const Node* node, ast::Expression& output) {
  switch (node->type) {
    case T_A_Const:
      return ConvertLiteral(Locate<A_Const>(node, output), output);
    case T_ColumnRef:
      return ConvertColumnReference(Locate<ColumnRef>(node, output), output);
    case T_A_Expr:
      return ConvertOperator(Locate<A_Expr>(node, output), output);
    case T_FuncCall:
      return ConvertFunctionCall(Locate<FuncCall>(node, output), output);
    case T_CaseExpr:
      return ConvertCase(Locate<CaseExpr>(node, output), output);
    case T_SubLink:
      return ConvertSubquery(Locate<SubLink>(node, output), output);
    case T_A_Indirection:
      return ConvertIndirection(CastNode<A_Indirection>(node), output);
    case T_SQLValueFunction:
      return ConvertValueFunction(Locate<SQLValueFunction>(node, output), output);
    case T_ParamRef:
      ++parameter_count_;
      output.node = ast::Parameter{static_cast<uint32_t>(Locate<ParamRef>(node, output).number)};
      return;
    case T_BoolExpr: {
      const auto& raw = Locate<BoolExpr>(node, output);
      output.node =
          ast::Logical{static_cast<ast::Logical::Kind>(raw.boolop), ConvertExpressions(raw.args)};
      return;
    }
    case T_NullTest: {
      const auto& raw = Locate<NullTest>(node, output);
      output.node = ast::IsTest{ast::IsTest::Kind::kNull, raw.nulltesttype == IS_NOT_NULL,
                                ConvertExpression(raw.arg)};
      return;
    }
    case T_BooleanTest: {
      // BoolTestType alternates plain and negated forms of TRUE, FALSE and UNKNOWN.
      const auto& raw = Locate<BooleanTest>(node, output);
      output.node = ast::IsTest{static_cast<ast::IsTest::Kind>(1 + raw.booltesttype / 2),
                                raw.booltesttype % 2 == 1, ConvertExpression(raw.arg)};
      return;
    }
    case T_TypeCast: {
      const auto& raw = Locate<TypeCast>(node, output);
      // Only `type 'literal'` has a written type but no location. libpg_query accepts `type $1`.
      if (raw.location < 0 && raw.typeName->location >= 0) CastNode<A_Const>(raw.arg);
      auto& cast = output.node.emplace<ast::Cast>();
      cast.operand = ConvertExpression(raw.arg);
      cast.type = ConvertTypeName(*raw.typeName);
      return;
    }
    case T_CollateClause: {
      const auto& raw = Locate<CollateClause>(node, output);
      output.node =
          ast::Collate{ConvertExpression(raw.arg), ConvertCollation(raw.collname, raw.location)};
      return;
    }
    case T_CoalesceExpr:
      output.node = ast::Conditional{ast::Conditional::Kind::kCoalesce,
                                     ConvertExpressions(Locate<CoalesceExpr>(node, output).args)};
      return;
    case T_MinMaxExpr: {
      using enum ast::Conditional::Kind;
      const auto& raw = Locate<MinMaxExpr>(node, output);
      output.node = ast::Conditional{raw.op == IS_GREATEST ? kGreatest : kLeast,
                                     ConvertExpressions(raw.args)};
      return;
    }
    case T_A_ArrayExpr:
      output.node =
          ast::ArrayConstructor{ConvertExpressions(Locate<A_ArrayExpr>(node, output).elements)};
      return;
    case T_RowExpr:
      output.node = ast::RowConstructor{ConvertExpressions(Locate<RowExpr>(node, output).args)};
      return;
    case T_SetToDefault:
      Locate<SetToDefault>(node, output);
      output.node = ast::DefaultValue{};
      return;
    case T_GroupingFunc:
      output.node = ast::GroupingMask{ConvertExpressions(Locate<GroupingFunc>(node, output).args)};
      return;
    case T_CurrentOfExpr:
      return Refuse("WHERE CURRENT OF");
    case T_XmlExpr:
    case T_XmlSerialize:
      return Refuse("XML");
    default:
      throw UnexpectedNode{node};
  }
}

void TreeConverter::ConvertLiteral(const A_Const& node, ast::Expression& output) {
  using enum ast::Literal::Kind;
  auto& literal = output.node.emplace<ast::Literal>();
  if (node.isnull) return;
  const NodeTag tag = node.val.node.type;
  if (tag == T_BitString) {
    auto& cast = output.node.emplace<ast::Cast>();
    cast.operand = ast::MakeNode(ast::Literal{kString, node.val.bsval.bsval});
    cast.type.name = {"pg_catalog", "bit"};
    return;
  }
  literal.kind = tag == T_Integer   ? kInteger
                 : tag == T_Float   ? kNumber
                 : tag == T_Boolean ? kBoolean
                                    : kString;
  literal.text = ConvertScalar(&node.val.node);
}

void TreeConverter::ConvertColumnReference(const ColumnRef& node, ast::Expression& output) {
  auto& reference = output.node.emplace<ast::ColumnReference>();
  for (const Node* field : GetElements(node.fields)) {
    if (field->type == T_A_Star) {
      reference.is_star = true;
    } else {
      reference.names.push_back(ConvertScalar(field));
    }
  }
  RefuseIf(list_length(node.fields) > 3, "a database name in a column reference", node.location);
}

void TreeConverter::ConvertOperator(const A_Expr& node, ast::Expression& output) {
  std::string name = ConvertOperatorName(node.name, node.location);
  ast::ExpressionPointer left = ConvertExpression(node.lexpr);
  switch (node.kind) {
    case AEXPR_OP:
    case AEXPR_LIKE:
    case AEXPR_ILIKE:
    case AEXPR_SIMILAR:
      output.node = ast::Operator{std::move(name), std::move(left), ConvertExpression(node.rexpr)};
      return;
    case AEXPR_OP_ANY:
    case AEXPR_OP_ALL:
      output.node = ast::ArrayComparison{std::move(name), node.kind == AEXPR_OP_ALL,
                                         std::move(left), ConvertExpression(node.rexpr)};
      return;
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      output.node = ast::IsDistinct{node.kind == AEXPR_NOT_DISTINCT, std::move(left),
                                    ConvertExpression(node.rexpr)};
      return;
    case AEXPR_NULLIF: {
      auto& conditional = output.node.emplace<ast::Conditional>();
      conditional.kind = ast::Conditional::Kind::kNullIf;
      conditional.operands.push_back(std::move(left));
      conditional.operands.push_back(ConvertExpression(node.rexpr));
      return;
    }
    case AEXPR_IN:
      output.node = ast::InList{name == "<>", std::move(left),
                                ConvertExpressions(&CastNode<List>(node.rexpr))};
      return;
    case AEXPR_BETWEEN:
    case AEXPR_NOT_BETWEEN:
    case AEXPR_BETWEEN_SYM:
    case AEXPR_NOT_BETWEEN_SYM: {
      const auto bounds = GetElements(&CastNode<List>(node.rexpr));
      output.node =
          ast::Between{name.starts_with("NOT"), name.ends_with("SYMMETRIC"), std::move(left),
                       ConvertExpression(bounds[0]), ConvertExpression(bounds[1])};
      return;
    }
  }
}

void TreeConverter::ConvertFunctionCall(const FuncCall& node, ast::Expression& output) {
  RefuseIf(node.func_variadic, "VARIADIC", node.location);
  auto& call = output.node.emplace<ast::FunctionCall>();
  call.name = ConvertQualifiedName(node.funcname, node.location);
  // libpg_query also accepts `EXTRACT($1 FROM value)`.
  if (node.funcformat == COERCE_SQL_SYNTAX && call.name.name == "extract")
    CastNode<A_Const>(GetElements(node.args)[0]);
  for (const Node* argument : GetElements(node.args)) {
    if (argument->type == T_NamedArgExpr) {
      call.argument_names.emplace_back(CastNode<NamedArgExpr>(argument).name);
      call.arguments.push_back(ConvertExpression(CastNode<NamedArgExpr>(argument).arg));
      continue;
    }
    if (!call.argument_names.empty()) {
      Fail(sql_state::kSyntaxError, "positional argument cannot follow named argument",
           node.location);
    }
    call.arguments.push_back(ConvertExpression(argument));
  }
  call.is_star = node.agg_star;
  call.is_distinct = node.agg_distinct;
  call.is_within_group = node.agg_within_group;
  call.order_by = ConvertSortItems(node.agg_order);
  call.filter = ConvertExpression(node.agg_filter);
  if (node.over != nullptr) {
    call.window = std::make_unique<ast::WindowDefinition>(ConvertWindow(*node.over));
  }
}

void TreeConverter::ConvertCase(const CaseExpr& node, ast::Expression& output) {
  auto& result = output.node.emplace<ast::Case>();
  result.operand = ConvertExpression(node.arg);
  for (const CaseWhen* branch : GetElements<CaseWhen>(node.args)) {
    result.branches.push_back({ConvertExpression(branch->expr), ConvertExpression(branch->result)});
  }
  result.else_result = ConvertExpression(node.defresult);
}

void TreeConverter::ConvertSubquery(const SubLink& node, ast::Expression& output) {
  using enum ast::Subquery::Kind;
  auto& subquery = output.node.emplace<ast::Subquery>();
  if (node.subLinkType == EXISTS_SUBLINK) subquery.kind = kExists;
  if (node.subLinkType == ANY_SUBLINK) subquery.kind = kAny;
  if (node.subLinkType == ALL_SUBLINK) subquery.kind = kAll;
  if (node.subLinkType == ARRAY_SUBLINK) subquery.kind = kArray;
  subquery.operand = ConvertExpression(node.testexpr);
  subquery.operator_name =
      node.operName == nullptr ? "=" : ConvertOperatorName(node.operName, node.location);
  subquery.query = ConvertQuery(node.subselect);
  subquery.query->equivalence_id = AssignEquivalenceId(node);
}

void TreeConverter::ConvertIndirection(const A_Indirection& node, ast::Expression& output) {
  // Each step nests the tree by one level, without a recursive call that would count it.
  const int step_count = list_length(node.indirection);
  depth_ += step_count;
  ast::ExpressionPointer result = ConvertExpression(node.arg);
  const ast::Expression* const operand = result.get();
  for (const Node* step : GetElements(node.indirection)) {
    RefuseIf(step->type == T_A_Star, "expansion of a composite value with .*");
    if (HasFailed()) break;
    auto outer = std::make_unique<ast::Expression>();
    outer->position = result->position;
    if (step->type == T_A_Indices) {
      const auto& indices = CastNode<A_Indices>(step);
      const auto* previous = result.get() == operand ? nullptr : result->GetIf<ast::Subscript>();
      const bool continues_slice = previous != nullptr && previous->is_slice;
      outer->node = ast::Subscript{
          std::move(result), indices.is_slice,
          ConvertExpression(indices.is_slice ? indices.lidx : indices.uidx),
          ConvertExpression(indices.is_slice ? indices.uidx : nullptr), continues_slice};
    } else {
      outer->node = ast::FieldSelection{std::move(result), ConvertScalar(step)};
    }
    result = std::move(outer);
  }
  depth_ -= step_count;
  output = std::move(*result);
}

std::string TreeConverter::ConvertOperatorName(const List* names, int location) {
  ast::QualifiedName name = ConvertQualifiedName(names, location);
  if (!name.schema.empty() && name.schema != "pg_catalog") {
    Fail(sql_state::kUndefinedFunction, "operator does not exist: " + name.ToString(), location);
  }
  return std::move(name.name);
}

std::string TreeConverter::ConvertCollation(const List* names, int location) {
  std::string name = ConvertQualifiedName(names, location).name;
  // Text always sorts bytewise.
  if (name != "default" && name != "C" && name != "POSIX" && name != "ucs_basic") {
    Refuse(fmt::format("collation \"{}\"", name), location);
  }
  return name;
}

ast::QualifiedName TreeConverter::ConvertQualifiedName(const List* names, int location) {
  const auto parts = GetElements(names);
  RefuseIf(parts.size() > 2, "a database name in a qualified name", location);
  return {.schema = parts.size() > 1 ? ConvertScalar(parts[0]) : "",
          .name = ConvertScalar(parts.back()),
          .position = ToPosition(location)};
}

ast::TypeName TreeConverter::ConvertTypeName(const TypeName& node) {
  RefuseIf(node.setof, "SETOF", node.location);
  RefuseIf(list_length(node.arrayBounds) > 1, "a multidimensional array", node.location);
  ast::TypeName type{.name = ConvertQualifiedName(node.names, node.location),
                     .is_array = node.arrayBounds != nullptr};
  for (const Node* modifier : GetElements(node.typmods)) {
    if (modifier->type == T_A_Const && !CastNode<A_Const>(modifier).isnull) {
      modifier = &CastNode<A_Const>(modifier).val.node;
    } else if (modifier->type == T_ColumnRef &&
               list_length(CastNode<ColumnRef>(modifier).fields) == 1) {
      modifier = GetElements(CastNode<ColumnRef>(modifier).fields)[0];
    }
    if (modifier->type != T_Integer && modifier->type != T_Float && modifier->type != T_String) {
      Fail(sql_state::kSyntaxError, "type modifiers must be constants or identifiers",
           node.location);
      break;
    }
    if (!absl::SimpleAtoi(ConvertScalar(modifier), &type.modifiers.emplace_back())) {
      Fail(sql_state::kInvalidTextRepresentation, "type modifiers must be integers", node.location);
      break;
    }
  }
  return type;
}

std::vector<ast::SortItem> TreeConverter::ConvertSortItems(const List* nodes) {
  std::vector<ast::SortItem> items;
  for (const SortBy* node : GetElements<SortBy>(nodes)) {
    bool is_descending = node->sortby_dir == SORTBY_DESC;
    if (node->sortby_dir == SORTBY_USING) {
      const std::string name = ConvertOperatorName(node->useOp, node->location);
      RefuseIf(name != "<" && name != ">", "ORDER BY USING " + name, node->location);
      is_descending = name == ">";
    }
    items.push_back({.expression = ConvertExpression(node->node),
                     .is_descending = is_descending,
                     .is_nulls_first = node->sortby_nulls == SORTBY_NULLS_DEFAULT
                                           ? is_descending
                                           : node->sortby_nulls == SORTBY_NULLS_FIRST});
  }
  return items;
}

ast::WindowDefinition TreeConverter::ConvertWindow(const WindowDef& node) {
  using Unit = ast::WindowDefinition::FrameUnit;
  using Exclusion = ast::WindowDefinition::FrameExclusion;
  const auto has_option = [&](int option) { return (node.frameOptions & option) != 0; };
  ast::WindowDefinition window{
      .name = ToText(node.name),
      .base_name = ToText(node.refname),
      .partition_by = ConvertExpressions(node.partitionClause),
      .order_by = ConvertSortItems(node.orderClause),
      .has_frame = has_option(FRAMEOPTION_NONDEFAULT),
      .start = {ConvertFrameBoundKind(node.frameOptions), ConvertExpression(node.startOffset)},
      .end = {ConvertFrameBoundKind(node.frameOptions >> 1), ConvertExpression(node.endOffset)},
      .position = ToPosition(node.location)};
  if (has_option(FRAMEOPTION_ROWS)) window.unit = Unit::kRows;
  if (has_option(FRAMEOPTION_GROUPS)) window.unit = Unit::kGroups;
  if (has_option(FRAMEOPTION_EXCLUDE_CURRENT_ROW)) window.exclusion = Exclusion::kCurrentRow;
  if (has_option(FRAMEOPTION_EXCLUDE_GROUP)) window.exclusion = Exclusion::kGroup;
  if (has_option(FRAMEOPTION_EXCLUDE_TIES)) window.exclusion = Exclusion::kTies;
  return window;
}

}  // namespace snapshard::sql
