#include <algorithm>

#include "common/computation.h"
#include "sql/binder/statement_binder.h"
#include "sql/binder/view_format.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/missing_names.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

// Views that each use another one twice would otherwise expand exponentially.
constexpr int kMaxViewExpansionCount = 10000;
// PostgreSQL's catalog tables have lower OIDs. Their text, like that of information_schema, has the
// collation "C".
constexpr ObjectId kFirstNonCatalogId = 10000;

Status ApplyAlias(const ast::Alias& alias, Range& range) {
  if (alias.name.empty()) return {};
  if (alias.column_names.size() > range.columns.size()) {
    return MakeError(sql_state::kInvalidColumnReference,
                     "table \"{}\" has {} columns available but {} columns specified", alias.name,
                     range.columns.size(), alias.column_names.size());
  }
  range.name = alias.name;
  range.schema_id = 0;
  for (size_t index = 0; index < alias.column_names.size(); ++index) {
    range.columns[index].name = alias.column_names[index];
  }
  return {};
}

// A sequence reads as a view of one row.
std::string GetQueryText(const Relation& relation) {
  if (relation.view != nullptr) return relation.view->query_text;
  if (relation.virtual_table != nullptr) return relation.virtual_table->query_text;
  return fmt::format(
      "SELECT coalesce(v, \"sequence position\"('{0}')) AS last_value, 0::int8 AS log_cnt, "
      "v IS NOT NULL AS is_called FROM pg_sequence_last_value('{0}') v",
      relation.GetId());
}

const ViewReference* FindViewReference(const ViewDefinition* view, ast::Position position) {
  if (view == nullptr) return nullptr;
  const auto reference =
      std::ranges::find(view->references, position - 1, &ViewReference::text_offset);
  return reference == view->references.end() ? nullptr : &*reference;
}

// Returns null unless `query` has the form that kWholeRowAlias describes.
const ast::Select* MatchWholeRowSelect(const ast::Query& query) {
  const auto* select = std::get_if<ast::Select>(&query.body);
  if (select == nullptr || select->from.size() != 1 ||
      select->from[0]->alias.name != kWholeRowAlias ||
      std::holds_alternative<ast::Join>(select->from[0]->node)) {
    return nullptr;
  }
  const bool has_other_clause = !query.with.empty() || !query.order_by.empty() || query.limit ||
                                query.offset || !query.locking.empty() || select->is_distinct ||
                                select->where || select->has_group_by || select->having ||
                                !select->windows.empty();
  const auto is_column = [](const ast::SelectItem& item) {
    if (const auto* literal = item.expression->GetIf<ast::Literal>())  // For a dropped column.
      return literal->kind == ast::Literal::Kind::kNull && !item.alias.empty();
    const auto* column = item.expression->GetIf<ast::ColumnReference>();
    return column != nullptr && !column->is_star && column->names.size() == 1;
  };
  return !has_other_clause && std::ranges::all_of(select->items, is_column) ? select : nullptr;
}

// Restricts the columns of `range` to those of `select`, a result of MatchWholeRowSelect().
Status SelectRangeColumns(const ast::Select& select, Range& range) {
  NamedExpressions columns;
  for (const ast::SelectItem& item : select.items) {
    if (item.expression->GetIf<ast::Literal>() != nullptr) {
      columns.push_back({item.alias, MakeConstant({}, TypeId::kText)});
      continue;
    }
    const std::string& name = item.expression->GetIf<ast::ColumnReference>()->names[0];
    ASSIGN_OR_RETURN(const NamedExpression* column, FindRangeColumn(range, name));
    if (column == nullptr) {
      return MakeError(sql_state::kUndefinedColumn, "column \"{}\" does not exist", name);
    }
    columns.push_back({item.alias.empty() ? name : item.alias, column->expression});
    columns.back().collation = column->collation;
  }
  if (!range.row_fields) range.row_fields = range.columns;
  range.original_columns = range.columns = std::move(columns);
  return {};
}

}  // namespace

Status StatementBinder::BindFromList(Scope& scope, const ast::FromList& items, PlanNode& plan) {
  // The joins nest to the left.
  const ScopedValue depth(depth_, depth_ + static_cast<int>(items.size()) - 1);
  const ScopedValue clause(scope.clause, {"FROM clause of their own query level"});
  for (const ast::FromItemPointer& item : items) {
    const size_t first_range = scope.ranges.size();
    if (first_range == 0) {
      RETURN_IF_ERROR(BindFromItem(scope, *item, plan));
      continue;
    }
    const auto right = std::make_unique<PlanNode>();
    RETURN_IF_ERROR(BindFromItem(scope, *item, *right));
    RETURN_IF_ERROR(CheckRangeNames(scope.ranges, first_range));
    AddParent(plan, std::move(*right), Join{});
  }
  return {};
}

Status StatementBinder::BindFromItem(Scope& scope, const ast::FromItem& item, PlanNode& plan) {
  const ScopedValue depth(depth_, depth_ + 1);
  RETURN_IF_ERROR(CheckDepth());
  const size_t first_range = scope.ranges.size();
  if (const auto* name = std::get_if<ast::QualifiedName>(&item.node)) {
    RETURN_IF_ERROR(AddPosition(BindRelation(scope, *name, item.alias, plan), name->position));
  } else if (const auto* table = std::get_if<ast::DerivedTable>(&item.node)) {
    RETURN_IF_ERROR(BindDerivedTable(scope, *table, plan));
  } else if (const auto* function = std::get_if<ast::TableFunction>(&item.node)) {
    RETURN_IF_ERROR(BindTableFunction(scope, *function, item.alias, plan));
  } else {
    RETURN_IF_ERROR(BindJoin(scope, std::get<ast::Join>(item.node), plan));
  }
  if (!item.alias.name.empty()) {
    // The alias of a join hides the names of its inputs.
    for (size_t index = first_range; index + 1 < scope.ranges.size(); ++index) {
      scope.ranges[index].name.clear();
    }
  }
  return ApplyAlias(item.alias, scope.ranges.back());
}

Status StatementBinder::BindRelation(Scope& scope, const ast::QualifiedName& name,
                                     const ast::Alias& alias, PlanNode& plan) {
  ASSIGN_OR_RETURN(const bool is_common_table, ScanCommonTable(scope, name, plan));
  if (is_common_table) return {};
  const ViewReference* reference = FindViewReference(current_view_, name.position);
  Relation relation;
  if (reference != nullptr) {
    relation = catalog_.FindRelation(reference->relation_id);
  }
  if (!relation.Exists()) {
    const Result<Relation> resolved = ResolveRelation(catalog_, *access_, name);
    if (!resolved.IsOk() && IsMissingSystemRelation(name.schema, name.name)) {
      return MakeErrorAt(name.position, sql_state::kFeatureNotSupported,
                         "system relation \"{}\" is not supported", name.ToString());
    }
    ASSIGN_OR_RETURN(relation, resolved);
  }
  const auto scan = std::make_unique<BoundQuery>();
  RETURN_IF_ERROR(
      ScanRelation(scope, relation, alias.name.empty() ? name.name : alias.name, *scan));
  std::optional<NamedExpression> system_column;
  if (relation.virtual_table != nullptr && scan->columns.back().name == kTableOidColumn) {
    system_column = std::move(scan->columns.back());
    scan->columns.pop_back();
  }
  if (recorded_references_ != nullptr) {
    recorded_references_->emplace_back(
        ViewReference{name.position, relation.GetId(), alias.name.empty() ? name.name : ""},
        scan->columns);
  }
  const auto is_dropped = [](const NamedExpression& column) { return column.name.empty(); };
  std::optional<NamedExpressions> row_fields;
  if (reference != nullptr || !alias.column_names.empty()) {
    std::erase_if(row_fields.emplace(scan->columns), is_dropped);
  }
  if (reference != nullptr) {
    scan->columns.resize(std::min(scan->columns.size(), reference->column_names.size()));
    for (size_t index = 0; index < scan->columns.size(); ++index) {
      // A column that was dropped since keeps its name: the view cannot have used it.
      scan->columns[index].name = reference->column_names[index];
    }
  }
  std::erase_if(scan->columns, is_dropped);
  scope.ranges.push_back(
      {.name = name.name,
       .schema_id = relation.GetOwnedObject().schema_id,
       .written_schema = reference != nullptr ? name.schema : "",
       .position = name.position,
       .columns = std::move(scan->columns),
       .row_fields = std::move(row_fields),
       .system_column = std::move(system_column),
       .has_not_null_column =
           relation.IsTable() &&
           std::ranges::any_of(relation.table->columns, &ColumnDefinition::is_not_null),
       .lock_info = std::move(scan->lock_info)});
  if (reference != nullptr) scope.ranges.back().original_columns = scope.ranges.back().columns;
  plan = std::move(scan->plan);
  return {};
}

// Yields one column per position. A dropped column has no name.
Status StatementBinder::ScanRelation(Scope& scope, const Relation& relation,
                                     const std::string& alias, BoundQuery& output) {
  if (relation.index != nullptr) {
    return MakeError(sql_state::kWrongObjectType, "\"{}\" is an index", relation.GetName());
  }
  const OwnedObject& object = relation.GetOwnedObject();
  RETURN_IF_ERROR(
      CheckPrivilege(catalog_, *access_, object, kSelectPrivilege, relation.GetKindName()));
  output.level = scope.level;
  if (relation.table != nullptr) {
    TableReference table = MakeTableReference(scope, object.id, alias);
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      const ColumnDefinition& column = relation.table->columns[position];
      output.columns.push_back(
          {column.is_dropped ? "" : column.name, MakeColumn(table.columns[position], column.type)});
      output.columns.back().collation = {FindCollationId(column.collation)};
    }
    output.lock_info.tables = {{table, false, true}};
    scope.tables.push_back(table);
    output.plan.operation = TableScan{std::move(table)};
  } else if (relation.virtual_table == nullptr || !relation.virtual_table->query_text.empty()) {
    RETURN_IF_ERROR(ExpandView(scope, relation, output));
  } else {
    VirtualTableScan scan{.name = object.name};
    for (const NamedColumn& column : relation.virtual_table->columns) {
      output.columns.push_back({column.name, AddColumn(scope, column.name, column.type)});
      scan.columns.push_back(output.columns.back().expression->index);
    }
    output.plan.operation = std::move(scan);
    output.lock_info.restriction = "a system table";
  }
  for (size_t index = 0; index < output.columns.size(); ++index) {
    ColumnInfo& info = columns_[output.columns[index].expression->index];
    info.table_id = object.id;
    info.column_number = static_cast<int16_t>(index + 1);
    if (object.id < kFirstNonCatalogId || object.schema_id == kInformationSchemaId)
      output.columns[index].collation = {Collation::Id::kC};
  }
  if (!HasPrivilege(catalog_, *access_, object, kUpdatePrivilege)) {
    for (LockableTable& table : output.lock_info.tables) table.is_permitted = false;
  }
  return {};
}

Result<const UserTypeDefinition*> StatementBinder::FindUserType(const ast::QualifiedName& name) {
  if (const ViewReference* reference = FindViewReference(current_view_, name.position)) {
    return catalog_.Find<UserTypeDefinition>(reference->relation_id);
  }
  ASSIGN_OR_RETURN(const UserTypeDefinition* type, LookUpUserType(catalog_, *access_, name));
  if (type != nullptr && recorded_references_ != nullptr) {
    recorded_references_->emplace_back(ViewReference{name.position, type->id}, NamedExpressions());
  }
  return type;
}

Status StatementBinder::ExpandView(Scope& scope, const Relation& relation, BoundQuery& output) {
  if (++view_expansion_count_ > kMaxViewExpansionCount) {
    return MakeError(sql_state::kStatementTooComplex, "statement expands more than {} views",
                     kMaxViewExpansionCount);
  }
  const ViewDefinition* view = relation.view;
  if (view != nullptr) view_ids_.push_back(view->id);
  constexpr int64_t kTreeSizePerTextByte = 32;
  binding_scope_.ChargeEstimatedSize(kTreeSizePerTextByte * std::ssize(GetQueryText(relation)));
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(GetQueryText(relation)));
  const auto* query = statements.size() == 1 ? statements[0]->GetIf<ast::Query>() : nullptr;
  if (query == nullptr) {
    return MakeError(sql_state::kDataCorrupted, "view \"{}\" has an invalid query",
                     relation.GetName());
  }
  // A role that owns objects cannot be dropped, so an unknown owner is the administrator.
  const std::string& owner = relation.GetOwnedObject().owner;
  const AccessContext owner_access{access_->search_path, owner,
                                   !checks_view_owners_ || catalog_.FindRole(owner) == nullptr};
  const ScopedValue access(access_, &owner_access);
  const ScopedValue current_view(current_view_, view);
  const ScopedValue view_flag(resolver_.GetViewFlag(), true);
  const ScopedValue legacy_nullif(uses_legacy_nullif_, view != nullptr && view->is_legacy);
  const ScopedValue recording(recorded_references_, nullptr);
  Scope barrier(nullptr);  // The view sees no name of the enclosing query.
  barrier.level = scope.level;
  if (const Status status = BindQuery(&barrier, *query, output); !status.IsOk()) {
    Error error = status.GetError();
    error.position = 0;  // It refers to the view's text.
    return error;
  }
  RETURN_IF_ERROR(Materialize(scope, output));
  if (relation.sequence != nullptr) return {};
  const auto& columns = view != nullptr ? view->columns : relation.virtual_table->columns;
  for (size_t index = 0; index < std::min(columns.size(), output.columns.size()); ++index) {
    output.columns[index].name = columns[index].name;
  }
  return {};
}

TableReference StatementBinder::MakeTableReference(const Scope& scope, ObjectId table_id,
                                                   std::string alias) {
  TableReference reference{.table = catalog_.GetTable(table_id), .alias = std::move(alias)};
  reference.columns.reserve(reference.table->columns.size());
  for (const ColumnDefinition& column : reference.table->columns) {
    reference.columns.push_back(statement_.AddColumn(column.name, column.type));
    columns_.push_back({.level = scope.level,
                        .table_id = table_id,
                        .column_number = static_cast<int16_t>(reference.columns.size()),
                        .domain_id = column.domain_id});
  }
  return reference;
}

NamedExpressions StatementBinder::GetTableColumns(const TableDefinition& table,
                                                  std::span<const ColumnId> ids) {
  NamedExpressions columns;
  for (ColumnPosition position = 0; position < ids.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    if (!column.is_dropped)
      columns.push_back({column.name, MakeColumn(ids[position], column.type)});
  }
  return columns;
}

Status StatementBinder::BindDerivedTable(Scope& scope, const ast::DerivedTable& table,
                                         PlanNode& plan) {
  const ScopedValue visibility(scope.first_visible_range,
                               table.is_lateral ? 0 : scope.ranges.size());
  const bool is_in_view = current_view_ != nullptr || is_view_definition_;
  if (const ast::Select* select = is_in_view ? MatchWholeRowSelect(*table.query) : nullptr) {
    RETURN_IF_ERROR(BindFromItem(scope, *select->from[0], plan));
    Range& range = scope.ranges.back();
    if (IsInTrackedView() && range.position != 0)
      view_uses_.ranges[range.position - 1].is_in_whole_row_select = true;
    return SelectRangeColumns(*select, range);
  }
  const auto query = std::make_unique<BoundQuery>();
  RETURN_IF_ERROR(BindQuery(&scope, *table.query, *query));
  RETURN_IF_ERROR(Materialize(scope, *query));
  scope.ranges.push_back(
      {.columns = std::move(query->columns), .lock_info = std::move(query->lock_info)});
  plan = std::move(query->plan);
  return {};
}

Status StatementBinder::BindTableFunction(Scope& scope, const ast::TableFunction& function,
                                          const ast::Alias& alias, PlanNode& plan) {
  const ScopedValue clause(scope.clause, {"functions in FROM"});
  if (!function.columns.empty()) return BindRecordFunction(scope, function, plan);
  FunctionScan scan;
  Project project;
  Range range{.name = GetColumnName(*function.calls.front())};
  for (const ast::ExpressionPointer& call : function.calls) {
    RETURN_IF_ERROR(
        AddPosition(BindFromCall(scope, *call, scan, project, range.columns), call->position));
  }
  if (!project.columns.empty() && function.calls.size() > 1) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "ROWS FROM with a function that does not return a set is not supported");
  }
  // The only column of a function takes the alias, unless it is a named OUT parameter.
  if (range.columns.size() == 1 && range.columns[0].name == range.name && !alias.name.empty()) {
    range.columns[0].name = alias.name;
  }
  if (function.has_ordinality) {
    const ExpressionPtr column =
        project.columns.empty()
            ? AddColumn(scope, "ordinality", TypeId::kInt8)
            : AddProjection(scope, "ordinality", MakeConstant(Value::FromInteger(1), TypeId::kInt8),
                            project);
    range.columns.push_back({"ordinality", column});
    scan.ordinality = column->index;
  }
  range.is_scalar = range.columns.size() == 1;
  scope.ranges.push_back(std::move(range));
  plan = MakeSingleRow();
  if (project.columns.empty()) {
    AddParent(plan, std::move(scan));
  } else {
    AddParent(plan, std::move(project));
  }
  return {};
}

Status StatementBinder::BindFromCall(Scope& scope, const ast::Expression& expression,
                                     FunctionScan& scan, Project& project,
                                     NamedExpressions& columns) {
  const std::string name = GetColumnName(expression);
  const auto* node = expression.GetIf<ast::FunctionCall>();
  if (node == nullptr ||
      std::ranges::none_of(FindOverloads(name), &FunctionDefinition::IsSetReturning)) {
    ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(scope, expression));
    columns.push_back({name, AddProjection(scope, name, std::move(value), project)});
    columns.back().collation = collations_.back();
    return {};
  }
  size_t first_collation = collations_.size();
  ASSIGN_OR_RETURN(const Expressions arguments, BindArguments(scope, *node));
  // unnest(a, b) is ROWS FROM (unnest(a), unnest(b)).
  std::vector<Expressions> argument_lists;
  if (name == "unnest") {
    for (const ExpressionPtr& argument : arguments) argument_lists.push_back({argument});
  }
  if (argument_lists.empty()) argument_lists.push_back(arguments);
  for (Expressions& list : argument_lists) {
    const auto operand_collations = std::span(collations_).subspan(first_collation, list.size());
    first_collation += list.size();
    ASSIGN_OR_RETURN(ResolvedCall call, ResolveCall(*node, std::move(list)));
    FunctionScan::Call& added = scan.calls.emplace_back();
    for (const OutputColumn& output : call.function.GetOutputColumns()) {
      const std::string& column_name = output.name.empty() ? name : output.name;
      columns.push_back({column_name, AddColumn(scope, column_name, output.type)});
      added.columns.push_back(columns.back().expression->index);
    }
    if (added.columns.size() == 1)
      columns.back().collation =
          DeriveCollation(columns.back().expression->type, operand_collations);
    added.function = std::move(call.function);
    added.arguments = std::move(call.arguments);
  }
  return {};
}

}  // namespace snapshard::sql
