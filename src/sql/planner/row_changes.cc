#include "sql/planner/row_changes.h"

#include <numeric>

#include "sql/catalog/publications.h"
#include "sql/catalog/referenceable_keys.h"
#include "sql/catalog/routine_calls.h"
#include "sql/expression/resolver.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/triggers.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;

bool IsPlainInsertion(const RowChange& change) {
  return !change.old_row && !change.arbiter_indexes;
}

bool HasUpdateCheck(const RowChange& change) {
  return change.old_row && change.new_row && change.table->update_check;
}

void AddUpdateCheck(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  // A referential action obeys no policy.
  if (!HasUpdateCheck(change) || builder.GetForeignKeyPlanner().IsBuildingSteps()) return;
  const ExpressionPtr check = BindToColumns(change.table->update_check, change.new_row->columns);
  builder.AddFilter(
      plan, {change.is_update ? MakeConditional(change.is_update, check, MakeBoolConstant(true))
                              : check});
}

// These tell whether an InsertionStep inserts the new rows, or their entries in `index`.
bool DelaysRows(const RowChange& change) {
  return change.insertion_time != InsertionTime::kWithRow && !change.arbiter_indexes;
}

bool DelaysEntries(const RowChange& change, const IndexDefinition& index) {
  return change.insertion_time != InsertionTime::kWithRow &&
         (!change.arbiter_indexes || std::ranges::count(*change.arbiter_indexes, index.id) == 0);
}

// Whether WriteEntry nodes maintain `index`, instead of the WriteRow node.
bool NeedsEntryWrites(const RowChange& change, const IndexDefinition& index) {
  if (index.is_global) return AffectsColumns(change, ListEntryPositions(*change.table, index));
  return index.is_unique && !index.is_clustered && DelaysEntries(change, index) &&
         AffectsColumns(change, ListKeyPositions(index));
}

// Returns the assigned columns whose change divides an update into a deletion and an insertion.
std::vector<ColumnPosition> ListMovingPositions(const RowChange& change) {
  ColumnSet positions;
  if (change.table->distribution_column) positions.insert(*change.table->distribution_column);
  if (change.table->IsPartitioned()) positions.insert(*change.table->partition_column);
  const IndexDefinition* index = change.table->FindClusteredIndex();
  if (index != nullptr && DelaysRows(change)) AddColumns(ListKeyPositions(*index), positions);
  std::vector<ColumnPosition> assigned_positions = change.assigned_positions;
  std::erase_if(assigned_positions,
                [&](ColumnPosition position) { return !positions.contains(position); });
  return assigned_positions;
}

physical::WriteRow MakeRowWrite(const PlanBuilder& builder, const RowChange& change,
                                physical::WriteKind kind, bool is_counted) {
  physical::WriteRow write{
      .kind = kind,
      .table = StoredTable(MarkLoggedTables(builder.GetCatalog(), *change.table)),
      .is_counted = is_counted,
      .catalog_index = builder.GetCatalog().GetSplitIndex()};
  if (kind != physical::WriteKind::kInsert)
    write.earlier_key_positions = ListEarlierKeyColumns(builder.GetCatalog(), *change.table);
  for (const IndexDefinition& index : change.table->indexes) {
    if (!index.is_global && NeedsEntryWrites(change, index))
      write.skipped_index_ids.push_back(index.id);
  }
  return write;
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

// An expression can distinguish equal values of other types, such as 1.0 and 1.00.
bool AreEqualValuesIdentical(TypeId type) {
  using enum TypeId;
  constexpr std::array kTypes{kBool,        kBytea,   kInt2,   kInt4, kInt8,
                              kText,        kVarchar, kDate,   kTime, kTimestamp,
                              kTimestampTz, kBit,     kVarbit, kUuid, kEnum};
  return std::ranges::count(kTypes, type) > 0;
}

// Whether an update that assigns only equal values leaves the row's entry in `index` unchanged.
// Upserts share a lock on that entry while they wait for the row, so rewriting it deadlocks them.
bool DoEqualValuesKeepEntry(const RowChange& change, const IndexDefinition& index) {
  if (!index.predicate &&
      std::ranges::all_of(index.keys, [](const IndexKey& key) { return !!key.GetColumn(); }))
    return true;
  return !index.NeedsRebuild() &&
         std::ranges::all_of(ListKeyPositions(index), [&](ColumnPosition position) {
           return std::ranges::count(change.assigned_positions, position) == 0 ||
                  AreEqualValuesIdentical(change.table->columns[position].type.id);
         });
}

void AddEntryWrite(PlanBuilder& builder, Subplan& plan, const RowChange& change,
                   const IndexDefinition& index, EntryAction action) {
  const TableDefinition& table = *change.table;
  const bool is_deletion = action == EntryAction::kDelete;
  const RowImage& row = is_deletion ? *change.old_row : *change.new_row;
  const std::vector<ColumnPosition> positions = ListEntryPositions(table, index);
  // Only WriteEntry tolerates an error in the old key of a stale index, so every group computes it.
  const bool is_broadcast = is_deletion && index.NeedsRebuild();
  const ExpressionPtr guard = MakeGuard(
      {is_deletion ? change.is_update : nullptr,
       DoEqualValuesKeepEntry(change, index) ? MakeChangeCondition(builder, change, positions)
                                             : nullptr,
       index.predicate && !is_broadcast ? BindToColumns(index.predicate, row.columns) : nullptr});
  const Route route =
      is_broadcast ? Route{RouteKind::kEveryReplica} : GetRowRoute(builder, table, row, &index);
  RunOnGroups(builder, plan, route, guard, ApplyKind::kEffect, [&](Subplan& rows) {
    builder.AddNode(rows, physical::WriteEntry{action, StoredTable(table), index.id, *row.key,
                                               MakeColumnSources(row, positions)});
  });
}

void AddRowInsertion(PlanBuilder& builder, Subplan& plan, const RowChange& change,
                     const RowImage& row, const ExpressionPtr& guard, bool is_counted,
                     bool moves_rows) {
  const TableDefinition& table = *change.table;
  physical::WriteRow write =
      MakeRowWrite(builder, change, physical::WriteKind::kInsert, is_counted);
  write.moves_rows = moves_rows;
  write.values = MakeColumnSources(row, ListAllPositions(table));
  if (table.FindClusteredIndex() == nullptr) write.key = *row.key;
  RunOnGroups(builder, plan, GetRowRoute(builder, table, row), guard, ApplyKind::kEffect,
              [&](Subplan& rows) { builder.AddNode(rows, std::move(write)); });
}

void AddRewriteMarker(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  // The first lock of a row must have its final mode, which only the write knows for a key.
  const physical::LockKey search{
      .key = *change.old_row->key,
      .mode = MayRemoveKey(change) ? LockMode::kKeyShare : LockMode::kNoKeyUpdate,
      .table_name = change.table->name,
      .action = physical::LockAction::kFindWrittenRow};
  const auto add_search = [&](Subplan& row) {
    builder.AddNode(row, search);
    builder.AddProjection(row, {{*change.rewrite_marker, MakeBoolConstant(true)}}, nullptr);
  };
  // Without a guard, the search could run beside `plan` and drop its other rows.
  RunOnGroups(builder, plan, GetRowRoute(builder, *change.table, *change.old_row),
              change.is_update ? change.is_update : MakeBoolConstant(true), ApplyKind::kLeft,
              add_search, {*change.rewrite_marker});
}

// Inserts the new rows and entries that are delayed, or else those that are not.
void AddNewKeys(PlanBuilder& builder, Subplan& plan, RowChange change, bool is_delayed) {
  const TableDefinition& table = *change.table;
  if (DelaysRows(change) == is_delayed) {
    std::vector<ExpressionPtr> differences;
    for (const ColumnPosition position : ListMovingPositions(change))
      differences.push_back(MakeDifference(builder, change, position));
    if (IsPlainInsertion(change)) {
      AddInsertion(builder, plan, change, *change.new_row, nullptr, builder.IsCountingRows());
    } else if (!differences.empty()) {
      AddRowInsertion(builder, plan, change, *change.new_row,
                      MakeGuard({change.is_update, MakeOr(std::move(differences))}),
                      /*is_counted=*/false, /*moves_rows=*/true);
    }
  }
  for (const IndexDefinition& index : table.indexes) {
    if (!NeedsEntryWrites(change, index) || DelaysEntries(change, index) != is_delayed) continue;
    if (!change.new_row->key) AddRowKey(builder, plan, table, *change.new_row);
    AddEntryWrite(builder, plan, change, index, EntryAction::kInsert);
  }
}

// Gives a row a new ID if its distribution value changes, because a key never changes its bucket.
void AddMovedRowId(PlanBuilder& builder, Subplan& plan, RowChange& change) {
  const StatementAnalysis& analysis = builder.GetAnalysis();
  RowImage& row = *change.new_row;
  const ExpressionPtr unchanged_key = analysis.MakeReference(*row.key);
  AddRowKey(builder, plan, *change.table, row);
  const ExpressionPtr is_moved = MakeGuard(
      {change.is_update, MakeChangeCondition(builder, change, ListMovingPositions(change))});
  const ExpressionPtr key =
      MakeConditional(is_moved, analysis.MakeReference(*row.key), unchanged_key);
  row.key = builder.ComputeColumns(plan, {&key, 1}).front();
}

// Queues the rows of `plan` for an InsertionStep.
void AddInsertionStep(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  const std::optional<ColumnSet> column_set = GetFollowUpColumns(change);
  if (!column_set) return;
  const std::vector<ColumnId> columns(column_set->begin(), column_set->end());
  physical::BufferScan scan;
  physical::Enqueue enqueue;
  scan.buffer = enqueue.buffer = builder.AddBuffer("new keys of " + change.table->name);
  enqueue.condition = MakeBoolConstant(true);
  enqueue.values = MakePositions(columns);
  builder.AddNode(plan, std::move(enqueue));
  Subplan rows = builder.MakeLeaf(scan, columns, Site::kCoordinator);
  AddNewKeys(builder, rows, change, /*is_delayed=*/true);
  builder.GetPlan().insertion_steps.push_back(
      {.node = std::move(rows.node),
       .buffer = scan.buffer,
       .table_id = change.table->id,
       .follows_root =
           change.insertion_time == InsertionTime::kAfterRoot || builder.IsCountingRows()});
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
  if (table.IsPartitioned()) positions.insert(*table.partition_column);
  return {positions.begin(), positions.end()};
}

physical::ComputeKey MakeKeyComputation(const TableDefinition& table, const IndexDefinition& index,
                                        const RowImage& row) {
  physical::ComputeKey key{.storage_id = index.storage_id,
                           .partitions = ListPartitionStorage(table, &index)};
  for (const IndexKey& part : index.keys) {
    if (part.GetColumn() == table.partition_column) key.partition_part_index = key.parts.size();
    key.parts.push_back({row.columns[*part.GetColumn()], part.order});
  }
  return key;
}

void AddRowKey(PlanBuilder& builder, Subplan& plan, const TableDefinition& table, RowImage& row) {
  physical::ComputeKey key{.storage_id = table.storage_id};
  if (const IndexDefinition* index = table.FindClusteredIndex()) {
    key = MakeKeyComputation(table, *index, row);
  } else {
    builder.Gather(plan);
  }
  row.key = builder.AddColumn("row_key", TypeId::kBytea);
  builder.AddNode(plan, std::move(key), {*row.key});
}

std::vector<Position> ComputeIndexKey(PlanBuilder& builder, Subplan& plan,
                                      const IndexDefinition& index, const RowImage& row) {
  const ExpressionPtr has_entry =
      index.predicate ? BindToColumns(index.predicate, row.columns) : nullptr;
  std::vector<ExpressionPtr> key;
  for (const IndexKey& part : index.keys) {
    const ExpressionPtr value = BindToColumns(part.expression, row.columns);
    key.push_back(has_entry ? MakeConditional(has_entry, value, MakeConstant({}, value->type))
                            : value);
  }
  return MakePositions(builder.ComputeColumns(plan, key));
}

void AddInsertion(PlanBuilder& builder, Subplan& plan, const RowChange& change, const RowImage& row,
                  const ExpressionPtr& guard, bool is_counted) {
  AddRowInsertion(builder, plan, change, row, guard, is_counted, /*moves_rows=*/false);
}

void PlanRewriteMarker(PlanBuilder& builder, RowChange& change) {
  const auto has_unvalidated_key = [](const TableDefinition& table) {
    return std::ranges::count(table.foreign_keys, BuildState::kNotValid,
                              &ForeignKeyDefinition::state) > 0;
  };
  if (change.new_row && (has_unvalidated_key(*change.table) ||
                         std::ranges::any_of(change.table->partitions, has_unvalidated_key)))
    change.rewrite_marker = builder.AddColumn("is_rewritten", TypeId::kBool);
}

bool MayRemoveKey(const RowChange& change) {
  return !change.new_row ||
         std::ranges::any_of(change.table->indexes, [&](const IndexDefinition& index) {
           return IsReferenceable(index) &&
                  std::ranges::find_first_of(change.written_positions, ListKeyPositions(index)) !=
                      change.written_positions.end();
         });
}

bool ChecksPolicyBeforeWrite(const RowChange& change) {
  return HasUpdateCheck(change) && !ListCalledRoutines(change.table->update_check).empty();
}

void AddOldRowWrite(PlanBuilder& builder, Subplan& plan, const RowChange& change, ApplyKind kind) {
  if (ChecksPolicyBeforeWrite(change)) AddUpdateCheck(builder, plan, change);
  if (change.rewrite_marker) AddRewriteMarker(builder, plan, change);
  physical::WriteRow write = MakeRowWrite(
      builder, change, change.new_row ? physical::WriteKind::kUpdate : physical::WriteKind::kDelete,
      builder.IsCountingRows());
  write.key = *change.old_row->key;
  write.moving_positions = ListMovingPositions(change);
  write.moves_rows = change.new_row.has_value();
  if (change.new_row) write.values = MakeColumnSources(*change.new_row, change.assigned_positions);
  RunOnGroups(builder, plan, GetRowRoute(builder, *change.table, *change.old_row), change.is_update,
              kind, [&](Subplan& rows) { builder.AddNode(rows, std::move(write)); });
}

bool AffectsColumns(const RowChange& change, std::span<const ColumnPosition> positions) {
  return !change.old_row || !change.new_row || change.is_update ||
         std::ranges::find_first_of(positions, change.assigned_positions) != positions.end();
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
        std::ranges::count(std::array{kNumeric, kFloat4, kFloat8, kInterval, kJsonb, kCitext},
                           type) == 0)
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
    if (AffectsColumns(change, used)) positions.insert(positions.end(), used.begin(), used.end());
  };
  if (IsPlainInsertion(change) || !ListMovingPositions(change).empty() ||
      HasTriggerEvents(change) || HasUpdateCheck(change))
    positions = ListAllPositions(table);
  for (const IndexDefinition& index : table.indexes) {
    if (NeedsEntryWrites(change, index)) add_if_affected(ListEntryPositions(table, index));
    if (index.is_deferrable && change.new_row) add_if_affected(ListKeyPositions(index));
  }
  const auto add_outgoing_key = [&](const ForeignKeyDefinition& key) {
    if (ChecksRewrittenRows(change, key) || AffectsColumns(change, key.columns))
      positions.insert(positions.end(), key.columns.begin(), key.columns.end());
  };
  for (const ForeignKeyDefinition& key : table.foreign_keys) {
    if (change.new_row) add_outgoing_key(key);
  }
  for (const ForeignKeyDefinition& key : table.incoming_foreign_keys) {
    if (change.old_row) add_if_affected(key.referenced_columns);
  }
  for (const TableDefinition& partition : table.partitions) {
    for (const ForeignKeyDefinition& key : partition.foreign_keys) {
      if (change.new_row && partition.OwnsKey(key)) add_outgoing_key(key);
    }
  }
  if (positions.empty()) return std::nullopt;
  if (table.IsPartitioned()) positions.push_back(*table.partition_column);
  if (table.distribution_column) positions.push_back(*table.distribution_column);
  ColumnSet columns;
  if (change.rewrite_marker) columns.insert(*change.rewrite_marker);
  for (const std::optional<RowImage>* row : {&change.old_row, &change.new_row}) {
    if (!*row) continue;
    for (const ColumnPosition position : positions) columns.insert((*row)->columns[position]);
    if ((*row)->key) columns.insert(*(*row)->key);
  }
  return columns;
}

void AddFollowUps(PlanBuilder& builder, Subplan& plan, RowChange change) {
  const TableDefinition& table = *change.table;
  if (table.FindClusteredIndex() == nullptr && !ListMovingPositions(change).empty())
    AddMovedRowId(builder, plan, change);
  if (!ChecksPolicyBeforeWrite(change)) AddUpdateCheck(builder, plan, change);
  for (const IndexDefinition& index : table.indexes) {
    if (change.old_row && NeedsEntryWrites(change, index))
      AddEntryWrite(builder, plan, change, index, EntryAction::kDelete);
  }
  if (change.new_row) AddNewKeys(builder, plan, change, /*is_delayed=*/false);
  if (change.insertion_time != InsertionTime::kWithRow) AddInsertionStep(builder, plan, change);
  if (!table.foreign_keys.empty() || table.IsPartitioned() ||
      !table.incoming_foreign_keys.empty() ||
      std::ranges::any_of(table.indexes, &IndexDefinition::is_deferrable)) {
    builder.GetForeignKeyPlanner().AddEnqueueNodes(plan, change);
  }
  if (!table.triggers.empty()) AddTriggerEvents(builder, plan, change);
}

}  // namespace snapshard::sql
