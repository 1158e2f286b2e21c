// A materialized view is a table with a query. A refresh fills new storage, as a rewrite does.

#include "sql/binder/stored_views.h"
#include "sql/ddl/ddl_editor.h"
#include "sql/ddl/restorable_definition.h"

namespace snapshard::sql {

Status DdlEditor::Apply(const ast::CreateMaterializedView& statement) {
  ASSIGN_OR_RETURN(BoundView bound, BindNewView(statement.view));
  ASSIGN_OR_RETURN(const auto header,
                   PrepareRelation(statement.view.name, statement.has_if_not_exists));
  if (!header) return {};
  if (bound.query.has_unresolved_literal) {
    return MakeError(sql_state::kUndefinedTable,
                     R"(materialized view "{}" names an object that does not exist)", header->name);
  }
  TableDefinition table{*header};
  table.storage_id = table.id;
  table.query = std::move(bound.query);
  table.is_populated = !statement.is_without_data || statement.is_restored;
  for (const NamedColumn& column : bound.columns) {
    RETURN_IF_ERROR(AppendColumn(table, column.name, column.type));
    table.columns.back().domain_id = column.domain_id;
    table.columns.back().collation = column.collation;
  }
  RETURN_IF_ERROR(CheckViewIsRestorable(table.MakeView(), GetBindContext()));
  ChooseLayout(table);
  StoreTable(table);
  return statement.is_without_data ? Status() : FillMaterializedView(table);
}

Status DdlEditor::Apply(const ast::RefreshMaterializedView& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   OpenRelation(statement.name, ast::ObjectKind::kMaterializedView));
  TableDefinition table = *relation.table;
  if (statement.is_concurrent && statement.is_without_data && options_.access.is_strict)
    return MakeError(sql_state::kSyntaxError,
                     "CONCURRENTLY and WITH NO DATA options cannot be used together");
  table.is_populated = !statement.is_without_data;
  // The query may read the previous storage, which is empty if the view was not populated.
  if (table.is_populated && !relation.table->is_populated) StoreTable(table);
  ReplaceStorage(table);
  if (!statement.is_without_data) return FillMaterializedView(table);
  StoreTable(table);
  return {};
}

Status DdlEditor::FillMaterializedView(const TableDefinition& table) {
  // Through a view, the query can read the previous rows, so it is bound to the previous storage.
  ASSIGN_OR_RETURN(BindResult query, BindViewRows(table.MakeView(), GetBindContext()));
  StoreTable(table);
  RowWork work = PlanFill(CopyCatalog(), table.id, std::move(query.statement));
  work.owner = table.owner;
  AddRowWork(std::move(work));
  return {};
}

}  // namespace snapshard::sql
