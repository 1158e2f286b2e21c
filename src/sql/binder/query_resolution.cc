#include "sql/binder/query_resolution.h"

#include <algorithm>

#include "common/functional.h"
#include "sql/binder/expression_resolution.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/format.h"
#include "sql/catalog/user_types.h"
#include "sql/parser/ast_traversal.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

// Leaves an invalid name for the binder to report.
void ResolveType(ast::TypeName& name, const BindContext& context) {
  if (name.oid != 0) return;
  const auto user_type = LookUpUserType(context.catalog, context.access, name.name);
  if (!user_type.IsOk() || (*user_type != nullptr && (*user_type)->IsComposite())) return;
  const Result<Type> type = *user_type ? GetValueType(**user_type, name) : ResolveTypeName(name);
  if (!type.IsOk()) return;
  const bool is_domain = *user_type != nullptr && (*user_type)->is_domain;
  // The name remains because it can be that of an output.
  name = {.name = {.name = name.name.name},
          .oid = is_domain ? (*user_type)->id : type->GetOid(),
          .type_modifier = type->modifier};
}

// The binder does not look at a window that no call uses.
void RemoveUnboundWindows(ast::Select& select, const QueryRecord& record) {
  std::set<std::string> removed_names;
  std::erase_if(select.windows, [&](const ast::WindowDefinition& window) {
    const auto is_unbound = [&](const ast::ExpressionPointer& node) {
      return node != nullptr && record.Find(*node) == nullptr;
    };
    const bool is_removed =
        removed_names.contains(window.base_name) ||
        std::ranges::any_of(window.partition_by, is_unbound) ||
        std::ranges::any_of(window.order_by, is_unbound, &ast::SortItem::expression) ||
        is_unbound(window.start.offset) || is_unbound(window.end.offset);
    if (is_removed) removed_names.insert(window.name);
    return is_removed;
  });
}

// `Item` is ast::SelectItem or ast::ExpressionPointer.
template <typename Item>
void ExpandStars(std::vector<Item>& items, const QueryRecord& record) {
  constexpr bool kIsSelectItem = std::is_same_v<Item, ast::SelectItem>;
  const auto get_expression = [](Item& item) -> ast::ExpressionPointer& {
    if constexpr (kIsSelectItem) {
      return item.expression;
    } else {
      return item;
    }
  };
  for (Item& item : std::exchange(items, {})) {
    const auto* star = std::get_if<ast::ColumnReference>(&get_expression(item)->node);
    if (star == nullptr) {
      items.push_back(std::move(item));
      continue;
    }
    for (const QueryRecord::StarColumn& column : record.stars.at(star)) {
      get_expression(items.emplace_back()) = ast::MakeNode(column.column);
      if constexpr (kIsSelectItem) items.back().alias = column.name;
    }
  }
}

void ResolveFromItem(ast::FromItem& item, const QueryRecord& record, const Catalog& catalog) {
  if (auto* join = std::get_if<ast::Join>(&item.node)) {
    join->merged_columns = record.merged_columns.at(join);
    join->is_natural = false;
    join->using_columns.clear();
  }
  if (!record.ranges.contains(&item)) return;
  const QueryRecord::BoundRange& range = record.ranges.at(&item);
  item.column_names = range.column_names;
  if (std::holds_alternative<ast::TableFunction>(item.node)) item.alias.name = range.name;
  if (range.relation_id == 0) return;
  if (const auto* name = std::get_if<ast::QualifiedName>(&item.node))
    item.node = ast::RelationReference{range.relation_id, *name, range.positions};
  item.alias.column_names.clear();
  const Relation relation = catalog.FindRelation(range.relation_id);
  if (relation.table != nullptr || relation.view != nullptr) item.column_names.clear();
}

// Requires: the other column references of `query` are resolved.
void NumberOutputKeys(ast::Query& query) {
  ast::NameList names;
  const auto number_key = [&](const ast::ExpressionPointer& key) {
    const auto* reference = key->GetIf<ast::ColumnReference>();
    if (reference == nullptr) return;
    if (names.empty()) names = ListOutputNames(query);
    const auto index = std::ranges::find(names, reference->names[0]) - names.begin();
    key->node = ast::Literal{ast::Literal::Kind::kInteger, std::to_string(index + 1)};
  };
  std::ranges::for_each(query.order_by, number_key, &ast::SortItem::expression);
  if (const auto* select = std::get_if<ast::Select>(&query.body)) {
    std::ranges::for_each(select->group_by, number_key);
    std::ranges::for_each(select->distinct_on, number_key);
  }
}

void ApplyRecord(ast::Query& root, const QueryRecord& record, const Catalog& catalog,
                 ExpressionResolution& expressions) {
  ast::VisitTree(root, [&](ast::Select& select) { RemoveUnboundWindows(select, record); });
  ast::VisitTree(root,
                 Overloaded{[&](ast::Expression& node) { expressions.ResolveNode(node); },
                            [&](ast::SelectItem& item) {
                              const auto name = record.output_names.find(&item);
                              if (name != record.output_names.end()) item.alias = name->second;
                            },
                            [&](ast::Select& select) { ExpandStars(select.items, record); },
                            [&](ast::RowConstructor& row) { ExpandStars(row.fields, record); },
                            [&](ast::Values& values) {
                              for (ast::ExpressionList& row : values.rows) ExpandStars(row, record);
                            },
                            [&](ast::FromItem& item) { ResolveFromItem(item, record, catalog); },
                            [](ast::Query& query) { NumberOutputKeys(query); }});
}

std::vector<QueryDependency> ListDependencies(ast::Query& query, const QueryRecord& record,
                                              const Catalog& catalog) {
  std::map<ObjectId, std::set<ColumnPosition>> used_columns = record.used_columns;
  for (const auto& [call, id] : record.routine_ids) used_columns.try_emplace(id);
  const auto add_type = [&](ObjectId oid) {
    if (catalog.Find<UserTypeDefinition>(oid) != nullptr) {
      used_columns.try_emplace(oid);
    } else if (const std::optional<Type> array = FindValueType(catalog, oid)) {
      used_columns.try_emplace(array->GetElementType().GetOid());
    }
  };
  const auto add_constant = [&](const ast::Constant& constant) {
    add_type(constant.type_oid);
    const std::optional<Type> type = Type::FromOid(constant.type_oid);
    if (!type || !type->IsObjectReference()) return;
    const Value value = *Decode<Value>(constant.encoded_value);
    for (const Value& element : type->is_array ? value.AsArray().elements : std::vector{value}) {
      const auto id = static_cast<ObjectId>(element.IsNull() ? 0 : element.AsInteger());
      if (type->id == TypeId::kRegtype) {
        add_type(id);
      } else if ((type->id == TypeId::kRegclass && catalog.FindRelation(id).Exists()) ||
                 (type->id == TypeId::kRegnamespace && catalog.Find<SchemaDefinition>(id))) {
        used_columns.try_emplace(id);
      }
    }
  };
  ast::VisitTree(
      query,
      Overloaded{add_constant, [&](const ast::TypeName& type) { add_type(type.oid); },
                 [&](const ast::RelationReference& node) { used_columns.try_emplace(node.id); },
                 [&](const ast::FieldSelection& node) {
                   if (node.relation_id != 0)
                     used_columns[node.relation_id].insert(node.column_position);
                 }});
  std::vector<QueryDependency> dependencies;
  dependencies.reserve(used_columns.size());
  for (auto& [id, positions] : used_columns) dependencies.push_back({id, std::move(positions)});
  return dependencies;
}

std::set<ObjectId> ListGroupedTables(ast::Query& query, const QueryRecord& record) {
  std::set<ObjectId> ids = record.grouped_table_ids;
  bool has_group_by = false;
  ast::VisitTree(query, [&](const ast::Select& select) { has_group_by |= select.has_group_by; });
  // A whole row has the columns that are added later, which only the primary key can determine.
  if (has_group_by)
    ids.insert(record.whole_row_relation_ids.begin(), record.whole_row_relation_ids.end());
  return ids;
}

Result<std::unique_ptr<QueryRecord>> RecordQuery(ast::Query& query, const BindContext& context,
                                                 const ResolutionOptions& options) {
  while (true) {
    // The conversions of nested text views recurse through this function.
    auto record = std::make_unique<QueryRecord>();
    const Status status = std::make_unique<StatementBinder>(context)->RecordQuery(
        query, options.view, options.nesting, *record);
    if (options.rewrite && options.rewrite(*record)) continue;
    RETURN_IF_ERROR(status);
    return record;
  }
}

}  // namespace

Result<BoundView> ResolveQuery(ast::Query& query, const BindContext& context,
                               const ResolutionOptions& options) {
  uint32_t range_count = 0;
  const auto assign_id = [&](uint32_t& range_id) {
    if (range_id == 0) range_id = ++range_count;
  };
  ast::VisitTree(query, Overloaded{[&](ast::FromItem& item) { assign_id(item.range_id); },
                                   [&](ast::Query& node) { assign_id(node.range_id); },
                                   [&](ast::TypeName& name) { ResolveType(name, context); }});
  // The last pass changes nothing, so the result describes the tree as its readers will bind it.
  for (std::string tree;;) {
    ASSIGN_OR_RETURN(const auto record, RecordQuery(query, context, options));
    ExpressionResolution expressions(*record, context, /*has_search_path=*/options.view == nullptr);
    ApplyRecord(query, *record, context.catalog, expressions);
    const std::string previous_tree = std::exchange(tree, Encode(query));
    if (tree != previous_tree) continue;
    return BoundView{std::move(record->output_columns),
                     {.tree = std::move(tree),
                      .dependencies = ListDependencies(query, *record, context.catalog),
                      .grouped_table_ids = ListGroupedTables(query, *record),
                      .has_unresolved_literal = expressions.HasUnresolvedLiteral()}};
  }
}

Result<ast::QueryPointer> DecodeQuery(const StoredQuery& query) {
  AddPlanningWork(kNodeVisitCost * query.tree.size());
  ASSIGN_OR_RETURN(ast::Query tree, Decode<ast::Query>(query.tree));
  return std::make_unique<ast::Query>(std::move(tree));
}

Result<ExpressionPtr> DecodeConstant(const Catalog& catalog, const AccessContext& access,
                                     const ast::Constant& constant) {
  ASSIGN_OR_RETURN(const Type type, ResolveTypeOid(catalog, constant.type_oid));
  ASSIGN_OR_RETURN(const Value value, Decode<Value>(constant.encoded_value));
  if (type.id == TypeId::kEnum) return MakeConstant(UpdateEnumLabels(type, value), type);
  if (!type.IsObjectReference()) return MakeConstant(value, type);
  if (!type.is_array) return UpdateObjectNames(catalog, access, MakeConstant(value, type));
  std::vector<Value> elements = value.AsArray().elements;
  for (Value& element : elements)
    element =
        UpdateObjectNames(catalog, access, MakeConstant(element, type.GetElementType()))->value;
  return MakeConstant(Value::FromArray(std::move(elements), value.AsArray().lower_bound), type);
}

const std::string& GetFieldName(const Catalog& catalog, const ast::FieldSelection& node) {
  if (node.relation_id == 0) return node.field;
  const auto* name = catalog.FindRelation(node.relation_id).FindColumnName(node.column_position);
  return name != nullptr ? *name : node.field;
}

ast::NameList ListOutputNames(const ast::Query& query) {
  if (const auto* operation = std::get_if<ast::SetOperation>(&query.body))
    return ListOutputNames(*operation->operands[0]);
  ast::NameList names;
  if (const auto* values = std::get_if<ast::Values>(&query.body)) {
    for (size_t index = 0; index < values->rows[0].size(); ++index)
      names.push_back(fmt::format("column{}", index + 1));
  } else if (const auto* select = std::get_if<ast::Select>(&query.body)) {
    for (const ast::SelectItem& item : select->items) names.push_back(item.alias);
  }
  return names;
}

void AddImplicitCast(ast::Expression& node, Type type) {
  ast::ExpressionPointer operand = ast::MakeNode(std::move(node.node));
  node.node = ast::Cast{std::move(operand),
                        {.oid = type.GetOid(), .type_modifier = type.modifier},
                        /*is_implicit=*/true};
}

}  // namespace snapshard::sql
