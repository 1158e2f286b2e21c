#include "sql/planner/row_changes.h"

#include <numeric>

#include "sql/expression/resolver.h"
#include "sql/planner/foreign_keys.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;

bool CanMoveRow(const RowChange& change) {
  const std::optional<ColumnPosition> column = change.table->distribution_column;
  return column && std::ranges::count(change.assigned_positions, *column) > 0;
}

bool ChangesUniqueKey(const RowChange& change, const IndexDefinition& index) {
  const std::vector<ColumnPosition>& assigned = change.assigned_positions;
  return index.is_unique &&
         std::ranges::find_first_of(assigned, ListKeyPositions(index)) != assigned.end();
}

ExpressionPtr MakeDifference(const PlanBuilder& builder, const RowChange& change,
                             ColumnPosition position) {
  const StatementAnalysis& analysis = builder.GetAnalysis();
  return MakeExpression({.kind = ExpressionKind::kIsDistinct,
                         .type = TypeId::kBool,
                         .arguments = {analysis.MakeReference(change.old_row->columns[position]),
                                       analysis.MakeReference(change.new_row->columns[position])}});
}

// Returns null for a condition that is always true.
ExpressionPtr MakeGuard(Conjuncts conjuncts) {
  std::erase(conjuncts, nullptr);
  const ExpressionPtr guard = MakeAnd(std::move(conjuncts));
  return SplitConjuncts(guard).empty() ? nullptr : guard;
}

void AddEntryWrite(PlanBuilder& builder, Subplan& plan, const RowChange& change,
                   const IndexDefinition& index, EntryAction action) {
  const TableDefinition& table = *change.table;
  const bool is_deletion = action == EntryAction::kDelete;
  const RowImage& row = is_deletion ? *change.old_row : *change.new_row;
  const std::vector<ColumnPosition> positions = ListEntryPositions(table, index);
  // An expression can tell apart values that compare equal, such as 1.0 and 1.00.
  const bool has_plain_keys =
      !index.predicate &&
      std::ranges::all_of(index.keys, [](const IndexKey& key) { return !!key.GetColumn(); });
  // Only WriteEntry tolerates an error in the old key of a stale index, so every group computes it.
  const bool is_broadcast = is_deletion && index.NeedsRebuild();
  const ExpressionPtr guard = MakeGuard(
      {is_deletion ? change.is_update : nullptr,
       has_plain_keys ? MakeChangeCondition(builder, change, positions) : nullptr,
       index.predicate && !is_broadcast ? BindToColumns(index.predicate, row.columns) : nullptr});
  const Route route =
      is_broadcast ? Route{RouteKind::kEveryReplica} : GetRowRoute(builder, table, row, &index);
  RunOnGroups(builder, plan, route, guard, ApplyKind::kEffect, [&](Subplan& rows) {
    builder.AddNode(rows, physical::WriteEntry{action, StoredTable(table), index.id, *row.key,
                                               MakeColumnSources(row, positions)});
  });
}

// A batch deletes all its old entries before it inserts the new ones. So it must end before a row
// that releases a unique key which an earlier row has taken, for that row to find the duplicate.
void AddKeyReleaseSplit(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  physical::SplitBatches split;
  for (const IndexDefinition& index : change.table->indexes) {
    if (!index.is_global || !ChangesUniqueKey(change, index) || index.NeedsRebuild()) continue;
    split.keys.push_back(ComputeIndexKey(builder, plan, index, *change.new_row, nullptr));
    split.probed_keys.push_back(
        ComputeIndexKey(builder, plan, index, *change.old_row, change.is_update));
  }
  if (!split.keys.empty()) builder.AddNode(plan, std::move(split));
}

// Moved rows and global entries are deleted for a whole batch before any is inserted. A cycle
// through one of those keys can also pass through a local index.
std::vector<const IndexDefinition*> ListKeyCycleIndexes(const RowChange& change) {
  std::vector<const IndexDefinition*> indexes;
  for (const IndexDefinition& index : change.table->indexes) {
    if (ChangesUniqueKey(change, index) && !index.NeedsRebuild() &&
        index.state == BuildState::kValid)
      indexes.push_back(&index);
  }
  if (!CanMoveRow(change) && std::ranges::none_of(indexes, &IndexDefinition::is_global)) return {};
  return indexes;
}

void AddKeyCycleCheck(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  physical::CheckKeyCycles check;
  std::vector<ColumnPosition> all_positions;
  for (const IndexDefinition* index : ListKeyCycleIndexes(change)) {
    check.index_ids.push_back(index->id);
    std::ranges::copy(ListKeyPositions(*index), std::back_inserter(all_positions));
  }
  if (check.index_ids.empty()) return;
  check.table = StoredTable(*change.table);
  check.is_ordered = change.is_in_key_order;
  check.old_key = *change.old_row->key;
  check.old_values = MakeColumnSources(*change.old_row, all_positions);
  check.new_values = MakeColumnSources(*change.new_row, all_positions);
  builder.AddNode(plan, std::move(check));
}

}  // namespace

void RunOnGroups(PlanBuilder& builder, Subplan& plan, const Route& route,
                 const ExpressionPtr& guard, ApplyKind kind,
                 absl::FunctionRef<void(Subplan&)> add_operators,
                 const std::vector<ColumnId>& added_columns) {
  builder.GetPlan().acquires_locks = true;
  const std::optional<ColumnId> key = route.key ? GetColumn(*route.key) : std::nullopt;
  const bool is_beside_rows =
      plan.site == Site::kDataNodes && (key ? plan.distribution_columns.contains(*key)
                                            : !route.key && route.kind == plan.route.kind);
  if (is_beside_rows && !guard) {
    plan.acquires_locks = true;
    add_operators(plan);
    return;
  }
  builder.AddApply(plan, kind, guard, [&] {
    Subplan row = builder.MakeSingleRow();
    builder.SetRoute(row, route);
    if (key) row.distribution_columns.insert(*key);
    row.acquires_locks = true;
    add_operators(row);
    if (kind != ApplyKind::kEffect) builder.ArrangeColumns(row, added_columns);
    return row;
  });
}

RowImage RequestTargetRow(PlanBuilder& builder, const TableReference& target, ColumnSet& columns) {
  const RowImage row{target.columns, builder.GetRowKeyColumn(target)};
  columns.insert(*row.key);
  if (!target.table->IsReplicated())
    columns.insert(row.columns[*target.table->distribution_column]);
  return row;
}

Route GetRowRoute(const PlanBuilder& builder, const TableDefinition& table, const RowImage& row,
                  const IndexDefinition* index) {
  if (table.IsReplicated()) return {.kind = RouteKind::kEveryReplica};
  if (index != nullptr && index->is_global)
    return {RouteKind::kKey, BindToColumns(index->keys[0].expression, row.columns)};
  return {RouteKind::kKey,
          builder.GetAnalysis().MakeReference(row.columns[*table.distribution_column])};
}

std::vector<ColumnSource> MakeColumnSources(const RowImage& row,
                                            std::span<const ColumnPosition> positions) {
  std::vector<ColumnSource> sources;
  for (const ColumnPosition position : positions)
    sources.push_back({position, row.columns[position]});
  return sources;
}

std::vector<ColumnPosition> ListAllPositions(const TableDefinition& table) {
  std::vector<ColumnPosition> positions(table.columns.size());
  std::iota(positions.begin(), positions.end(), 0);
  return positions;
}

std::vector<ColumnPosition> ListReferencingPositions(const TableDefinition& table) {
  ColumnSet positions;
  for (const ForeignKeyDefinition& key : table.foreign_keys) AddColumns(key.columns, positions);
  return {positions.begin(), positions.end()};
}

std::vector<ColumnPosition> ListKeyPositions(const IndexDefinition& index) {
  std::vector<ColumnPosition> positions;
  const auto add = [&](const Expression& part) {
    if (part.kind == ExpressionKind::kColumn) positions.push_back(part.index);
  };
  for (const IndexKey& key : index.keys) VisitExpression(*key.expression, add);
  if (index.predicate) VisitExpression(*index.predicate, add);
  return positions;
}

std::vector<ColumnPosition> ListEntryPositions(const TableDefinition& table,
                                               const IndexDefinition& index) {
  ColumnSet positions;
  AddColumns(ListKeyPositions(index), positions);
  if (const IndexDefinition* clustered_index = table.FindClusteredIndex())
    AddColumns(ListKeyPositions(*clustered_index), positions);
  if (table.distribution_column) positions.insert(*table.distribution_column);
  return {positions.begin(), positions.end()};
}

void AddRowKey(PlanBuilder& builder, Subplan& plan, const TableDefinition& table, RowImage& row) {
  physical::ComputeKey key{.storage_id = table.storage_id};
  if (const IndexDefinition* index = table.FindClusteredIndex()) {
    for (const IndexKey& part : index->keys)
      key.parts.push_back({row.columns[*part.GetColumn()], part.order});
  } else {
    builder.Gather(plan);
  }
  row.key = builder.AddColumn("row_key", TypeId::kBytea);
  builder.AddNode(plan, std::move(key), {*row.key});
}

std::vector<Position> ComputeIndexKey(PlanBuilder& builder, Subplan& plan,
                                      const IndexDefinition& index, const RowImage& row,
                                      const ExpressionPtr& guard) {
  const ExpressionPtr has_entry =
      MakeGuard({guard, index.predicate ? BindToColumns(index.predicate, row.columns) : nullptr});
  std::vector<ExpressionPtr> key;
  for (const IndexKey& part : index.keys) {
    const ExpressionPtr value = BindToColumns(part.expression, row.columns);
    key.push_back(has_entry ? MakeConditional(has_entry, value, MakeConstant({}, value->type))
                            : value);
  }
  return MakePositions(builder.ComputeColumns(plan, key));
}

void AddInsertion(PlanBuilder& builder, Subplan& plan, const TableDefinition& table,
                  const RowImage& row, const ExpressionPtr& guard, bool is_counted) {
  physical::WriteRow write{.table = StoredTable(table),
                           .values = MakeColumnSources(row, ListAllPositions(table)),
                           .is_counted = is_counted};
  if (table.FindClusteredIndex() == nullptr) write.key = *row.key;
  RunOnGroups(builder, plan, GetRowRoute(builder, table, row), guard, ApplyKind::kEffect,
              [&](Subplan& rows) { builder.AddNode(rows, std::move(write)); });
}

void AddOldRowWrite(PlanBuilder& builder, Subplan& plan, const RowChange& change, ApplyKind kind) {
  physical::WriteRow write{
      .kind = change.new_row ? physical::WriteKind::kUpdate : physical::WriteKind::kDelete,
      .table = StoredTable(*change.table),
      .key = *change.old_row->key,
      .is_counted = builder.IsCountingRows(),
      .adds_rewrite_flag = change.rewrite_flag.has_value()};
  std::vector<ColumnId> added_columns;
  if (change.rewrite_flag) added_columns.push_back(*change.rewrite_flag);
  if (change.new_row) write.values = MakeColumnSources(*change.new_row, change.assigned_positions);
  RunOnGroups(
      builder, plan, GetRowRoute(builder, *change.table, *change.old_row), change.is_update,
      change.rewrite_flag ? ApplyKind::kInner : kind,
      [&](Subplan& rows) { builder.AddNode(rows, std::move(write), added_columns); },
      added_columns);
}

bool AffectsColumns(const RowChange& change, std::span<const ColumnPosition> positions) {
  return !change.old_row || !change.new_row || change.is_update ||
         std::ranges::find_first_of(positions, change.assigned_positions) != positions.end();
}

bool AssignsUniqueKey(const RowChange& change) {
  return std::ranges::any_of(change.table->indexes, [&](const IndexDefinition& index) {
    return ChangesUniqueKey(change, index);
  });
}

ExpressionPtr MakeChangeCondition(const PlanBuilder& builder, const RowChange& change,
                                  std::span<const ColumnPosition> positions) {
  if (!change.old_row || !change.new_row) return MakeBoolConstant(true);
  std::vector<ExpressionPtr> alternatives;
  if (change.is_update) alternatives.push_back(MakeNot(change.is_update));
  for (const ColumnPosition position : positions) {
    if (std::ranges::count(change.assigned_positions, position) == 0) continue;
    alternatives.push_back(MakeDifference(builder, change, position));
  }
  return MakeOr(std::move(alternatives));
}

ExpressionPtr MakeTextChangeCondition(const PlanBuilder& builder, const RowChange& change,
                                      std::span<const ColumnPosition> positions) {
  using enum TypeId;
  std::vector<ExpressionPtr> alternatives;
  for (const ColumnPosition position : positions) {
    const TypeId type = change.table->columns[position].type.id;
    if (std::ranges::count(change.assigned_positions, position) == 0 ||
        std::ranges::count(std::array{kNumeric, kFloat4, kFloat8, kInterval, kJsonb}, type) == 0)
      continue;
    Expression difference = *MakeDifference(builder, change, position);
    for (ExpressionPtr& value : difference.arguments)
      value = *ExpressionResolver().Coerce(value, kText, CoercionContext::kExplicit);
    alternatives.push_back(MakeExpression(std::move(difference)));
  }
  return MakeOr(std::move(alternatives));
}

std::optional<ColumnSet> GetFollowUpColumns(const RowChange& change) {
  const TableDefinition& table = *change.table;
  std::vector<ColumnPosition> positions;
  const auto add_if_affected = [&](const std::vector<ColumnPosition>& used) {
    if (change.rewrite_flag || AffectsColumns(change, used))
      positions.insert(positions.end(), used.begin(), used.end());
  };
  if (CanMoveRow(change)) positions = ListAllPositions(table);
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_global) add_if_affected(ListEntryPositions(table, index));
    if (index.is_deferrable && change.new_row) add_if_affected(ListKeyPositions(index));
  }
  for (const IndexDefinition* index : ListKeyCycleIndexes(change))
    add_if_affected(ListKeyPositions(*index));
  if (change.new_row) add_if_affected(ListReferencingPositions(table));
  for (const ForeignKeyDefinition& key : table.incoming_foreign_keys) {
    if (change.old_row) add_if_affected(key.referenced_columns);
  }
  if (positions.empty()) return std::nullopt;
  if (table.distribution_column) positions.push_back(*table.distribution_column);
  ColumnSet columns;
  if (change.rewrite_flag) columns.insert(*change.rewrite_flag);
  for (const std::optional<RowImage>* row : {&change.old_row, &change.new_row}) {
    if (!*row) continue;
    for (const ColumnPosition position : positions) columns.insert((*row)->columns[position]);
    if ((*row)->key) columns.insert(*(*row)->key);
  }
  return columns;
}

void AddFollowUps(PlanBuilder& builder, Subplan& plan, RowChange change) {
  const TableDefinition& table = *change.table;
  if (!change.assigned_positions.empty() && !builder.GetForeignKeyPlanner().IsBuildingSteps())
    AddKeyCycleCheck(builder, plan, change);
  if (change.sequence_key) AddKeyReleaseSplit(builder, plan, change);
  if (CanMoveRow(change)) {
    const ExpressionPtr is_moved = MakeDifference(builder, change, *table.distribution_column);
    AddInsertion(builder, plan, table, *change.new_row, MakeGuard({change.is_update, is_moved}),
                 false);
  }
  for (const IndexDefinition& index : table.indexes) {
    if (!index.is_global || !AffectsColumns(change, ListEntryPositions(table, index))) continue;
    if (change.old_row) AddEntryWrite(builder, plan, change, index, EntryAction::kDelete);
    if (!change.new_row) continue;
    if (!change.new_row->key) AddRowKey(builder, plan, table, *change.new_row);
    AddEntryWrite(builder, plan, change, index, EntryAction::kInsert);
  }
  if (!table.foreign_keys.empty() || !table.incoming_foreign_keys.empty() ||
      std::ranges::any_of(table.indexes, &IndexDefinition::is_deferrable)) {
    builder.GetForeignKeyPlanner().AddEnqueueNodes(plan, change);
  }
}

}  // namespace snapshard::sql
