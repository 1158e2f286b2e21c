#include "sql/ddl/views.h"

#include <algorithm>

#include "common/logging.h"
#include "sql/binder/stored_views.h"
#include "sql/ddl/restorable_definition.h"
#include "sql/ddl/step_runner.h"

namespace snapshard::sql {
namespace {

using ast::ObjectKind;

Status CheckViewReplacement(const ViewDefinition& view, const std::vector<NamedColumn>& columns) {
  if (columns.size() < view.columns.size()) {
    return MakeError(sql_state::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (size_t index = 0; index < view.columns.size(); ++index) {
    const NamedColumn& column = view.columns[index];
    if (column.name != columns[index].name) {
      return MakeError(sql_state::kInvalidTableDefinition,
                       "cannot change name of view column \"{}\" to \"{}\"", column.name,
                       columns[index].name);
    }
    if (column.type != columns[index].type) {
      return MakeError(sql_state::kInvalidTableDefinition,
                       "cannot change data type of view column \"{}\" from {} to {}", column.name,
                       column.type.ToString(), columns[index].type.ToString());
    }
  }
  return {};
}

bool HasOtherCollation(const ViewDefinition& view, const std::vector<NamedColumn>& columns) {
  return !std::ranges::equal(view.columns, std::span(columns).first(view.columns.size()), {},
                             &NamedColumn::collation, &NamedColumn::collation);
}

// Returns new definitions for the views whose stored collations came from a replaced view.
std::vector<ViewDefinition> UpdateViewCollations(const Catalog& catalog) {
  const AccessContext access{.is_administrator = true};
  const auto is_view = [&](const QueryDependency& dependency) {
    return catalog.FindRelation(dependency.object_id).view != nullptr;
  };
  std::vector<ViewDefinition> updated_views;
  for (const auto* view : catalog.List<ViewDefinition>()) {
    if (std::ranges::none_of(view->query.dependencies, is_view)) continue;
    std::vector<NamedColumn> columns = ListCollatedColumns(*view, {catalog, access});
    if (HasOtherCollation(*view, columns))
      updated_views.emplace_back(*view).columns = std::move(columns);
  }
  return updated_views;
}

Task<Status> ApplyViewResolution(CatalogPointer& catalog) {
  const ViewResolution resolution = PlanViewResolution(*catalog);
  for (const auto& [id, error] : resolution.errors) {
    LogWarning("could not convert a view: name={:?} error={:?}",
               catalog->FindRelation(id).GetName(), error.message);
  }
  auto converted = std::make_shared<Catalog>(*catalog);
  CO_RETURN_IF_ERROR(converted->Apply(resolution.change));
  catalog = std::move(converted);
  co_return Status();
}

}  // namespace

Result<BoundView> DdlEditor::BindNewView(const ast::CreateView& statement) const {
  ASSIGN_OR_RETURN(BoundView bound, BindView(statement, GetBindContext()));
  if (statement.column_names.size() > bound.columns.size()) {
    return MakeError(sql_state::kSyntaxError,
                     "CREATE VIEW specifies more column names than columns");
  }
  std::set<std::string_view> names;
  for (size_t index = 0; index < bound.columns.size(); ++index) {
    std::string& name = bound.columns[index].name;
    if (index < statement.column_names.size()) name = statement.column_names[index];
    if (names.insert(name).second) continue;
    return MakeError(sql_state::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  return bound;
}

Status DdlEditor::Apply(const ast::CreateView& statement) {
  ASSIGN_OR_RETURN(BoundView bound, BindNewView(statement));
  ASSIGN_OR_RETURN(const SchemaDefinition* schema, ResolveCreationSchema(statement.name));
  std::optional<OwnedObject> header;
  bool may_change_collation = false;
  if (statement.has_or_replace &&
      catalog_->FindRelation(schema->id, statement.name.name).Exists()) {
    ASSIGN_OR_RETURN(const Relation existing,
                     OpenRelation({schema->name, statement.name.name}, ObjectKind::kView));
    RETURN_IF_ERROR(CheckViewReplacement(*existing.view, bound.columns));
    header = *existing.view;
    may_change_collation = HasOtherCollation(*existing.view, bound.columns);
  } else {
    ASSIGN_OR_RETURN(header, PrepareRelation(statement.name, false));
  }
  ViewDefinition view{*header, std::move(bound.columns), std::move(bound.query)};
  view.is_security_barrier = statement.is_security_barrier;
  if (const auto* replaced = catalog_->Find<ViewDefinition>(view.id)) {
    view.column_comments = replaced->column_comments;
    view.column_grants = replaced->column_grants;
  }
  RETURN_IF_ERROR(CheckViewIsRestorable(view, GetBindContext()));
  Store(view.id, view);
  if (!bound.warning.empty())
    AddNotice(sql_state::kWarning, fmt::format("view \"{}\" {}", view.name, bound.warning));
  if (!may_change_collation) return {};
  for (const ViewDefinition& updated : UpdateViewCollations(*catalog_)) Store(updated.id, updated);
  return {};
}

Status DdlEditor::SetViewColumnComment(ViewDefinition view, const std::string& name,
                                       const std::string& text) {
  const auto column = std::ranges::find(view.columns, name, &NamedColumn::name);
  if (column == view.columns.end()) {
    return MakeError(sql_state::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                     name, view.name);
  }
  const auto position = static_cast<ColumnPosition>(column - view.columns.begin());
  if (text.empty()) {
    view.column_comments.erase(position);
  } else {
    view.column_comments[position] = text;
  }
  Store(view.id, view);
  return {};
}

ViewResolution PlanViewResolution(const Catalog& catalog) {
  ViewResolution resolution;
  for (auto& [id, bound] : ResolveViews(catalog)) {
    const ViewDefinition& view = *catalog.Find<ViewDefinition>(id);
    if (!bound.IsOk()) {
      resolution.errors.emplace(id, bound.GetStatus().GetError());
    } else if (bound->query.tree != view.query.tree) {
      ViewDefinition resolved = view;
      resolved.columns = std::move(bound->columns);
      resolved.query = std::move(bound->query);
      resolved.query_text.clear();
      resolved.references.clear();
      resolution.change.definitions[id] = Encode(CatalogObject(std::move(resolved)));
    }
  }
  return resolution;
}

Task<Status> ConvertTextViews(TransactionService& service, CatalogPointer catalog) {
  StepRunner runner(service, std::move(catalog));
  co_return co_await runner.Run(/*max_attempt_count=*/1,
                                [](Transaction& transaction, CatalogPointer& current) {
                                  return transaction.RunComputation(ApplyViewResolution(current));
                                });
}

}  // namespace snapshard::sql
