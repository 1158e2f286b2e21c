#include "sql/binder/text_views.h"

#include <re2/re2.h>

#include <algorithm>

#include "common/functional.h"
#include "sql/binder/query_resolution.h"
#include "sql/expression/overload_resolution.h"
#include "sql/parser/ast_traversal.h"
#include "sql/parser/parser.h"
#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

constexpr std::string_view kWholeRowAlias = "whole row";
// That of a column which was dropped before a backup.
constexpr ColumnPosition kMissingPosition = kMaxColumnCount;

const AccessContext kAdministrator{.is_administrator = true};

// Returns null unless `query` is `SELECT ... FROM item alias`, without any other clause.
ast::Select* MatchPlainSelect(ast::Query& query, std::string_view alias) {
  auto* select = std::get_if<ast::Select>(&query.body);
  if (select == nullptr || select->from.size() != 1 || select->from[0]->alias.name != alias)
    return nullptr;
  const bool has_other_clause = !query.with.empty() || !query.order_by.empty() || query.limit ||
                                query.offset || !query.locking.empty() || select->is_distinct ||
                                select->where || select->has_group_by || select->having ||
                                !select->windows.empty();
  return has_other_clause ? nullptr : select;
}

std::set<std::string> ListCommonTableNames(ast::Query& query) {
  std::set<std::string> names;
  ast::VisitTree(query,
                 [&](const ast::CommonTableExpression& table) { names.insert(table.name.name); });
  return names;
}

std::optional<ast::RelationReference> FindRelationReference(
    const ast::FromItem& item, const std::set<std::string>& common_table_names,
    const BindContext& context) {
  if (const auto* reference = std::get_if<ast::RelationReference>(&item.node)) return *reference;
  const auto* name = std::get_if<ast::QualifiedName>(&item.node);
  if (name == nullptr || (name->schema.empty() && common_table_names.contains(name->name)))
    return std::nullopt;
  const Result<Relation> relation = ResolveRelation(context.catalog, context.access, *name);
  if (!relation.IsOk()) return std::nullopt;
  ast::RelationReference reference{relation->GetId(), *name};
  for (ColumnPosition position = 0; position < kMaxColumnCount; ++position) {
    const std::string* column_name = relation->FindColumnName(position);
    if (column_name == nullptr) continue;
    reference.positions.push_back(position);
    reference.former_column_names.push_back(*column_name);
  }
  return reference;
}

void RemoveWholeRowSubquery(ast::FromItem& item, const std::set<std::string>& common_table_names,
                            const BindContext& context) {
  const auto* table = std::get_if<ast::DerivedTable>(&item.node);
  const ast::Select* select =
      table == nullptr ? nullptr : MatchPlainSelect(*table->query, kWholeRowAlias);
  if (select == nullptr) return;
  std::optional<ast::RelationReference> source =
      FindRelationReference(*select->from[0], common_table_names, context);
  const ast::NameList& aliases = select->from[0]->alias.column_names;
  if (!source || aliases.size() > source->former_column_names.size()) return;
  ast::NameList& names = source->former_column_names;
  std::ranges::copy(aliases, names.begin());

  ast::RelationReference result{source->id, source->written_name};
  for (const ast::SelectItem& output : select->items) {
    const auto* literal = output.expression->GetIf<ast::Literal>();
    if (literal != nullptr && literal->kind == ast::Literal::Kind::kNull && !output.alias.empty()) {
      result.positions.push_back(kMissingPosition);
      result.former_column_names.push_back(output.alias);
      continue;
    }
    const auto* column = output.expression->GetIf<ast::ColumnReference>();
    if (column == nullptr || column->is_star || column->names.size() != 1) return;
    const auto name = std::ranges::find(names, column->names[0]);
    if (name == names.end()) return;
    result.positions.push_back(source->positions[name - names.begin()]);
    result.former_column_names.push_back(output.alias.empty() ? *name : output.alias);
  }
  item.node = std::move(result);
}

// Release 0.1.0 printed a table whose columns had changed as a subquery without kWholeRowAlias,
// which cannot be told from a written one. Only their whole rows differ. `query` is resolved.
bool UsesRowOfPlainSubquery(ast::Query& query) {
  std::set<uint32_t> range_ids;
  ast::VisitTree(query, [&](const ast::FromItem& item) {
    const auto* table = std::get_if<ast::DerivedTable>(&item.node);
    const ast::Select* select = table == nullptr ? nullptr : MatchPlainSelect(*table->query, "");
    if (select != nullptr && std::holds_alternative<ast::RelationReference>(select->from[0]->node))
      range_ids.insert(item.range_id);
  });
  bool is_used = false;
  ast::VisitTree(query, [&](const ast::RangeColumn& column) {
    is_used |= column.index == ast::RangeColumn::kWholeRow && range_ids.contains(column.range_id);
  });
  return is_used;
}

void ApplyReferences(ast::Query& query, const ViewDefinition& view, const Catalog& catalog) {
  std::map<ast::Position, const ViewReference*> references;
  for (const ViewReference& reference : view.references)
    references[reference.text_offset + 1] = &reference;
  const auto resolve_relation = [&](ast::FromItem& item) {
    const auto* name = std::get_if<ast::QualifiedName>(&item.node);
    const ViewReference* reference = name == nullptr ? nullptr : references[name->position];
    if (reference == nullptr || !catalog.FindRelation(reference->relation_id).Exists()) return;
    ast::RelationReference relation{reference->relation_id, *name};
    for (ColumnPosition position = 0; position < reference->column_names.size(); ++position) {
      if (reference->column_names[position].empty()) continue;
      relation.positions.push_back(position);
      relation.former_column_names.push_back(reference->column_names[position]);
    }
    item.node = std::move(relation);
  };
  const auto resolve_type = [&](ast::TypeName& type) {
    // The array type of an enum has the next ID.
    if (const ViewReference* reference = references[type.name.position])
      type.oid = reference->relation_id + (type.is_array ? 1 : 0);
  };
  ast::VisitTree(query, Overloaded{resolve_relation, resolve_type});
}

// "4/3-2024" was a date, and "2024-03-04-05:00" a date with an offset.
std::string UpgradeDateText(std::string text, Type type) {
  if (ParseText(type, text, {}).IsOk()) return text;
  static const RE2 kNumericDate(R"(^(\D*\d+)[-/., ]+(\d+)[-/., ]+(\d+))");
  if (RE2::Replace(&text, kNumericDate, R"(\1/\2/\3)")) return text;
  if (const size_t index = text.rfind('-'); index != std::string::npos) text.insert(index, " ");
  return text;
}

std::string UpgradeDateLiteral(const std::string& text, Type type) {
  if (type.GetDefinition().category != TypeCategory::kDateTime) return text;
  if (!type.is_array) return UpgradeDateText(text, type);
  const Type text_array = Type::ArrayOf(TypeId::kText);
  const Result<Value> array = ParseText(text_array, text, {});
  if (!array.IsOk()) return text;
  std::vector<Value> elements = array->AsArray().elements;
  for (Value& element : elements) {
    if (!element.IsNull())
      element = Value::FromString(
          UpgradeDateText(std::string(element.AsString()), type.GetElementType()));
  }
  return FormatValue(text_array,
                     Value::FromArray(std::move(elements), array->AsArray().lower_bound));
}

// Rewrites the expressions whose meaning in an earlier release depends on their types.
class LegacyRewriter {
 public:
  LegacyRewriter(ast::Query& query, const ViewDefinition& view, const Catalog& catalog)
      : query_(query), view_(view), catalog_(catalog) {}

  // Changes at most one node, since that can change the types of the nodes that were bound later.
  bool RewriteFirstNode(const QueryRecord& record) const {
    std::map<size_t, ast::Expression*> nodes;
    ast::VisitTree(query_, [&](ast::Expression& node) {
      if (const auto* bound = record.Find(node)) nodes[bound->sequence_number] = &node;
    });
    return std::ranges::any_of(nodes, [&](const auto& entry) {
      ast::Expression& node = *entry.second;
      return std::visit([&](auto& part) { return Rewrite(part, node, record); }, node.node);
    });
  }

 private:
  static bool Rewrite(auto& /*part*/, const ast::Expression& /*node*/,
                      const QueryRecord& /*record*/) {
    return false;
  }

  // Some texts of dates were valid then.
  static bool Rewrite(ast::Literal& literal, const ast::Expression& node,
                      const QueryRecord& record) {
    return std::ranges::any_of(record.GetConversions(node), [&](const auto& conversion) {
      return RewriteDateLiteral(literal, conversion.target);
    });
  }

  static bool Rewrite(ast::Cast& cast, const ast::Expression& node, const QueryRecord& record) {
    auto* inner_cast = std::get_if<ast::Cast>(&cast.operand->node);
    auto* literal = inner_cast ? std::get_if<ast::Literal>(&inner_cast->operand->node) : nullptr;
    const ExpressionPtr result = record.FindResult(node);
    return literal != nullptr && result != nullptr && RewriteDateLiteral(*literal, result->type);
  }

  static bool RewriteDateLiteral(ast::Literal& literal, Type type) {
    std::string text = UpgradeDateLiteral(literal.text, type);
    if (text == literal.text || ParseText(type, literal.text, {}).IsOk() ||
        !ParseText(type, text, {}).IsOk())
      return false;
    literal.text = std::move(text);
    return true;
  }

  // NULLIF widened a date or a timestamp to the type of its second operand.
  bool Rewrite(ast::Conditional& call, const ast::Expression& /*node*/,
               const QueryRecord& record) const {
    if (!view_.has_legacy_nullif || call.kind != ast::Conditional::Kind::kNullIf) return false;
    const ExpressionPtr left = record.FindResult(*call.operands[0]);
    const ExpressionPtr right = record.FindResult(*call.operands[1]);
    if (right == nullptr || !(left->type.Is(TypeId::kDate) || left->type.Is(TypeId::kTimestamp)))
      return false;
    const Type types[] = {left->type, right->type};
    const Result<BoundFunction> equality = SelectOperator("=", types);
    if (!equality.IsOk() || equality->argument_types[0].id == left->type.id) return false;
    AddImplicitCast(*call.operands[0], equality->argument_types[0]);
    return true;
  }

  // `a[1:2][1]` was an element of the slice, and jsonb had subscripts of any type.
  static bool Rewrite(ast::Subscript& subscript, const ast::Expression& node,
                      const QueryRecord& record) {
    if (std::exchange(subscript.continues_slice, false)) return true;
    if (subscript.is_slice || record.FindResult(node) != nullptr) return false;
    const ExpressionPtr key = record.FindResult(*subscript.lower);
    if (key == nullptr || key->type.Is(TypeId::kText) ||
        !record.FindResult(*subscript.operand)->type.Is(TypeId::kJsonb))
      return false;
    AddImplicitCast(*subscript.lower, TypeId::kText);
    return true;
  }

  // A field of a whole row has the name or the alias that its column had when the view, or the view
  // that supplies the row, was created.
  bool Rewrite(ast::FieldSelection& selection, const ast::Expression& node,
               const QueryRecord& record) const {
    const ObjectId relation_id = record.Find(node)->row_relation_id;
    if (relation_id == 0 || selection.relation_id != 0) return false;
    const bool has_failed = record.FindResult(node) == nullptr;
    if (SetFormerColumn(query_, relation_id, /*includes_aliases=*/has_failed, selection))
      return true;
    if (!has_failed) return false;
    std::vector<const ViewDefinition*> views = {&view_};
    for (size_t index = 0; index < views.size(); ++index) {
      for (const ViewReference& reference : views[index]->references) {
        const auto* source = catalog_.Find<ViewDefinition>(reference.relation_id);
        if (source == nullptr || !source->IsText() || std::ranges::count(views, source) > 0)
          continue;
        views.push_back(source);
        const auto query = ParseTextView(*source, catalog_);
        if (query.IsOk() &&
            SetFormerColumn(**query, relation_id, /*includes_aliases=*/true, selection))
          return true;
      }
    }
    return false;
  }

  // Returns whether a FROM item of `query` has the field of `selection` as a column.
  static bool SetFormerColumn(ast::Query& query, ObjectId relation_id, bool includes_aliases,
                              ast::FieldSelection& selection) {
    ast::VisitTree(query, [&](const ast::FromItem& item) {
      const auto* relation = std::get_if<ast::RelationReference>(&item.node);
      if (relation == nullptr || relation->id != relation_id) return;
      const auto search = [&](const ast::NameList& names) {
        const size_t index = std::ranges::find(names, selection.field) - names.begin();
        if (selection.relation_id != 0 ||
            index >= std::min(names.size(), relation->positions.size()))
          return;
        selection.relation_id = relation_id;
        selection.column_position = relation->positions[index];
      };
      search(relation->former_column_names);
      if (includes_aliases) search(item.alias.column_names);
    });
    return selection.relation_id != 0;
  }

  ast::Query& query_;
  const ViewDefinition& view_;
  const Catalog& catalog_;
};

// Without settings, a literal that depended on the reader's session continues to do so.
Result<BoundView> ResolveLegacyQuery(ast::Query& query, const ViewDefinition& view,
                                     const Catalog& catalog, const AccessContext& access,
                                     const ViewNesting& nesting) {
  const LegacyRewriter rewriter(query, view, catalog);
  return ResolveQuery(query, {.catalog = catalog, .access = access, .allows_parameters = false},
                      {&view, nesting, [&](const QueryRecord& record) {
                         return rewriter.RewriteFirstNode(record);
                       }});
}

}  // namespace

Result<ast::QueryPointer> ParseTextView(const ViewDefinition& view, const Catalog& catalog) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(view.query_text));
  if (const auto* rejected = statements.empty() ? nullptr : statements[0]->GetIf<ast::Rejected>())
    return rejected->error;
  const auto* parsed = statements.size() == 1 ? statements[0]->GetIf<ast::Query>() : nullptr;
  if (parsed == nullptr)
    return MakeError(sql_state::kDataCorrupted, "view \"{}\" has an invalid query", view.name);
  // Nothing else has the statement. CopyTree() would lose the positions.
  auto query = std::make_unique<ast::Query>(std::move(const_cast<ast::Query&>(*parsed)));
  ApplyReferences(*query, view, catalog);
  RemoveWholeRowSubqueries(*query, {catalog, kAdministrator});
  return query;
}

Result<BoundView> ConvertTextView(const ViewDefinition& view, const Catalog& catalog,
                                  ViewNesting& nesting) {
  if (nesting.converted_views == nullptr)
    nesting.converted_views = std::make_shared<std::map<ObjectId, Result<BoundView>>>();
  const auto [entry, is_new] = nesting.converted_views->try_emplace(
      view.id, MakeError(sql_state::kStatementTooComplex, "view \"{}\" reads itself", view.name));
  if (!is_new) return entry->second;
  const Result<ast::QueryPointer> query = ParseTextView(view, catalog);
  entry->second = query.IsOk() ? ResolveLegacyQuery(**query, view, catalog, kAdministrator, nesting)
                               : query.GetStatus();
  if (!entry->second.IsOk()) return entry->second;
  std::vector<NamedColumn>& columns = entry->second->columns;
  columns.resize(std::min(columns.size(), view.columns.size()));
  for (size_t index = 0; index < columns.size(); ++index)
    columns[index].name = view.columns[index].name;
  return entry->second;
}

Result<BoundView> ResolveDumpedQuery(ast::Query& query, bool has_legacy_nullif,
                                     const BindContext& context) {
  const std::set<std::string> common_table_names = ListCommonTableNames(query);
  ast::VisitTree(query, [&](ast::FromItem& item) {
    auto reference = FindRelationReference(item, common_table_names, context);
    if (reference && !reference->positions.empty()) item.node = *std::move(reference);
  });
  ViewDefinition view;
  view.has_legacy_nullif = has_legacy_nullif;
  ASSIGN_OR_RETURN(BoundView bound,
                   ResolveLegacyQuery(query, view, context.catalog, context.access, {}));
  if (has_legacy_nullif && UsesRowOfPlainSubquery(query)) {
    bound.warning =
        "uses the whole row of a subquery. If a backup of release 0.1.0 put that subquery in place "
        "of a table, the row lacks the table's later columns and names: create the view again from "
        "its original query";
  }
  return bound;
}

void RemoveWholeRowSubqueries(ast::Query& query, const BindContext& context) {
  const std::set<std::string> common_table_names = ListCommonTableNames(query);
  ast::VisitTree(query, [&](ast::FromItem& item) {
    RemoveWholeRowSubquery(item, common_table_names, context);
  });
}

}  // namespace snapshard::sql
