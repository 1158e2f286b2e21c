#include "sql/binder/view_literals.h"

#include <map>
#include <ranges>
#include <set>

#include "sql/binder/statement_binder.h"
#include "sql/functions/string_functions.h"
#include "sql/parser/tokens.h"
#include "sql/types/enum_type.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

// Returns the constants of the string literals in the query of `view`, by offset. The value of a
// constant of regclass or a similar type is the object's name as text.
Result<std::map<uint32_t, ExpressionPtr>> ListViewLiterals(const ViewDefinition& view,
                                                           const Catalog& catalog) {
  std::map<uint32_t, ExpressionPtr> literals;
  if (view.query_text.find_first_of("'$") == std::string::npos) return literals;
  const AccessContext access{.search_path = {}};
  StatementBinder binder({.catalog = catalog, .access = access, .accepts_invalid_views = true});
  binder.TrackLiterals(view);
  RETURN_IF_ERROR(binder.CheckStoredView({.view = &view}));
  for (const auto& [original, literal] : binder.GetResolver().GetTrackedLiterals()) {
    if (literal.converted != nullptr) literals[literal.position - 1] = literal.converted;
  }
  return literals;
}

// A scalar is its only element.
std::vector<Value> ListElements(const Expression& literal) {
  return literal.type.is_array ? literal.value.AsArray().elements : std::vector{literal.value};
}

// `get_new_text` maps a result of ListViewLiterals() to its new text, or to nothing to keep it.
std::optional<ViewDefinition> ReplaceLiterals(ViewDefinition view, const Catalog& catalog,
                                              const auto& get_new_text) {
  const auto literals = ListViewLiterals(view, catalog);
  if (!literals.IsOk()) return std::nullopt;
  bool is_changed = false;
  for (const auto& [offset, literal] : std::views::reverse(*literals)) {
    const std::optional<std::string> text = get_new_text(*literal);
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

}  // namespace

Status ResolveViewLiterals(ViewDefinition& view, const NameContext& context) {
  ASSIGN_OR_RETURN(const auto literals, ListViewLiterals(view, context.catalog));
  Status status;
  std::set<ObjectId> ids;
  for (const ExpressionPtr& literal : std::views::values(literals)) {
    const Type type = literal->type;
    if (type.id != TypeId::kRegclass && type.id != TypeId::kRegtype &&
        type.id != TypeId::kRegnamespace) {
      continue;
    }
    for (const Value& name : ListElements(*literal)) {
      if (name.IsNull()) continue;
      const Result<ObjectId> id = FindNamedObject(type.id, name.AsString(), context);
      if (!id.IsOk()) status = id.GetStatus();
      // As in PostgreSQL, the elements of an array are no dependencies.
      if (id.IsOk() && !type.is_array && (*id >= kFirstUserObjectId || *id == kPublicSchemaId))
        ids.insert(*id);
    }
  }
  if (auto qualified = UpdateObjectLiterals(view, context, {context.catalog, {.search_path = {}}}))
    view = *std::move(qualified);
  view.named_object_ids.assign(ids.begin(), ids.end());
  view.has_resolved_literals = status.IsOk();
  return status;
}

ViewDefinition ResolveLiteralsByDefaultPath(ViewDefinition view, const Catalog& catalog) {
  AccessContext access{
      .search_path = {catalog.Find<SchemaDefinition>(view.schema_id)->name, view.owner, "public"},
      .is_administrator = true};
  for (const auto* schema : catalog.List<SchemaDefinition>()) {
    if (schema->id != kSystemSchemaId) access.search_path.push_back(schema->name);
  }
  std::ignore = ResolveViewLiterals(view, {catalog, access});  // A read reports the error.
  return view;
}

std::optional<ViewDefinition> UpdateEnumLiterals(ViewDefinition view, Type enum_type,
                                                 const Catalog& catalog) {
  const auto get_new_text = [&](const Expression& literal) -> std::optional<std::string> {
    Type type = literal.type;
    if (type.id != TypeId::kEnum || type.enum_type->oid != enum_type.enum_type->oid) return {};
    type.enum_type = enum_type.enum_type;
    std::string text = FormatValue(type, UpdateEnumLabels(type, literal.value));
    if (text == FormatValue(literal.type, literal.value)) return {};
    return text;
  };
  return ReplaceLiterals(std::move(view), catalog, get_new_text);
}

std::optional<ViewDefinition> UpdateObjectLiterals(ViewDefinition view, const NameContext& source,
                                                   const NameContext& target) {
  const auto get_new_text = [&](const Expression& literal) -> std::optional<std::string> {
    if (!literal.type.IsObjectReference()) return {};
    std::vector<Value> names = ListElements(literal);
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
