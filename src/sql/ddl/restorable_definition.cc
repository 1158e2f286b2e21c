#include "sql/ddl/restorable_definition.h"

#include <ranges>

#include "sql/binder/view_format.h"
#include "sql/catalog/format.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/enum_type.h"
#include "sql/types/value_io.h"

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
  if (node.kind == ExpressionKind::kRow && !node.value.IsNull()) return "a whole-row reference";
  // A restore assigns other OIDs, which changes the result for existing rows. A default affects
  // none. Released backups have regtype literals in every kind of expression.
  if (kind == StoredExpressionKind::kDefault || !IsObjectConstant(node) ||
      node.type.Is(TypeId::kRegtype))
    return "";
  return fmt::format("a {} literal", node.type.ToString());
}

std::string_view GetClauseName(StoredExpressionKind kind) {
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

// `get_new_text` maps a result of ListViewLiterals() to its new text, or to nothing to keep it.
std::optional<ViewDefinition> ReplaceLiterals(ViewDefinition view, const Catalog& catalog,
                                              const auto& get_new_text) {
  const auto literals = ListViewLiterals({.view = &view}, {catalog, {.search_path = {}}});
  if (!literals.IsOk()) return std::nullopt;
  bool is_changed = false;
  for (const auto& [offset, literal] : std::views::reverse(*literals)) {
    const std::optional<std::string> text = get_new_text(offset, *literal);
    if (!text) continue;
    std::string replacement = QuoteLiteral(*text);
    if (replacement.starts_with('E')) replacement.insert(0, " ");  // A keyword can precede it.
    const size_t old_size = GetLiteralSize(view.query_text, offset);
    view.query_text.replace(offset, old_size, replacement);
    for (ViewReference& reference : view.references) {
      if (reference.text_offset > offset) reference.text_offset += replacement.size() - old_size;
    }
    is_changed = true;
  }
  if (!is_changed) return std::nullopt;
  return view;
}

ViewDefinition FixSessionLiterals(const ViewDefinition& view, const BindContext& context) {
  const auto values = ListViewLiterals({.view = &view}, context);
  if (!values.IsOk()) return view;
  const auto get_new_text = [&](uint32_t offset,
                                const Expression& literal) -> std::optional<std::string> {
    // Without settings, a literal that depends on them remains text.
    const auto value = values->find(offset);
    if (value == values->end() || !literal.type.Is(TypeId::kText) ||
        value->second->type.Is(TypeId::kText))
      return {};
    return FormatValue(value->second->type, value->second->value);
  };
  return ReplaceLiterals(view, context.catalog, get_new_text).value_or(view);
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
    : access_{.role = administrator, .is_administrator = true}, catalog_(*Catalog::Decode({})) {}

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
  return MakeError(status.GetError().code,
                   "cannot store {} whose text, with explicit casts and negations, is invalid: {}",
                   GetClauseName(kind), status.GetError().message);
}

Result<ViewDefinition> RebindView(ViewDefinition view, const BindContext& context) {
  ASSIGN_OR_RETURN(
      const auto statement,
      ParsePrintedStatement("CREATE VIEW v AS " +
                            FormatViewQuery(context.catalog, {.search_path = {}}, view)));
  const auto& creation = std::get<ast::CreateView>(statement->GetIf<ast::Ddl>()->node);
  Result<BoundView> bound = BindView(creation, context);
  if (!bound.IsOk()) return RemovePosition(bound.GetStatus().GetError());
  view.query_text = creation.query_text;
  view.references = std::move(bound->references);
  view.is_legacy = false;
  return FixSessionLiterals(view, context);
}

Result<std::optional<ViewDefinition>> UpdateEnumLiterals(ViewDefinition view, Type enum_type,
                                                         const Catalog& catalog) {
  const auto get_new_label = [&](const Expression& literal) -> std::optional<std::string> {
    Type type = literal.type;
    if (type.id != TypeId::kEnum || type.enum_type->oid != enum_type.enum_type->oid) return {};
    type.enum_type = enum_type.enum_type;
    std::string text = FormatValue(type, UpdateEnumLabels(type, literal.value));
    if (text == FormatValue(literal.type, literal.value)) return {};
    return text;
  };
  bool is_ambiguous = false;
  const auto get_new_text = [&](uint32_t /*offset*/, const Expression& literal) {
    for (const ExpressionPtr& value : literal.arguments)
      is_ambiguous |= get_new_label(*value).has_value();
    return get_new_label(literal);
  };
  const std::string name = view.name;
  std::optional<ViewDefinition> updated = ReplaceLiterals(std::move(view), catalog, get_new_text);
  if (!is_ambiguous) return updated;
  return MakeError(sql_state::kFeatureNotSupported,
                   "renaming a label that view \"{}\" compares with several types is not supported",
                   name);
}

std::optional<ViewDefinition> UpdateObjectLiterals(ViewDefinition view, const NameContext& source,
                                                   const NameContext& target) {
  const auto get_new_text = [&](uint32_t /*offset*/,
                                const Expression& literal) -> std::optional<std::string> {
    if (!literal.type.IsObjectReference()) return {};
    std::vector<Value> names =
        literal.type.is_array ? literal.value.AsArray().elements : std::vector{literal.value};
    bool is_changed = false;
    for (Value& name : names) {
      if (name.IsNull()) continue;
      if (const auto text = TranslateObjectName(literal.type.id, name.AsString(), source, target)) {
        name = Value::FromString(*text);
        is_changed = true;
      }
    }
    if (!is_changed) return {};
    if (!literal.type.is_array) return std::string(names[0].AsString());
    return FormatValue(Type::ArrayOf(TypeId::kText),
                       Value::FromArray(std::move(names), literal.value.AsArray().lower_bound));
  };
  return ReplaceLiterals(std::move(view), source.catalog, get_new_text);
}

}  // namespace snapshard::sql
