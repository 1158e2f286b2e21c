#include <algorithm>

#include "common/computation.h"
#include "sql/binder/query_resolution.h"
#include "sql/binder/statement_binder.h"
#include "sql/binder/text_views.h"
#include "sql/catalog/grants.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/user_types.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/ascii_variants.h"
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
  if (relation.virtual_table != nullptr) return relation.virtual_table->query_text;
  return fmt::format(
      "SELECT coalesce(v, \"sequence position\"('{0}')) AS last_value, 0::int8 AS log_cnt, "
      "v IS NOT NULL AS is_called FROM pg_sequence_last_value('{0}') v",
      relation.GetId());
}

// In these two, `columns` has one element per position.
NamedExpressions SelectColumns(const NamedExpressions& columns,
                               const ast::RelationReference& reference) {
  NamedExpressions selected;
  selected.reserve(reference.positions.size());
  for (const ColumnPosition position : reference.positions) {
    selected.push_back(position < columns.size()
                           ? columns[position]
                           : NamedExpression{"", MakeConstant({}, TypeId::kText)});
    selected.back().is_dropped = selected.back().name.empty();
  }
  return selected;
}

void RecordRelation(const ast::FromItem& item, ObjectId id, const NamedExpressions& columns,
                    QueryRecord& record) {
  QueryRecord::BoundRange& range = record.ranges[&item] = {.relation_id = id};
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (columns[position].name.empty()) continue;
    range.positions.push_back(position);
    record.relation_columns[columns[position].expression->index] = {id, position};
  }
}

void RenameColumns(const ast::NameList& names, NamedExpressions& columns) {
  for (size_t index = 0; index < names.size(); ++index) columns.at(index).name = names[index];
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
    RETURN_IF_ERROR(AddPosition(BindRelationName(scope, item, plan), name->position));
  } else if (const auto* reference = std::get_if<ast::RelationReference>(&item.node)) {
    RETURN_IF_ERROR(BindRelation(scope, item, catalog_.FindRelation(reference->id),
                                 reference->written_name, plan));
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
  Range& range = scope.ranges.back();
  range.id = item.range_id;
  RETURN_IF_ERROR(ApplyAlias(item.alias, range));
  RenameColumns(item.column_names, range.columns);
  if (record_ != nullptr && !range.name.empty()) {
    record_->ranges[&item].name = range.name;
    ast::NameList& names = record_->ranges[&item].column_names = {};
    for (const NamedExpression& column : range.columns) names.push_back(column.name);
  }
  return {};
}

Status StatementBinder::BindRelationName(Scope& scope, const ast::FromItem& item, PlanNode& plan) {
  const auto& name = std::get<ast::QualifiedName>(item.node);
  ASSIGN_OR_RETURN(const bool is_common_table, ScanCommonTable(scope, name, plan));
  if (is_common_table || ScanTransitionTable(scope, name, plan)) return {};
  const Result<Relation> relation = ResolveRelation(catalog_, *access_, name);
  if (relation.IsOk()) return BindRelation(scope, item, *relation, name, plan);
  if (!IsMissingSystemRelation(name.schema, name.name)) return relation.GetStatus();
  return MakeErrorAt(name.position, sql_state::kFeatureNotSupported,
                     "system relation \"{}\" is not supported", name.ToString());
}

Status StatementBinder::BindRelation(Scope& scope, const ast::FromItem& item,
                                     const Relation& relation, const ast::QualifiedName& name,
                                     PlanNode& plan) {
  if (!relation.Exists())  // DROP ... CASCADE has not reached this view yet.
    return MakeError(sql_state::kUndefinedTable, "relation \"{}\" does not exist", name.name);
  RETURN_IF_ERROR(CheckIncludesPartitions(name, relation));
  const auto scan = std::make_unique<BoundQuery>();
  RETURN_IF_ERROR(ScanRelation(
      scope, relation, item.alias.name.empty() ? relation.GetName() : item.alias.name, *scan));
  Range& range = scope.ranges.emplace_back();
  range.name = name.name;
  range.schema_id = relation.GetOwnedObject().schema_id;
  range.relation_id = relation.GetId();
  range.has_not_null_column =
      relation.IsTable() &&
      std::ranges::any_of(relation.table->columns, &ColumnDefinition::is_not_null);
  range.lock_info = std::move(scan->lock_info);
  plan = std::move(scan->plan);
  NamedExpressions& columns = scan->columns;
  if (relation.virtual_table != nullptr && columns.back().name == kTableOidColumn) {
    range.system_column = std::move(columns.back());
    columns.pop_back();
  }
  if (record_ != nullptr) RecordRelation(item, range.relation_id, columns, *record_);

  const auto* reference = std::get_if<ast::RelationReference>(&item.node);
  if (reference != nullptr) {
    range.written_schema = name.schema;
    range.columns = SelectColumns(columns, *reference);
    RenameColumns(reference->former_column_names, range.columns);
  }
  std::erase_if(columns, [](const NamedExpression& column) { return column.name.empty(); });
  if (reference != nullptr || !item.alias.column_names.empty()) range.row_fields = columns;
  if (reference == nullptr) range.columns = std::move(columns);
  return {};
}

// Yields one column per position. A dropped column has no name.
Status StatementBinder::ScanRelation(Scope& scope, const Relation& relation,
                                     const std::string& alias, BoundQuery& output) {
  if (relation.index != nullptr) {
    return MakeError(sql_state::kWrongObjectType, "\"{}\" is an index", relation.GetName());
  }
  const OwnedObject& object = relation.GetOwnedObject();
  Status denial =
      CheckPrivilege(catalog_, *access_, object, kSelectPrivilege, relation.GetKindName());
  if (!denial.IsOk() && !HasAnyColumnPrivilege(catalog_, *access_, relation, kSelectPrivilege))
    return denial;
  output.level = scope.level;
  if (relation.table != nullptr) {
    TableReference table = MakeTableReference(scope, object.id, alias);
    for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
      const ColumnDefinition& column = relation.table->columns[position];
      output.columns.push_back(
          {column.is_dropped ? "" : column.name, MakeColumn(table.columns[position], column.type)});
      output.columns.back().collation = {FindCollationId(column.collation)};
    }
    output.lock_info.tables = {
        {table, false, true,
         BuildPolicyCondition(table, kUpdatePrivilege, /*reads_columns=*/false)}};
    if (relation.IsMaterializedView()) output.lock_info.restriction = "a materialized view";
    if (!relation.table->is_populated && !is_view_definition_) {
      return MakeError(sql_state::kObjectNotInPrerequisiteState,
                       R"(materialized view "{}" has not been populated)", object.name);
    }
    scope.tables.push_back(table);
    output.plan.operation = TableScan{std::move(table)};
    RETURN_IF_ERROR(HideRows(kSelectPrivilege, /*reads_columns=*/false, output.plan));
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
    if (!denial.IsOk() &&
        !HasColumnPrivilege(catalog_, *access_, relation, index, kSelectPrivilege))
      denied_columns_.emplace(output.columns[index].expression->index, denial);
    if (object.id < kFirstNonCatalogId || object.schema_id == kInformationSchemaId)
      output.columns[index].collation = {Collation::Id::kC};
  }
  if (!HasAnyColumnPrivilege(catalog_, *access_, relation, kUpdatePrivilege)) {
    for (LockableTable& table : output.lock_info.tables) table.is_permitted = false;
  }
  return {};
}

Result<const UserTypeDefinition*> StatementBinder::FindUserType(const ast::TypeName& name) const {
  if (name.oid != 0) return catalog_.Find<UserTypeDefinition>(name.oid);
  return LookUpUserType(catalog_, *access_, name.name);
}

Result<Type> StatementBinder::ResolveType(const ast::TypeName& name,
                                          const UserTypeDefinition* user_type) const {
  if (name.oid != 0) return ResolveTypeOid(catalog_, name.oid, name.type_modifier);
  return user_type != nullptr ? GetValueType(*user_type, name)
                              : ResolveTypeName(catalog_, *access_, name);
}

Result<std::shared_ptr<const ast::Query>> StatementBinder::LoadQuery(const Relation& relation) {
  constexpr int64_t kTreeSizePerByte = 32;
  const auto decode_query =
      [&](const StoredQuery& stored) -> Result<std::shared_ptr<const ast::Query>> {
    binding_scope_.ChargeEstimatedSize(kTreeSizePerByte * std::ssize(stored.tree));
    ASSIGN_OR_RETURN(std::shared_ptr<const ast::Query> query, DecodeQuery(stored));
    return query;
  };
  if (relation.view == nullptr) {
    const std::string text = GetQueryText(relation);
    binding_scope_.ChargeEstimatedSize(kTreeSizePerByte * std::ssize(text));
    ASSIGN_OR_RETURN(const auto statements, ParseStatements(text));
    return std::shared_ptr<const ast::Query>(statements[0],
                                             &std::get<ast::Query>(statements[0]->node));
  }
  if (!relation.view->IsText()) return decode_query(relation.view->query);
  view_nesting_.depth = depth_;
  ASSIGN_OR_RETURN(const BoundView converted,
                   ConvertTextView(*relation.view, catalog_, view_nesting_));
  return decode_query(converted.query);
}

Status StatementBinder::ExpandView(Scope& scope, const Relation& relation, BoundQuery& output) {
  if (++view_expansion_count_ > kMaxViewExpansionCount) {
    return MakeError(sql_state::kStatementTooComplex, "statement expands more than {} views",
                     kMaxViewExpansionCount);
  }
  const ViewDefinition* view = relation.view;
  if (view != nullptr) {
    view_ids_.push_back(view->id);
    RecordRelationUse(view->id);
    // A nested view also restricts the statement's role, although its privileges do not apply.
    if (access_ != &statement_access_)
      relation_uses_.push_back(
          {view->id, statement_access_.role, statement_access_.is_administrator});
  }
  const auto query = LoadQuery(relation);
  // A role that owns objects cannot be dropped, so an unknown owner is the administrator.
  const std::string& owner = relation.GetOwnedObject().owner;
  AccessContext owner_access{
      .search_path = access_->search_path,
      .role = owner,
      .is_administrator = !checks_view_owners_ || catalog_.FindRole(owner) == nullptr,
      .allows_row_security = access_->allows_row_security,
      .ignores_forced_row_security = access_->ignores_forced_row_security};
  owner_access.search_path.emplace_back(kTemporarySchemaAlias);  // For the text of a system view.
  const ScopedValue access(access_, &owner_access);
  const ScopedValue current_view(current_view_, view);
  const ScopedValue recording(record_, nullptr);
  const ScopedValue variables(variables_, nullptr);
  const ScopedValue sees_routines(sees_routines_, false);
  Scope barrier(nullptr);  // The view sees no name of the enclosing query.
  barrier.level = scope.level;
  if (const Status status = query.IsOk() ? BindQuery(&barrier, **query, output) : query.GetStatus();
      !status.IsOk()) {
    Error error = status.GetError();
    error.position = 0;  // It refers to the view's text.
    return error;
  }
  RETURN_IF_ERROR(Materialize(scope, output));
  if (view != nullptr && view->is_security_barrier)
    AddParent(output.plan, Limit{.is_security_barrier = true});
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
      columns.push_back({.name = column.name,
                         .expression = MakeColumn(ids[position], column.type),
                         .collation = {FindCollationId(column.collation)}});
  }
  return columns;
}

Status StatementBinder::BindDerivedTable(Scope& scope, const ast::DerivedTable& table,
                                         PlanNode& plan) {
  const ScopedValue visibility(scope.first_visible_range,
                               table.is_lateral ? 0 : scope.ranges.size());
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
  Project fields;
  Range range{.name = GetColumnName(*function.calls.front())};
  std::optional<PlanNode> body;
  const bool may_expand = function.calls.size() == 1 && !function.has_ordinality;
  for (const ast::ExpressionPointer& call : function.calls) {
    RETURN_IF_ERROR(AddPosition(BindFromCall(scope, *call, scan, project, fields, range.columns,
                                             may_expand ? &body : nullptr),
                                call->position));
  }
  if (!project.columns.empty() && function.calls.size() > 1) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "ROWS FROM with a function that does not return a set is not supported");
  }
  // The only column of a function takes the alias, unless it is a named OUT parameter.
  const bool returns_scalar = range.columns.size() == 1 && fields.columns.empty();
  if (returns_scalar && range.columns[0].name == range.name && !alias.name.empty()) {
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
  range.is_scalar = returns_scalar && !function.has_ordinality;
  scope.ranges.push_back(std::move(range));
  plan = MakeSingleRow();
  if (body) {
    plan = *std::move(body);
    if (!fields.columns.empty()) AddParent(plan, std::move(fields));
  } else if (project.columns.empty()) {
    AddParent(plan, std::move(scan));
    if (!fields.columns.empty()) AddParent(plan, std::move(fields));
  } else {
    AddParent(plan, std::move(project));
  }
  return {};
}

Status StatementBinder::BindFromCall(Scope& scope, const ast::Expression& expression,
                                     FunctionScan& scan, Project& project, Project& fields,
                                     NamedExpressions& columns, std::optional<PlanNode>* body) {
  const std::string name = GetColumnName(expression);
  const auto* node = expression.GetIf<ast::FunctionCall>();
  if (node != nullptr) {
    ASSIGN_OR_RETURN(const auto routines, ListNamedRoutines(*node));
    if (!routines.empty()) {
      const size_t first_collation = collations_.size();
      ASSIGN_OR_RETURN(Expressions arguments, BindArguments(scope, *node));
      ASSIGN_OR_RETURN(RoutineCall call, ResolveRoutineCall(*node, std::move(arguments)));
      call.is_ascii_only = HasAsciiOperands(first_collation);
      if (call.routine != nullptr && body != nullptr) {
        ASSIGN_OR_RETURN(*body, TryExpandSetCall(scope, call, name, fields, columns));
        if (*body) return {};
      }
      if (call.routine != nullptr)
        return ScanRoutine(scope, std::move(call), name, scan, fields, columns);
    }
  }
  if (node == nullptr ||
      std::ranges::none_of(FindOverloads(name), &FunctionDefinition::IsSetReturning)) {
    ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(scope, expression));
    columns.push_back({name, AddProjection(scope, name, std::move(value), project)});
    columns.back().collation = collations_.back();
    columns_.back().domain_id = GetDomainId(&expression);
    return {};
  }
  size_t first_collation = collations_.size();
  ASSIGN_OR_RETURN(const Expressions arguments, BindArguments(scope, *node));
  const bool is_ascii_only = HasAsciiOperands(first_collation);
  // unnest(a, b) is ROWS FROM (unnest(a), unnest(b)).
  std::vector<Expressions> argument_lists;
  if (name == "unnest") {
    for (const ExpressionPtr& argument : arguments) argument_lists.push_back({argument});
  }
  if (argument_lists.empty()) argument_lists.push_back(arguments);
  for (size_t index = 0; index < argument_lists.size(); ++index) {
    Expressions& list = argument_lists[index];
    const auto operand_collations = std::span(collations_).subspan(first_collation, list.size());
    first_collation += list.size();
    ASSIGN_OR_RETURN(ResolvedCall call, ResolveCall(*node, std::move(list)));
    if (is_ascii_only) SelectAsciiVariant(call.function);
    FunctionScan::Call& added = scan.calls.emplace_back();
    for (const OutputColumn& output : call.function.GetOutputColumns()) {
      const std::string& column_name = output.name.empty() ? name : output.name;
      columns.push_back({column_name, AddColumn(scope, column_name, output.type)});
      added.columns.push_back(columns.back().expression->index);
    }
    bool is_expanded = false;
    if (name == "unnest") {
      ASSIGN_OR_RETURN(is_expanded, ExpandArrayElement(scope, *node->arguments[index],
                                                       *call.arguments[0], fields, columns));
    }
    if (!is_expanded && added.columns.size() == 1)
      columns.back().collation =
          DeriveCollation(columns.back().expression->type, operand_collations);
    added.function = std::move(call.function);
    added.arguments = std::move(call.arguments);
  }
  return {};
}

}  // namespace snapshard::sql
