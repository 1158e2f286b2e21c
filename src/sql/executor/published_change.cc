#include "sql/executor/published_change.h"

#include "sql/catalog/publications.h"

namespace snapshard::sql {

Status PublishedChangeBuilder::PrepareTable(const StoredTable& table, PublishedAction action,
                                            absl::FunctionRef<bool(ColumnPosition)> is_assigned) {
  const TableDefinition& definition = table.GetDefinition();
  const bool is_update = action == kPublishUpdate;
  if ((definition.published_actions & action) != 0 && !HasReplicaIdentity(definition)) {
    return Error{
        .code = sql_state::kObjectNotInPrerequisiteState,
        .message = fmt::format(
            R"(cannot {} table "{}" because it does not have a replica identity and publishes {})",
            is_update ? "update" : "delete from", definition.name,
            is_update ? "updates" : "deletes"),
        .hint = "Set REPLICA IDENTITY using ALTER TABLE."};
  }
  const bool is_full = definition.replica_identity == ReplicaIdentity::kFull;
  table_ = &table;
  needs_old_row_ = is_full || !is_update;
  is_logged_column_.assign(definition.columns.size(), is_full);
  const auto add_column = [&](ColumnPosition position) {
    if (position >= is_logged_column_.size()) return;
    is_logged_column_[position] = true;
    needs_old_row_ = needs_old_row_ || is_assigned(position);
  };
  for (const IndexDefinition& index : definition.indexes) {
    if (index.is_unique) VisitIndexColumns(index, add_column);
  }
  std::ranges::for_each(earlier_key_positions_, add_column);
  return {};
}

Result<RowChange> PublishedChangeBuilder::DescribeChange(
    const StoredTable& table, PublishedAction action, const LockedRow& old_row,
    uint32_t catalog_index, absl::FunctionRef<bool(ColumnPosition)> is_assigned) {
  if (table_ != &table) RETURN_IF_ERROR(PrepareTable(table, action, is_assigned));
  old_row_bytes_.clear();
  if (needs_old_row_) {
    RETURN_IF_ERROR(table.DecodeRow(*old_row.value, row_));
    for (size_t position = 0; position < row_.size(); ++position) {
      if (!is_logged_column_[position]) row_[position] = {};
    }
    AppendRow(row_, old_row_bytes_);
  }
  // A stream has sent a spill with a lower `catalog_index` before this change.
  const bool replaces_spill = old_row.spill_catalog_index >= catalog_index;
  return RowChange{
      .kind = replaces_spill ? RowChange::Kind::kSpilledRow : RowChange::Kind::kCommittedRow,
      .old_row = old_row_bytes_,
      .catalog_index = catalog_index};
}

}  // namespace snapshard::sql
