#include "sql/catalog/printed_collations.h"

#include <algorithm>

#include "sql/catalog/routine_format.h"
#include "sql/functions/ascii_variants.h"

namespace snapshard::sql {
namespace {

bool IsString(const ExpressionPtr& node) {
  return node->type.GetElementType().GetCategory() == TypeCategory::kString;
}

bool IsAsciiNode(const Expression& node) {
  return FindUnicodeVariant(node.function.definition) != nullptr ||
         IsAsciiCall(node.function.argument_types);
}

bool DependsOnCollation(const Expression& node) {
  if (IsRoutineCall(node) || IsAsciiNode(node)) return true;
  if (!IsInlinedCall(node)) return FindAsciiVariant(node.function.definition) != nullptr;
  bool is_found = false;
  VisitExpression(*node.arguments[1], [&](const Expression& part) {
    is_found |= FindAsciiVariant(part.function.definition) != nullptr;
  });
  return is_found;
}

ExpressionPtr AddClause(ExpressionPtr operand, bool is_ascii_only) {
  static const FunctionDefinition kAsciiClause{.name = R"(COLLATE "C")"};
  static const FunctionDefinition kDefaultClause{.name = R"(COLLATE "default")"};
  const Type type = operand->type;
  return MakeCall({is_ascii_only ? &kAsciiClause : &kDefaultClause, {type}, type},
                  {std::move(operand)});
}

class ClauseWriter {
 public:
  struct Output {
    ExpressionPtr expression;
    bool may_be_ascii_only = false;  // False if its text has the default collation or none.
    bool is_ascii_only = false;      // True only if its text has another collation.
  };

  ClauseWriter(bool needs_explicit_clauses,
               absl::FunctionRef<bool(const Expression&)> has_ascii_collation)
      : needs_explicit_clauses_(needs_explicit_clauses),
        has_ascii_collation_(has_ascii_collation) {}

  // An explicit collation that reaches a parent is always C, so two operands never conflict.
  Output Rewrite(const ExpressionPtr& node, bool is_root) const {
    if (node->kind == ExpressionKind::kCall &&
        node->function.definition->name == kSavedCallFunctionName)
      return RewriteSavedCall(node, is_root);
    std::vector<ExpressionPtr> arguments = node->arguments;
    const auto operands =
        std::span(arguments).subspan(IsRoutineCall(*node) || IsInlinedCall(*node) ? 2 : 0);
    bool may_have_ascii_operand = false;
    bool has_ascii_operand = false;
    for (ExpressionPtr& operand : operands) {
      Output output = Rewrite(operand, /*is_root=*/false);
      operand = std::move(output.expression);
      may_have_ascii_operand |= output.may_be_ascii_only;
      has_ascii_operand |= output.is_ascii_only;
    }
    const bool is_ascii_node = IsAsciiNode(*node);
    const bool needs_default =
        !is_ascii_node && may_have_ascii_operand && DependsOnCollation(*node);
    const bool needs_ascii = is_ascii_node && (needs_explicit_clauses_ || !has_ascii_operand);
    for (ExpressionPtr& operand : operands) {
      if (!IsString(operand) || !(needs_default || needs_ascii)) continue;
      operand = AddClause(operand, needs_ascii);
      if (needs_ascii) break;
    }
    ExpressionPtr result = ReplaceArguments(node, std::move(arguments));
    if (!IsString(node)) return {std::move(result)};
    if (needs_default && !is_root) return {AddClause(result, /*is_ascii_only=*/true), true, true};
    const bool is_ascii_only = is_ascii_node || has_ascii_collation_(*node) ||
                               (has_ascii_operand && node->kind == ExpressionKind::kCast);
    return {std::move(result), is_ascii_only || may_have_ascii_operand, is_ascii_only};
  }

 private:
  // Its first argument must remain a call, so a clause around that goes around `node`.
  Output RewriteSavedCall(const ExpressionPtr& node, bool is_root) const {
    Output output = Rewrite(node->arguments[0], is_root);
    const bool has_clause = !IsInlinedCall(*output.expression);
    const ExpressionPtr call = has_clause ? output.expression->arguments[0] : output.expression;
    output.expression = ReplaceArguments(node, {call, node->arguments[1]});
    if (has_clause) output.expression = AddClause(output.expression, /*is_ascii_only=*/true);
    return output;
  }

  bool needs_explicit_clauses_;
  absl::FunctionRef<bool(const Expression&)> has_ascii_collation_;
};

}  // namespace

bool UsesAsciiVariant(const Expression& expression) {
  bool is_found = false;
  VisitExpression(expression, [&](const Expression& node) { is_found |= IsAsciiNode(node); });
  return is_found;
}

ExpressionPtr AddCollateClauses(const ExpressionPtr& expression, const AccessContext& access,
                                absl::FunctionRef<bool(const Expression&)> has_ascii_collation) {
  const auto is_ascii_only = [&](const Expression& node) {
    // A value of type name has the collation C, unless an operand or a declaration has another.
    return has_ascii_collation(node) ||
           (node.type.id == TypeId::kName && node.kind != ExpressionKind::kColumn &&
            std::ranges::none_of(node.arguments, IsString));
  };
  return ClauseWriter(access.search_path.empty() && !access.is_dumping, is_ascii_only)
      .Rewrite(expression, /*is_root=*/true)
      .expression;
}

}  // namespace snapshard::sql
