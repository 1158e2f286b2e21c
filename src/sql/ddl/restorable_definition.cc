#include "sql/ddl/restorable_definition.h"

#include "sql/binder/stored_views.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/catalog/routine_format.h"
#include "sql/catalog/triggers.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

// A restore checks the expression that it has bound from the printed text, which can have more
// casts than the original one. So the second printed text must be valid too.
constexpr int kReparseCount = 2;

// The position would refer to text that the client did not send.
Error RemovePosition(Error error) {
  error.position = 0;
  return error;
}

// Returns an empty string if `node` is supported.
std::string DescribeUnsupportedNode(const Expression& node, StoredExpressionKind kind) {
  // It has the field names of the time of binding, which SQL cannot express after ALTER TABLE.
  if (node.kind == ExpressionKind::kRow && !DescribeRow(node).names.empty())
    return "a whole-row reference";
  if (node.kind == ExpressionKind::kCall && node.function.definition->name == kRecordFieldFunction)
    return "a field of a computed record";
  // A restore assigns other OIDs, which changes the result for existing rows. A default affects
  // none. Released backups have regtype literals in every kind of expression.
  if (kind == StoredExpressionKind::kDefault || !IsObjectConstant(node) ||
      node.type.Is(TypeId::kRegtype))
    return "";
  return fmt::format("a {} literal", node.type.ToString());
}

std::string_view GetClauseName(StoredExpressionKind kind) {
  if (kind == StoredExpressionKind::kPolicy) return "a policy";
  if (kind == StoredExpressionKind::kCheck) return "a check constraint";
  if (kind == StoredExpressionKind::kDefault) return "a DEFAULT expression";
  return kind == StoredExpressionKind::kGeneration ? "a generated column" : "an index";
}

Status CheckPrintedText(ExpressionPtr expression, StoredExpressionKind kind,
                        const TableDefinition& table, const BindContext& context) {
  for (int count = 0; count < kReparseCount; ++count) {
    ASSIGN_OR_RETURN(const auto statement, ReparseExpression(expression, table, context));
    ASSIGN_OR_RETURN(expression,
                     BindStoredExpression(GetReparsedExpression(*statement), kind, table, context));
  }
  return {};
}

}  // namespace

Result<ast::StatementPointer> ParsePrintedStatement(std::string_view text) {
  const auto statements = ParseStatements(text);
  if (!statements.IsOk()) return RemovePosition(statements.GetStatus().GetError());
  if (const auto* rejected = statements->front()->GetIf<ast::Rejected>()) {
    return RemovePosition(rejected->error);
  }
  return statements->front();
}

RestoreSimulator::RestoreSimulator(const std::string& administrator)
    : access_{.search_path = {},
              .role = administrator,
              .is_administrator = true,
              .is_restoring = true},
      catalog_(*Catalog::Decode({})) {}

Status RestoreSimulator::ApplyStatement(std::string_view text) {
  ASSIGN_OR_RETURN(const auto statement, ParsePrintedStatement(text));
  const EvaluationContext evaluation;
  DdlEditor editor(*catalog_, {access_, evaluation, next_id_});
  RETURN_IF_ERROR(editor.Apply(*statement->GetIf<ast::Ddl>()));
  next_id_ += editor.GetUsedIdCount();
  catalog_ = editor.GetCatalog();
  return {};
}

Result<ast::StatementPointer> ReparseExpression(const ExpressionPtr& expression,
                                                const TableDefinition& table,
                                                const BindContext& context) {
  return ParsePrintedStatement(
      "SELECT " + FormatStoredExpression(context.catalog, context.access, table, expression));
}

const ast::Expression& GetReparsedExpression(const ast::Statement& statement) {
  return *std::get<ast::Select>(statement.GetIf<ast::Query>()->body).items[0].expression;
}

Status CheckExpressionIsRestorable(const ExpressionPtr& expression, StoredExpressionKind kind,
                                   const TableDefinition& table, const BindContext& context) {
  std::string description;
  VisitExpression(*expression, [&](const Expression& node) {
    if (description.empty()) description = DescribeUnsupportedNode(node, kind);
  });
  if (!description.empty()) {
    return MakeError(sql_state::kFeatureNotSupported, "{} is not supported in {}", description,
                     GetClauseName(kind));
  }
  const Status status = CheckPrintedText(expression, kind, table, context);
  if (status.IsOk()) return {};
  // The next backup can save an inlined body again.
  if (context.access.is_restoring &&
      CheckPrintedText(ExpandInlinedCalls(expression), kind, table, context).IsOk())
    return {};
  return MakeError(status.GetError().code,
                   "cannot store {} whose text, with explicit casts and negations, is invalid: {}",
                   GetClauseName(kind), status.GetError().message);
}

Status CheckTriggerIsRestorable(const TriggerDefinition& trigger, const TableDefinition& table,
                                const BindContext& context) {
  const auto statement =
      ParsePrintedStatement(FormatTrigger(context.catalog, context.access, table, trigger));
  Status status = statement.GetStatus();
  if (status.IsOk()) {
    const auto& creation = std::get<ast::CreateTrigger>((*statement)->GetIf<ast::Ddl>()->node);
    status = BindTriggerCondition(*creation.condition, table, context).GetStatus();
  }
  if (status.IsOk()) return {};
  return MakeError(status.GetError().code,
                   "cannot store a trigger whose condition, with explicit casts, is invalid: {}",
                   status.GetError().message);
}

Status CheckViewIsRestorable(const ViewDefinition& view, const BindContext& context) {
  const AccessContext access{
      .search_path = {}, .is_administrator = true, .is_restoring = context.access.is_restoring};
  const auto statement =
      ParsePrintedStatement("CREATE VIEW v AS " + FormatViewQuery(context.catalog, access, view));
  const Status status =
      !statement.IsOk() ? statement.GetStatus()
                        : BindView(std::get<ast::CreateView>((*statement)->GetIf<ast::Ddl>()->node),
                                   {context.catalog, access})
                              .GetStatus();
  if (status.IsOk()) return {};
  return MakeError(status.GetError().code,
                   "cannot store a view whose text, with explicit casts, is invalid: {}",
                   status.GetError().message);
}

}  // namespace snapshard::sql
