#include "sql/binder/stored_views.h"

#include "sql/binder/query_formatter.h"
#include "sql/binder/query_resolution.h"
#include "sql/binder/statement_binder.h"
#include "sql/binder/text_views.h"
#include "sql/parser/ast_traversal.h"

namespace snapshard::sql {
namespace {

Result<BoundView> ResolveLiterals(const ViewDefinition& view, const Catalog& catalog) {
  const AccessContext access{.is_administrator = true};
  ASSIGN_OR_RETURN(const ast::QueryPointer query, DecodeQuery(view.query));
  ASSIGN_OR_RETURN(BoundView bound, ResolveQuery(*query, {catalog, access}, {.view = &view}));
  bound.columns = view.columns;
  return bound;
}

// The result is only partly resolved for a text view that cannot be converted.
Result<ast::QueryPointer> LoadQuery(const ViewDefinition& view, const Catalog& catalog) {
  if (!view.IsText()) return DecodeQuery(view.query);
  ViewNesting nesting;
  const Result<BoundView> converted = ConvertTextView(view, catalog, nesting);
  return converted.IsOk() ? DecodeQuery(converted->query) : ParseTextView(view, catalog);
}

}  // namespace

Result<BoundView> BindView(const ast::CreateView& view, const BindContext& context) {
  for (const ast::CommonTableExpression& table : view.query->with) {
    if (table.query->GetModification() == nullptr) continue;
    return MakeError(sql_state::kFeatureNotSupported,
                     "views must not contain data-modifying statements in WITH");
  }
  const ast::QueryPointer query = ast::CopyTree(*view.query);
  RemoveWholeRowSubqueries(*query, context);
  if (view.has_legacy_syntax) return ResolveDumpedQuery(*query, view.has_legacy_nullif, context);
  Result<BoundView> result = ResolveQuery(*query, context);
  if (result.IsOk()) return result;
  // Only the original has the position of the error.
  QueryRecord record;
  RETURN_IF_ERROR(StatementBinder(context).RecordQuery(*view.query, nullptr, {}, record));
  return result;
}

Result<BindResult> BindViewRows(const ViewDefinition& view, const BindContext& context) {
  return StatementBinder(context).BindViewRows(view);
}

std::map<ObjectId, Result<BoundView>> ResolveViews(const Catalog& catalog) {
  std::map<ObjectId, Result<BoundView>> results;
  ViewNesting nesting;
  for (const ObjectId id : catalog.ListUnresolvedViews()) {
    const ViewDefinition& view = *catalog.Find<ViewDefinition>(id);
    results.emplace(id, view.IsText() ? ConvertTextView(view, catalog, nesting)
                                      : ResolveLiterals(view, catalog));
  }
  return results;
}

std::string FormatViewQuery(const Catalog& catalog, const AccessContext& access,
                            const ViewDefinition& view) {
  const Result<ast::QueryPointer> query = LoadQuery(view, catalog);
  if (!query.IsOk()) return view.query_text;
  ast::NameList names;
  for (const NamedColumn& column : view.columns) names.push_back(column.name);
  return QueryFormatter(catalog, access).FormatRoot(**query, names);
}

bool HasUngroupedColumn(const ViewDefinition& view, const BindContext& context) {
  return StatementBinder(context).BindStoredView(view).GetStatus().HasCode(
      sql_state::kGroupingError);
}

std::vector<NamedColumn> ListCollatedColumns(const ViewDefinition& view,
                                             const BindContext& context) {
  Result<std::vector<NamedColumn>> columns = StatementBinder(context).BindStoredView(view);
  return columns.IsOk() ? *std::move(columns) : view.columns;
}

}  // namespace snapshard::sql
