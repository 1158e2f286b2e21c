// CREATE TABLE (LIKE source).

#include "sql/catalog/format.h"
#include "sql/ddl/ddl_editor.h"

namespace snapshard::sql {

Result<const TableDefinition*> DdlEditor::CopyColumns(const ast::TableLike& like,
                                                      TableDefinition& table) const {
  ASSIGN_OR_RETURN(const Relation relation,
                   ResolveRelation(*catalog_, options_.access, like.source));
  if (!relation.IsTable()) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "LIKE with \"{}\", which is not a user table, is not supported",
                     relation.GetName());
  }
  RETURN_IF_ERROR(
      CheckPrivilege(*catalog_, options_.access, *relation.table, kSelectPrivilege, "table"));
  for (const ColumnDefinition& column : relation.table->columns) {
    if (column.is_dropped) continue;
    RETURN_IF_ERROR(AppendColumn(table, column.name, column.type));
    table.columns.back().domain_id = column.domain_id;
    table.columns.back().collation = column.collation;
    table.columns.back().is_not_null = column.is_not_null;
    table.columns.back().is_generated = column.is_generated && like.includes_generation;
    if (like.includes_comments) table.columns.back().comment = column.comment;
  }
  return relation.table;
}

Status DdlEditor::CopyMembers(const ast::TableLike& like, const TableDefinition& source,
                              ObjectId table_id) {
  TableDefinition table = CopyTable(table_id);
  std::vector<ExpressionPtr> columns;  // The copy of each column of `source`.
  columns.reserve(source.columns.size());
  for (const ColumnDefinition& column : source.columns) {
    columns.push_back(column.is_dropped ? nullptr
                                        : MakeColumn(*table.FindColumn(column.name), column.type));
  }
  const auto translate = [&](const ExpressionPtr& expression) {
    return expression == nullptr ? nullptr : SubstituteColumns(expression, columns);
  };
  for (const ColumnDefinition& column : source.columns) {
    if (column.is_dropped || column.identity != IdentityKind::kNone || column.has_domain_default)
      continue;
    if (column.is_generated ? like.includes_generation : like.includes_defaults) {
      ColumnDefinition& copy = table.columns[*table.FindColumn(column.name)];
      copy.default_value = translate(column.default_value);
      copy.has_domain_default = false;
    }
  }
  for (const CheckDefinition& check : source.checks) {
    if (!like.includes_checks || check.builder_id != kInvalidTransactionId) continue;
    table.checks.push_back({.id = AllocateId(),
                            .name = check.name,
                            .condition = translate(check.condition),
                            .comment = like.includes_comments ? check.comment : "",
                            .is_no_inherit = check.is_no_inherit && !table.IsPartitioned()});
  }
  for (IndexDefinition index : source.indexes) {
    if (!like.includes_indexes || index.state == BuildState::kBuilding) continue;
    index.state = BuildState::kValid;
    for (IndexKey& key : index.keys) key.expression = translate(key.expression);
    for (ColumnPosition& position : index.included_columns) position = columns[position]->index;
    index.predicate = translate(index.predicate);
    index.is_clustered = index.is_unnamed = false;
    index.parent_id = 0;
    index.name = ChooseIndexName(table, index);
    if (index.constraint != IndexConstraint::kNone) index.constraint_id = AllocateId();
    if (!like.includes_comments) index.comment.clear();
    index.constraint_comment.clear();
    AddIndex(table, std::move(index));
  }
  for (ColumnPosition position = 0; position < columns.size() && like.includes_identity;
       ++position) {
    RETURN_IF_ERROR(CopyIdentity(source, position, table));
  }
  StoreTable(std::move(table));
  return {};
}

Status DdlEditor::CopyIdentity(const TableDefinition& source, ColumnPosition position,
                               TableDefinition& table) {
  const ColumnDefinition& column = source.columns[position];
  if (column.identity == IdentityKind::kNone) return {};
  const auto& sequence =
      *catalog_->Find<SequenceDefinition>(ListNamedRelations(column.default_value).front());
  const ast::Identity identity{.is_always = column.identity == IdentityKind::kAlways,
                               .options = {.increment = sequence.increment,
                                           .minimum = sequence.minimum,
                                           .maximum = sequence.maximum,
                                           .start = sequence.start,
                                           .cache = sequence.cache_size,
                                           .is_cyclic = sequence.is_cyclic}};
  return AddColumnSequence(table, *table.FindColumn(column.name), &identity);
}

}  // namespace snapshard::sql
