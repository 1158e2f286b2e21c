#pragma once

// Plans the writes of single rows, and what follows from them on other groups.

#include <optional>
#include <vector>

#include "sql/planner/plan_builder.h"
#include "sql/planner/unique_keys.h"

namespace snapshard::sql {

// The columns of a plan that hold one version of a table's row.
struct RowImage {
  std::vector<ColumnId> columns;  // By position.
  std::optional<ColumnId> key;    // The encoded row key.
};

// What a modification does to each row of its input.
struct RowChange {
  std::shared_ptr<const TableDefinition> table;
  std::optional<RowImage> old_row;
  std::optional<RowImage> new_row;
  std::vector<ColumnPosition> assigned_positions;  // Of an update.
  std::vector<ColumnPosition> written_positions;   // The same, without those of triggers.
  // For ON CONFLICT DO UPDATE: whether the old row exists. Otherwise null.
  ExpressionPtr is_update;
  // Set for ON CONFLICT. Later rows must find the entries of these indexes and their rows, so
  // `insertion_time` applies to neither.
  std::optional<std::vector<ObjectId>> arbiter_indexes;
  InsertionTime insertion_time = InsertionTime::kWithRow;
  // Set by PlanRewriteMarker(). It is NULL unless the transaction has written the old row.
  std::optional<ColumnId> rewrite_marker;
};

// As in PostgreSQL, an update checks an unchanged reference if its transaction has written the old
// row. That can only fail for a NOT VALID key. Precedes GetFollowUpColumns().
void PlanRewriteMarker(PlanBuilder& builder, RowChange& change);
inline bool ChecksRewrittenRows(const RowChange& change, const ForeignKeyDefinition& key) {
  return change.rewrite_marker && key.state == BuildState::kNotValid;
}
// Whether the deletion or update of `change` may need kUpdate as its lock of a row.
bool MayRemoveKey(const RowChange& change);

// Adds the operators of `add_operators` so that they run, for each row of `plan` that satisfies
// `guard`, on the groups of `route`. `kind` says what they yield. They must add `added_columns`.
void RunOnGroups(PlanBuilder& builder, Subplan& plan, const Route& route,
                 const ExpressionPtr& guard, physical::ApplyKind kind,
                 absl::FunctionRef<void(Subplan&)> add_operators,
                 const std::vector<ColumnId>& added_columns = {});

// The groups that hold the row, or its entry in `index`.
Route GetRowRoute(const PlanBuilder& builder, const TableDefinition& table, const RowImage& row,
                  const IndexDefinition* index = nullptr);

std::vector<ColumnSource> MakeColumnSources(const RowImage& row,
                                            std::span<const ColumnPosition> positions);
std::vector<ColumnPosition> ListAllPositions(const TableDefinition& table);
// The columns that the keys and the predicate of `index` reference.
std::vector<ColumnPosition> ListKeyPositions(const IndexDefinition& index);
// The columns on which an entry of `index` depends, including through the row key.
std::vector<ColumnPosition> ListEntryPositions(const TableDefinition& table,
                                               const IndexDefinition& index);

// Computes the key of `row` in a unique index of plain columns.
physical::ComputeKey MakeKeyComputation(const TableDefinition& table, const IndexDefinition& index,
                                        const RowImage& row);
// Adds the key of `row`: that of its clustered index, or else a new row ID.
void AddRowKey(PlanBuilder& builder, Subplan& plan, const TableDefinition& table, RowImage& row);

// Adds the key values of `row` in `index`. They are NULL if the row has no entry.
std::vector<Position> ComputeIndexKey(PlanBuilder& builder, Subplan& plan,
                                      const IndexDefinition& index, const RowImage& row);

// Inserts `row`, without the index entries that AddFollowUps() writes for `change`.
void AddInsertion(PlanBuilder& builder, Subplan& plan, const RowChange& change, const RowImage& row,
                  const ExpressionPtr& guard, bool is_counted);
// Whether the policies of an update call a routine, which must not see the row that it checks. The
// input of AddOldRowWrite() must then have no row that the write would skip.
bool ChecksPolicyBeforeWrite(const RowChange& change);
// Updates or deletes the old row of `change`. `kind` is kSemi, or kEffect if no row is needed.
void AddOldRowWrite(PlanBuilder& builder, Subplan& plan, const RowChange& change,
                    physical::ApplyKind kind);

// Returns the columns that AddFollowUps() needs, or nothing if it has nothing to do.
std::optional<ColumnSet> GetFollowUpColumns(const RowChange& change);
// Inserts the rows of a plain INSERT and those that an update moves, maintains global indexes and
// delayed unique keys, and queues the work of foreign keys.
void AddFollowUps(PlanBuilder& builder, Subplan& plan, RowChange change);

// Whether the update of `change` can alter one of `positions`. True for an insertion or deletion.
bool AffectsColumns(const RowChange& change, std::span<const ColumnPosition> positions);
// Returns the condition under which a row's values at `positions` appear, disappear or change.
ExpressionPtr MakeChangeCondition(const PlanBuilder& builder, const RowChange& change,
                                  std::span<const ColumnPosition> positions);
// Holds if an update replaces a value with an equal one that prints differently: 1.0 with 1.00.
ExpressionPtr MakeTextChangeCondition(const PlanBuilder& builder, const RowChange& change,
                                      std::span<const ColumnPosition> positions);

// Returns the scanned row of `target`, and adds the columns that locate it to `columns`.
RowImage RequestTargetRow(PlanBuilder& builder, const TableReference& target, ColumnSet& columns);

}  // namespace snapshard::sql
