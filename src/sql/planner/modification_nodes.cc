// Builds the nodes that lock and write rows.

#include <algorithm>
#include <iterator>

#include "sql/catalog/referenceable_keys.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/on_demand_locks.h"
#include "sql/planner/row_changes.h"
#include "sql/planner/scan_splitting.h"
#include "sql/planner/triggers.h"
#include "sql/planner/write_limit_check.h"

namespace snapshard::sql {
namespace {

using physical::ApplyKind;
using physical::LockAction;

// Defines the requested ones of `targets` as copies of `sources`.
void YieldColumns(PlanBuilder& builder, Subplan& plan, const std::vector<ColumnId>& targets,
                  const std::vector<ColumnId>& sources, const Request& request) {
  std::vector<ComputedColumn> copies;
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!request.columns.contains(targets[index])) continue;
    copies.push_back({targets[index], builder.GetAnalysis().MakeReference(sources[index])});
  }
  if (!request.discards_rows) builder.AddProjection(plan, copies, &request.columns);
}

// The input of a modification is `rows`, run for each row of `source`.
struct TargetLookup {
  const PlanNode* source = nullptr;
  PlanNode rows;
};

// Succeeds if `input` finds each target row by its key, on one group, from other rows, and then
// only looks up single rows of replicated tables, which that group has too.
std::optional<TargetLookup> FindTargetLookup(PlanBuilder& builder, const PlanNode& input,
                                             const TableReference& target) {
  const auto* join = std::get_if<Join>(&input.operation);
  if (join == nullptr || join->kind != JoinKind::kInner) return std::nullopt;
  const PlanNode& right = input.children[1];
  const auto* filter = std::get_if<Filter>(&right.operation);
  const auto* scan =
      std::get_if<TableScan>(&(filter != nullptr ? right.children[0] : right).operation);
  if (scan == nullptr) return std::nullopt;
  const bool is_target = scan->source.columns == target.columns;
  if (!is_target && (!scan->source.table->IsReplicated() || target.table->IsReplicated()))
    return std::nullopt;
  Conjuncts conjuncts = SplitConjuncts(join->condition);
  if (filter != nullptr)
    std::ranges::move(SplitConjuncts(filter->condition), std::back_inserter(conjuncts));
  const AccessPath path = ChooseAccessPath(scan->source, conjuncts, {}, builder.GetAnalysis());
  const bool is_lookup = !path.scan.prefix.empty() && !path.scan.index->is_global &&
                         (path.route.kind == RouteKind::kKey || scan->source.table->IsReplicated());
  if (!is_lookup || !builder.IsSelfContained(MakeAnd(std::move(conjuncts)))) return std::nullopt;
  if (is_target)
    return TargetLookup{input.children.data(), MakeFilter(SplitConjuncts(join->condition), right)};
  if (!path.scan.is_point) return std::nullopt;
  std::optional<TargetLookup> lookup = FindTargetLookup(builder, input.children[0], target);
  if (lookup) lookup->rows = MakeNode(*join, std::move(lookup->rows), right);
  return lookup;
}

void AddLock(PlanBuilder& builder, Subplan& plan, const Route& route, const physical::LockKey& lock,
             ApplyKind kind = ApplyKind::kSemi, const ExpressionPtr& guard = nullptr) {
  RunOnGroups(builder, plan, route, guard, kind, [&](Subplan& row) { builder.AddNode(row, lock); });
}

void AddRowLock(PlanBuilder& builder, Subplan& plan, const TableDefinition& table,
                const RowImage& row, const physical::LockKey& lock,
                const ExpressionPtr& guard = nullptr) {
  // One replica decides between competing lockers, and the others exclude foreign key checks.
  if (table.IsReplicated())
    AddLock(builder, plan, {.kind = RouteKind::kFirstReplica}, lock, ApplyKind::kSemi, guard);
  AddLock(builder, plan, GetRowRoute(builder, table, row), lock, ApplyKind::kSemi, guard);
}

// Requests kUpdate as the first lock of the old rows whose referenceable key changes. `plan` has
// the new values.
void AddChangedKeyLock(PlanBuilder& builder, Subplan& plan, const RowChange& change) {
  const TableDefinition& table = *change.table;
  std::vector<ColumnPosition> positions;
  for (const IndexDefinition& index : table.indexes) {
    if (IsReferenceable(index))
      std::ranges::copy(ListKeyPositions(index), std::back_inserter(positions));
  }
  AddRowLock(builder, plan, table, *change.old_row,
             {.key = *change.old_row->key, .mode = LockMode::kUpdate, .table_name = table.name},
             MakeChangeCondition(builder, change, positions));
}

// Locks the old rows of `change`. It removes those that the write would skip: the repetitions that
// a join can yield, and the rows that another part of the statement has written.
void AddOldRowLock(PlanBuilder& builder, Subplan& plan, const RowChange& change, LockMode mode) {
  const TableDefinition& table = *change.table;
  const physical::LockKey lock{.key = *change.old_row->key,
                               .mode = mode,
                               .table_name = table.name,
                               .action = LockAction::kLockUnwrittenRow};
  AddRowLock(builder, plan, table, *change.old_row, lock);
  builder.Gather(plan);
  if (!YieldsAtMostOneRow(plan.node))
    builder.AddNode(plan, physical::Distinct{{*change.old_row->key}});
}

// Whether a routine can run between the writes of two rows, and must see only the first of them.
// Only the coordinator writes one row at a time.
bool HasCallsBetweenWrites(const BuildArguments& arguments, const RowChange& change) {
  return arguments.builder.GetPlan().runs_row_by_row &&
         (!arguments.request.discards_rows || HasTriggerEvents(change));
}

// Applies `change` to the rows of the node's child. `new_values` computes the assigned columns.
Subplan BuildOldRowChange(const BuildArguments& arguments, const TableReference& target,
                          RowChange& change, const std::vector<ComputedColumn>& new_values,
                          ColumnSet columns, const TriggerChain& triggers) {
  const auto& [builder, node, request] = arguments;
  builder.RecordTableAccess(*target.table, TableAccess::kWrite);
  PlanRewriteMarker(builder, change);
  const std::optional<ColumnSet> follow_up_columns = GetFollowUpColumns(change);
  if (follow_up_columns) AddColumns(*follow_up_columns, columns);
  const bool needs_rows = !request.discards_rows || follow_up_columns;
  ColumnSet write_columns = columns;
  RequestTargetRow(builder, target, write_columns);
  ColumnSet input_columns = builder.AddReferences(node, write_columns);
  if (!triggers.empty()) AddColumns(target.columns, input_columns);
  const bool calls_before_write = !triggers.empty() || ChecksPolicyBeforeWrite(change);
  const bool calls_between_writes = HasCallsBetweenWrites(arguments, change);
  const auto add_write = [&](Subplan& plan) {
    plan.ForgetOrder();
    // As in PostgreSQL, only the lock for a trigger depends on the assigned columns alone.
    const bool locks_after_projection =
        calls_before_write && triggers.empty() && MayRemoveKey(change);
    if (calls_before_write && !locks_after_projection)
      AddOldRowLock(builder, plan, change,
                    MayRemoveKey(change) ? LockMode::kUpdate : LockMode::kNoKeyUpdate);
    if (calls_between_writes && !YieldsAtMostOneRow(plan.node)) builder.Gather(plan);
    AddTriggerChain(builder, plan, triggers);
    builder.AddProjection(plan, new_values, &write_columns);
    if (locks_after_projection) {
      AddChangedKeyLock(builder, plan, change);
      AddOldRowLock(builder, plan, change, LockMode::kNoKeyUpdate);
    }
    // Every replica finds the same rows, so each can change its own.
    if (target.table->IsReplicated() && plan.IsAvailableEverywhere()) {
      builder.SetRoute(plan, {.kind = RouteKind::kEveryReplica});
    }
    AddOldRowWrite(builder, plan, change, needs_rows ? ApplyKind::kSemi : ApplyKind::kEffect);
    if (needs_rows) builder.KeepColumns(plan, columns);
  };
  const auto build_write = [&](const PlanNode& input) {
    Subplan plan = builder.Build(input, {.columns = input_columns});
    AddWriteLimitCheck(builder, node, *target.table, plan);
    add_write(plan);
    return plan;
  };

  // Where it can, one request both finds and changes a row.
  const PlanNode& child = node.children[0];
  const bool is_self_contained = !calls_before_write && !calls_between_writes &&
                                 std::ranges::all_of(new_values, [&](const ComputedColumn& value) {
                                   return builder.IsSelfContained(value.expression);
                                 });
  const ApplyKind kind = needs_rows ? ApplyKind::kInner : ApplyKind::kEffect;
  std::optional<Subplan> plan;
  if (const auto lookup =
          is_self_contained ? FindTargetLookup(builder, child, target) : std::nullopt) {
    const PlanNode& rows = lookup->rows;
    ColumnSet left_columns = builder.GetAnalysis().GetOuterColumns(rows);
    AddColumns(input_columns, left_columns);
    plan = builder.Build(*lookup->source, {.columns = left_columns});
    plan->ForgetOrder();
    builder.KeepColumns(*plan, left_columns);
    // A row count of 1 keeps the look-up from being cached.
    plan->row_count = 1;
    builder.AddApply(*plan, kind, nullptr, [&] { return build_write(rows); });
  } else if (is_self_contained) {
    plan = BuildAtGlobalKey(builder, child, input_columns, kind, add_write);
  }
  if (!plan) plan = build_write(child);
  AddFollowUps(builder, *plan, change);
  return *std::move(plan);
}

// Plans ON CONFLICT for one proposed row, whose values are outer columns.
class ConflictHandler {
 public:
  ConflictHandler(PlanBuilder& builder, const Insert& insert, RowChange insertion)
      : builder_(builder),
        analysis_(builder.GetAnalysis()),
        table_(*insert.target.table),
        conflict_(*insert.on_conflict),
        proposed_row_(*insertion.new_row),
        change_(std::move(insertion)) {
    change_.arbiter_indexes = conflict_.arbiter_indexes;
    if (conflict_.assignments.empty()) return;
    const ColumnId key = builder.AddColumn("conflict_key", TypeId::kBytea);
    change_.old_row = RowImage{conflict_.existing_columns, key};
    change_.is_update = MakeIsNotNull(analysis_.MakeReference(key));
    for (ColumnPosition position = 0; position < table_.columns.size(); ++position) {
      const ColumnDefinition& column = table_.columns[position];
      change_.new_row->columns[position] = builder.AddColumn(column.name, column.type);
    }
    if (proposed_row_.key) change_.new_row->key = builder.AddColumn("row_key", TypeId::kBytea);
    change_.written_positions = ListPositions(assignments_);
    triggers_ = PlanBeforeUpdateTriggers(builder, table_, conflict_.existing_columns, assignments_,
                                         change_.is_update);
    change_.assigned_positions = ListPositions(assignments_);
    PlanRewriteMarker(builder, change_);
  }

  const RowChange& GetChange() const { return change_; }

  bool HasGlobalArbiter() const {
    return std::ranges::any_of(conflict_.arbiter_indexes,
                               [&](ObjectId id) { return table_.FindIndex(id)->is_global; });
  }

  // Lets rows share a batch only if none of them can affect whether another one conflicts.
  void AddBatchSplit(Subplan& plan) {
    physical::SplitBatches split;
    for (const ObjectId id : conflict_.arbiter_indexes) {
      const IndexDefinition& index = *table_.FindIndex(id);
      const std::vector<ColumnPosition> positions = ListKeyPositions(index);
      if (index.is_nulls_not_distinct ||
          (change_.is_update && conflict_.arbiter_indexes.size() > 1) ||
          std::ranges::any_of(conflict_.assignments, [&](const Assignment& entry) {
            return std::ranges::count(positions, entry.position) > 0 &&
                   !KeepsKeyValue(entry, index);
          })) {
        split.keys.clear();
        break;
      }
      split.keys.push_back(ComputeIndexKey(builder_, plan, index, proposed_row_));
    }
    builder_.AddNode(plan, std::move(split));
  }

  // Leaves the row in `plan` if it was inserted or updated.
  void AddWrites(Subplan& plan) {
    if (!change_.is_update) AddConflictProbes(plan);
    std::vector<ExpressionPtr> keys;
    std::vector<ExpressionPtr> distribution_values;
    for (const ObjectId id : conflict_.arbiter_indexes) {
      const IndexDefinition& index = *table_.FindIndex(id);
      // Only the search of a clustered index locks the row itself.
      if (index.is_clustered) AddKeyChangeLock(plan, index, {});
      const std::vector<ColumnId> owner = AddConflictSearch(plan, index);
      if (!index.is_clustered) AddKeyChangeLock(plan, index, owner);
      keys.push_back(analysis_.MakeReference(owner[0]));
      if (index.state == BuildState::kBuilding) {
        AddConditionalError(plan, MakeIsNotNull(keys.back()), MakeUnfinishedBuildError(index.name));
      }
      distribution_values.push_back(analysis_.MakeReference(owner[1]));
      if (!change_.is_update) builder_.AddFilter(plan, {MakeIsNull(keys.back())});
    }
    const ExpressionPtr is_insertion = change_.is_update ? MakeNot(change_.is_update) : nullptr;
    if (change_.is_update)
      AddUpdate(plan, MakeCoalesce(std::move(keys)), MakeCoalesce(std::move(distribution_values)));
    AddInsertion(builder_, plan, change_, proposed_row_, is_insertion, builder_.IsCountingRows());
  }

 private:
  static ExpressionPtr MakeCoalesce(std::vector<ExpressionPtr> operands) {
    if (operands.size() == 1) return operands[0];
    const Type type = operands[0]->type;
    return MakeExpression(
        {.kind = ExpressionKind::kCoalesce, .type = type, .arguments = std::move(operands)});
  }

  // Whether it is `key = excluded.key`, which a conflict on that key makes a no-op.
  bool KeepsKeyValue(const Assignment& assignment, const IndexDefinition& index) const {
    return GetColumn(assignment.value) == proposed_row_.columns[assignment.position] &&
           std::ranges::count(index.keys, assignment.position, &IndexKey::GetColumn) > 0;
  }

  Type GetDistributionType() const {
    return table_.IsReplicated() ? TypeId::kBool : table_.columns[*table_.distribution_column].type;
  }

  void AddConditionalError(Subplan& plan, const ExpressionPtr& condition, Error error) {
    builder_.AddApply(plan, ApplyKind::kLeft, condition, [&] {
      Subplan row = builder_.MakeSingleRow();
      builder_.AddNode(row, physical::RaiseError{.error = std::move(error)});
      return row;
    });
  }

  // Returns the conditions under which the update after a conflict in `arbiter` changes a column
  // that a foreign key could reference.
  std::vector<ExpressionPtr> ListKeyChanges(const IndexDefinition& arbiter) const {
    std::vector<ExpressionPtr> changes;
    for (const Assignment& assignment : conflict_.assignments) {
      const auto is_assigned = [&](const IndexDefinition& index) {
        return IsReferenceable(index) &&
               std::ranges::count(index.keys, assignment.position, &IndexKey::GetColumn) > 0;
      };
      if (KeepsKeyValue(assignment, arbiter) || std::ranges::none_of(table_.indexes, is_assigned))
        continue;
      const ExpressionPtr old_value =
          analysis_.MakeReference(conflict_.existing_columns[assignment.position]);
      changes.push_back(MakeExpression({.kind = ExpressionKind::kIsDistinct,
                                        .type = TypeId::kBool,
                                        .arguments = {old_value, assignment.value}}));
    }
    return changes;
  }

  // Requests kUpdate as the first lock of a conflicting row whose key will change. An upgrade would
  // wait for the referencing transactions while it blocks their updates. `owner` is the result of
  // AddConflictSearch(), or empty if `arbiter` is clustered.
  void AddKeyChangeLock(Subplan& plan, const IndexDefinition& arbiter,
                        std::span<const ColumnId> owner) {
    std::vector<ExpressionPtr> changes = ListKeyChanges(arbiter);
    if (changes.empty()) return;
    ExpressionPtr is_changed = MakeOr(std::move(changes));
    if (conflict_.condition)
      is_changed = MakeConditional(conflict_.condition, is_changed, MakeBoolConstant(false));
    RowImage target = proposed_row_;
    if (owner.empty()) AddRowKey(builder_, plan, table_, target);
    const ColumnId key = owner.empty() ? *target.key : owner[0];
    Route route = GetRowRoute(builder_, table_, proposed_row_);
    if (arbiter.is_global) route.key = analysis_.MakeReference(owner[1]);
    const auto add_lock = [&](Subplan& row) {
      // Volatile calls and subqueries must not run twice, so they count as a change.
      if (builder_.IsSelfContained(is_changed)) {
        std::vector<ColumnId> columns;
        columns.reserve(table_.columns.size());
        for (const ColumnDefinition& column : table_.columns)
          columns.push_back(builder_.AddColumn(column.name, column.type));
        builder_.AddNode(
            row,
            physical::LockKey{.key = key,
                              .mode = LockMode::kKeyShare,
                              .columns = ColumnReader::ForTable(table_, ListAllPositions(table_)),
                              .table_name = table_.name,
                              .action = LockAction::kProbeRow},
            columns);
        builder_.AddFilter(row, {RenameColumns(is_changed, conflict_.existing_columns, columns)});
      }
      builder_.AddNode(
          row, physical::LockKey{.key = key, .mode = LockMode::kUpdate, .table_name = table_.name});
    };
    RunOnGroups(builder_, plan, route, MakeIsNotNull(analysis_.MakeReference(key)),
                ApplyKind::kLeft, add_lock);
  }

  // Drops a row that a later arbiter would skip, before an earlier one locks its absent key.
  void AddConflictProbes(Subplan& plan) {
    for (size_t position = 1; position < conflict_.arbiter_indexes.size(); ++position) {
      const IndexDefinition& index = *table_.FindIndex(conflict_.arbiter_indexes[position]);
      if (index.state != BuildState::kValid) continue;
      const ColumnId owner = AddConflictSearch(plan, index, /*is_probe=*/true)[0];
      builder_.AddFilter(plan, {MakeIsNull(analysis_.MakeReference(owner))});
    }
  }

  // Returns the columns of the conflicting row's key and distribution value.
  std::vector<ColumnId> AddConflictSearch(Subplan& plan, const IndexDefinition& index,
                                          bool is_probe = false) {
    builder_.RecordTableAccess(table_, TableAccess::kConflictSearch);
    const std::vector<ColumnId> owner = {
        builder_.AddColumn("conflict_key", TypeId::kBytea),
        builder_.AddColumn("conflict_shard_key", GetDistributionType())};
    physical::FindConflict find{StoredTable(table_), index.id,
                                MakeColumnSources(proposed_row_, ListAllPositions(table_)),
                                change_.is_update ? LockMode::kNoKeyUpdate : LockMode::kKeyShare};
    if (is_probe) find.existing_row_mode = physical::FindConflict::kProbeMode;
    Route route = GetRowRoute(builder_, table_, proposed_row_, &index);
    // The key of an excluded row may raise an error. Any group can check that row's constraints.
    if (index.predicate && route.key && !GetColumn(*route.key)) {
      route.key = MakeConditional(BindToColumns(index.predicate, proposed_row_.columns), *route.key,
                                  MakeConstant({}, (*route.key)->type));
    }
    RunOnGroups(
        builder_, plan, route, nullptr, ApplyKind::kInner,
        [&](Subplan& row) { builder_.AddNode(row, std::move(find), owner); }, owner);
    return owner;
  }

  void AddUpdate(Subplan& plan, ExpressionPtr key, ExpressionPtr distribution_value) {
    const RowImage& old_row = *change_.old_row;
    const ColumnId shard_key = builder_.AddColumn("conflict_shard_key", GetDistributionType());
    builder_.AddProjection(
        plan, {{*old_row.key, std::move(key)}, {shard_key, std::move(distribution_value)}},
        nullptr);
    Route route = GetRowRoute(builder_, table_, proposed_row_);
    if (HasGlobalArbiter()) route.key = analysis_.MakeReference(shard_key);
    physical::LockKey lock{.key = *old_row.key,
                           .mode = LockMode::kNoKeyUpdate,
                           .columns = ColumnReader::ForTable(table_, ListAllPositions(table_)),
                           .table_name = table_.name,
                           .is_conflict_target = true};
    RunOnGroups(
        builder_, plan, route, change_.is_update, ApplyKind::kLeft,
        [&](Subplan& row) { builder_.AddNode(row, std::move(lock), old_row.columns); },
        old_row.columns);
    if (plan.route.kind == RouteKind::kKey && !HasGlobalArbiter()) {
      plan.distribution_columns.insert(old_row.columns[*table_.distribution_column]);
    }
    if (conflict_.condition) {
      builder_.AddFilter(
          plan, {MakeConditional(change_.is_update, conflict_.condition, MakeBoolConstant(true))});
    }
    AddTriggerChain(builder_, plan, triggers_);
    builder_.AddProjection(plan, MakeNewValues(), nullptr);
    AddOldRowWrite(builder_, plan, change_, ApplyKind::kSemi);
  }

  std::vector<ComputedColumn> MakeNewValues() const {
    std::vector<ComputedColumn> values;
    const auto add = [&](ColumnId column, ExpressionPtr updated, ColumnId proposed) {
      values.push_back({column, MakeConditional(change_.is_update, std::move(updated),
                                                analysis_.MakeReference(proposed))});
    };
    for (ColumnPosition position = 0; position < table_.columns.size(); ++position) {
      const auto assignment = std::ranges::find(assignments_, position, &Assignment::position);
      add(change_.new_row->columns[position],
          assignment == assignments_.end()
              ? analysis_.MakeReference(change_.old_row->columns[position])
              : assignment->value,
          proposed_row_.columns[position]);
    }
    if (proposed_row_.key)
      add(*change_.new_row->key, analysis_.MakeReference(*change_.old_row->key),
          *proposed_row_.key);
    return values;
  }

  PlanBuilder& builder_;
  StatementAnalysis& analysis_;
  const TableDefinition& table_;
  const OnConflict& conflict_;
  std::vector<Assignment> assignments_ = conflict_.assignments;  // With those of `triggers_`.
  TriggerChain triggers_;
  RowImage proposed_row_;
  RowChange change_;
};

// Returns the stored row.
RowImage AddUpsert(const Insert& insert, const BuildArguments& arguments, Subplan& plan,
                   const RowChange& insertion) {
  const auto& [builder, node, request] = arguments;
  ConflictHandler handler(builder, insert, insertion);
  const RowChange& change = handler.GetChange();
  builder.Gather(plan);
  if (handler.HasGlobalArbiter() || ChecksPolicyBeforeWrite(change)) {
    handler.AddBatchSplit(plan);
    handler.AddWrites(plan);
    AddFollowUps(builder, plan, change);
    return *change.new_row;
  }

  // Everything up to the follow-ups happens on the row's group, one row after another.
  const std::optional<ColumnSet> follow_up_columns = GetFollowUpColumns(change);
  ColumnSet needed_columns = follow_up_columns.value_or(ColumnSet());
  for (size_t position = 0; position < insert.target.columns.size(); ++position) {
    if (request.columns.contains(insert.target.columns[position]))
      needed_columns.insert(change.new_row->columns[position]);
  }
  std::vector<ColumnId> added_columns;
  std::ranges::copy_if(needed_columns, std::back_inserter(added_columns),
                       [&](ColumnId id) { return !plan.HasColumn(id); });
  RunOnGroups(
      builder, plan, GetRowRoute(builder, *insert.target.table, *insertion.new_row), nullptr,
      request.discards_rows && !follow_up_columns ? ApplyKind::kEffect : ApplyKind::kInner,
      [&](Subplan& row) { handler.AddWrites(row); }, added_columns);
  AddFollowUps(builder, plan, change);
  return *change.new_row;
}

// Plans SKIP LOCKED on a replicated table. The first replica decides between competing lockers.
void AddSkippingReplicaLocks(PlanBuilder& builder, Subplan& plan, physical::LockKey lock) {
  const Route first_replica{.kind = RouteKind::kFirstReplica};
  const Route all_replicas{.kind = RouteKind::kAllGroups};
  if (lock.mode != LockMode::kUpdate) {
    // A conflicting holder of another replica still needs the first, so that one alone has a
    // result.
    AddLock(builder, plan, first_replica, lock);
    AddLock(builder, plan, {.kind = RouteKind::kEveryReplica}, lock);
    return;
  }
  // A foreign key check locks any single replica, in a mode that conflicts with kUpdate. The probe
  // keeps the row from being locked on the other ones, unless the check arrives after it.
  builder.Gather(plan);
  lock.action = LockAction::kProbeLock;
  AddLock(builder, plan, all_replicas, lock, ApplyKind::kAnti);
  lock.action = LockAction::kLock;
  AddLock(builder, plan, first_replica, lock);
  lock.action = LockAction::kTryLock;
  const ColumnId is_skipped = builder.AddColumn("is_skipped", TypeId::kBool);
  const auto add_attempt = [&](Subplan& row) {
    builder.AddNode(row, lock);
    builder.AddProjection(row, {{is_skipped, MakeBoolConstant(true)}}, nullptr);
  };
  RunOnGroups(builder, plan, all_replicas, nullptr, ApplyKind::kLeft, add_attempt, {is_skipped});
  lock.action = LockAction::kUnlock;
  AddLock(builder, plan, all_replicas, lock, ApplyKind::kSemi,
          MakeIsNotNull(builder.GetAnalysis().MakeReference(is_skipped)));
}

}  // namespace

Subplan BuildNode(const Insert& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const TableDefinition& table = *operation.target.table;
  builder.RecordTableAccess(table, TableAccess::kWrite);
  Subplan plan = builder.Build(node.children[0], {.columns = builder.AddReferences(node, {})});
  std::vector<ExpressionPtr> row_values = operation.values;
  AddTriggerChain(builder, plan, PlanBeforeInsertTriggers(builder, table, row_values));
  RowImage row;
  std::vector<ComputedColumn> values;
  for (ColumnPosition position = 0; position < table.columns.size(); ++position) {
    const ColumnDefinition& column = table.columns[position];
    const bool has_excluded_row =
        operation.on_conflict && !operation.on_conflict->excluded_columns.empty();
    row.columns.push_back(has_excluded_row ? operation.on_conflict->excluded_columns[position]
                                           : builder.AddColumn(column.name, column.type));
    values.push_back({row.columns.back(), row_values[position]});
  }
  // The order decides which row takes which sequence value, row ID or contested key.
  if (plan.is_order_required) builder.Gather(plan);
  const ColumnSet no_columns;
  builder.AddProjection(plan, values, &no_columns);
  if (table.insertion_check)
    builder.AddFilter(plan, {BindToColumns(table.insertion_check, row.columns)});
  if (table.FindClusteredIndex() == nullptr) AddRowKey(builder, plan, table, row);

  const RowChange change{.table = operation.target.table,
                         .new_row = row,
                         .insertion_time = ChooseInsertionTime(builder, node, table)};
  if (HasCallsBetweenWrites(arguments, change)) builder.Gather(plan);
  if (operation.on_conflict) {
    if (operation.on_conflict->assignments.empty()) InsertQueuedKeys(builder, table);
    row = AddUpsert(operation, arguments, plan, change);
  } else {
    AddFollowUps(builder, plan, change);
  }
  YieldColumns(builder, plan, operation.target.columns, row.columns, request);
  return plan;
}

Subplan BuildNode(const Update& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const TableDefinition& table = *operation.target.table;
  const RowImage old_row{operation.target.columns, builder.GetRowKeyColumn(operation.target)};
  RowChange change{.table = operation.target.table, .old_row = old_row, .new_row = old_row};
  if (table.FindClusteredIndex() != nullptr) change.new_row->key.reset();
  change.insertion_time = ChooseInsertionTime(builder, node, table);
  std::vector<ComputedColumn> new_values;
  std::vector<Assignment> assignments = operation.assignments;
  change.written_positions = ListPositions(assignments);
  const TriggerChain triggers =
      PlanBeforeUpdateTriggers(builder, table, old_row.columns, assignments);
  for (const Assignment& assignment : assignments) {
    const ColumnDefinition& column = table.columns[assignment.position];
    new_values.push_back({builder.AddColumn(column.name, column.type), assignment.value});
    change.new_row->columns[assignment.position] = new_values.back().column;
    change.assigned_positions.push_back(assignment.position);
  }
  ColumnSet columns = request.columns;
  for (size_t position = 0; position < operation.new_columns.size(); ++position) {
    if (request.columns.contains(operation.new_columns[position]))
      columns.insert(change.new_row->columns[position]);
  }
  Subplan plan = BuildOldRowChange(arguments, operation.target, change, new_values,
                                   std::move(columns), triggers);
  YieldColumns(builder, plan, operation.new_columns, change.new_row->columns, request);
  return plan;
}

Subplan BuildNode(const Delete& operation, const BuildArguments& arguments) {
  RowChange change{.table = operation.target.table,
                   .old_row = RowImage{operation.target.columns,
                                       arguments.builder.GetRowKeyColumn(operation.target)}};
  return BuildOldRowChange(arguments, operation.target, change, {}, arguments.request.columns,
                           PlanBeforeDeleteTriggers(arguments.builder, operation.target));
}

Subplan BuildNode(const LockRows& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  Request child_request = request;
  const bool omits_changed_rows =
      builder.GetPlan().locks_on_demand || builder.GetPlan().locks_after_calls;
  std::vector<RowImage> rows;
  rows.reserve(operation.targets.size());
  for (const LockRows::Target& target : operation.targets) {
    rows.push_back(RequestTargetRow(builder, target.table, child_request.columns));
  }
  // Further rows replace those that are skipped, or that the transaction changes before their
  // fetch.
  if (operation.SkipsLockedRows() || omits_changed_rows) child_request.limit.reset();
  builder.GetPlan().has_limited_lock_input |= child_request.limit.has_value();
  Subplan plan = builder.Build(node.children[0], child_request);
  const bool has_several_rows =
      omits_changed_rows ? !YieldsAtMostOneRow(plan.node) : plan.row_count > 1;
  // If the consumer can stop early, only the coordinator knows which rows are needed.
  if ((request.preference.has_limit && !plan.IsOnOneNode()) ||
      ((operation.SkipsLockedRows() || operation.is_partly_read) && has_several_rows)) {
    builder.KeepColumns(plan, child_request.columns);
    if (child_request.limit)
      builder.AddNode(plan, physical::Limit{.limit = *child_request.limit, .is_partial = true});
    builder.Gather(plan);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    const LockRows::Target& target = operation.targets[index];
    const TableDefinition& table = *target.table.table;
    builder.RecordTableAccess(table, TableAccess::kLock);
    const physical::LockKey lock{.key = *rows[index].key,
                                 .mode = target.mode,
                                 .policy = target.policy,
                                 .table_name = table.name,
                                 .yields_deleted_rows = true};
    if (table.IsReplicated() && target.policy == LockWaitPolicy::kSkip) {
      AddSkippingReplicaLocks(builder, plan, lock);
      continue;
    }
    AddRowLock(builder, plan, table, rows[index], lock);
  }
  return plan;
}

Subplan BuildNode(const BuildIndex& operation, const BuildArguments& arguments) {
  const auto& [builder, node, request] = arguments;
  const TableDefinition& table = *operation.target.table;
  const IndexDefinition& index = *table.FindIndex(operation.index_id);
  const std::vector<ColumnPosition> positions = ListEntryPositions(table, index);
  builder.GetPlan().counts_all_replicas = true;
  ColumnSet columns;
  const RowImage row = RequestTargetRow(builder, operation.target, columns);
  for (const ColumnPosition position : positions) columns.insert(row.columns[position]);
  Subplan plan = builder.Build(node.children[0], {.columns = columns});
  if (operation.range) {
    auto& scan = std::get<physical::Scan>(plan.node.operation);
    CHECK(ReadsWholeTable(scan));
    scan.task_range = {MakeConstant(Value::FromString(operation.range->begin), TypeId::kBytea),
                       MakeConstant(Value::FromString(operation.range->end), TypeId::kBytea)};
  }
  if (index.predicate) builder.AddFilter(plan, {BindToColumns(index.predicate, row.columns)});
  if (table.IsReplicated() && plan.IsAvailableEverywhere())
    builder.SetRoute(plan, {.kind = RouteKind::kEveryReplica});
  // The store checks and adds ascending keys several times faster than scattered ones.
  std::vector<SortKey> keys;
  keys.reserve(index.keys.size());
  for (const IndexKey& key : index.keys)
    keys.push_back({BindToColumns(key.expression, row.columns), key.order});
  if (!index.IsInverted()) AddSort(builder, plan, ComputeOrdering(builder, plan, keys));
  RunOnGroups(builder, plan, GetRowRoute(builder, table, row, &index), nullptr, ApplyKind::kEffect,
              [&](Subplan& rows) {
                builder.AddNode(
                    rows, physical::WriteEntry{EntryAction::kBackfill, StoredTable(table), index.id,
                                               *row.key, MakeColumnSources(row, positions),
                                               operation.waits_for_writers});
              });
  return plan;
}

}  // namespace snapshard::sql
