#include "sql/planner/foreign_keys.h"

#include <fmt/ranges.h>

#include "common/planning_work.h"
#include "common/scoped_value.h"
#include "sql/catalog/access.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/format.h"
#include "sql/expression/resolver.h"
#include "sql/planner/deferrable_keys.h"

namespace snapshard::sql {
namespace {

std::vector<ColumnId> SelectColumns(const RowImage& row,
                                    const std::vector<ColumnPosition>& positions) {
  std::vector<ColumnId> columns;
  columns.reserve(positions.size());
  for (const ColumnPosition position : positions) columns.push_back(row.columns[position]);
  return columns;
}

// Returns a node whose row detail is "Key (<columns>)=(<values>) <suffix>".
physical::RaiseError MakeKeyError(Error error, const TableDefinition& table,
                                  const std::vector<ColumnPosition>& positions,
                                  std::span<const ColumnId> values, std::string_view suffix) {
  physical::RaiseError raise{.error = std::move(error),
                             .values = MakePositions(values.first(positions.size())),
                             .detail_suffix = fmt::format(") {}", suffix)};
  std::vector<std::string_view> names;
  for (const ColumnPosition position : positions) {
    names.push_back(table.columns[position].name);
    raise.types.push_back(table.columns[position].type);
  }
  raise.error.detail = fmt::format("Key {}", suffix);
  raise.error.row_table_id = table.id;
  raise.error.row_detail = fmt::format("Key ({})=(", fmt::join(names, ", "));
  return raise;
}

Error MakeViolation(std::string message, const TableDefinition& child,
                    const ForeignKeyDefinition& key) {
  return {.code = sql_state::kForeignKeyViolation,
          .message = std::move(message),
          .table_name = child.name,
          .constraint_name = key.name};
}

Error MakeReferenceViolation(const TableDefinition& child, const ForeignKeyDefinition& key) {
  return MakeViolation(
      fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                  child.name, key.name),
      child, key);
}

bool HasAction(const ForeignKeyDefinition& key) {
  return ChangesReferences(key.on_delete) || ChangesReferences(key.on_update);
}

}  // namespace

bool RemovesAllReferences(ReferentialAction action) {
  return action == ReferentialAction::kCascade || action == ReferentialAction::kSetNull;
}

bool CanKeepReferences(ReferentialAction action, const TableDefinition& child) {
  const auto has_triggers = [](const TableDefinition& table) { return !table.triggers.empty(); };
  return action == ReferentialAction::kSetDefault ||
         (RemovesAllReferences(action) &&
          (has_triggers(child) || std::ranges::any_of(child.partitions, has_triggers)));
}

Error MakeUnfinishedBuildError(const std::string& name) {
  return MakeError(sql_state::kSerializationFailure,
                   R"(could not serialize access due to the concurrent build of "{}")", name);
}

void ForeignKeyPlanner::AddEnqueueNodes(Subplan& plan, const RowChange& change) {
  const auto is_disabled = [&](const ForeignKeyDefinition& key) {
    return std::ranges::count(change.table->disabled_key_ids, key.id) > 0;
  };
  for (const ForeignKeyDefinition& key : change.table->incoming_foreign_keys) {
    if (is_disabled(key)) continue;
    const bool is_assigned =
        std::ranges::find_first_of(key.referenced_columns, change.assigned_positions) !=
        key.referenced_columns.end();
    if (change.old_row && (!change.new_row || is_assigned)) AddIncomingKey(plan, change, key);
    if (change.new_row && AffectsColumns(change, key.referenced_columns))
      assigned_key_ids_.insert(key.id);
  }
  for (const ForeignKeyDefinition& key : change.table->foreign_keys) {
    if (is_disabled(key)) continue;
    if (change.new_row && (ChecksRewrittenRows(change, key) || AffectsColumns(change, key.columns)))
      AddOutgoingKey(plan, change, key);
  }
  for (const TableDefinition& partition : change.table->partitions) {
    const bool can_enter = AffectsColumns(change, {&*change.table->partition_column, 1});
    for (const ForeignKeyDefinition& key : partition.foreign_keys) {
      if (change.new_row && partition.OwnsKey(key) &&
          (can_enter || ChecksRewrittenRows(change, key) || AffectsColumns(change, key.columns)))
        AddOutgoingKey(plan, change, key);
    }
  }
  for (const IndexDefinition& index : change.table->indexes) {
    if (!index.is_deferrable || !change.new_row) continue;
    const ForeignKeyDefinition key = *FindCheckedKey(*change.table, index.id);
    if (AffectsColumns(change, key.columns)) AddOutgoingKey(plan, change, key);
  }
}

std::shared_ptr<const TableDefinition> ForeignKeyPlanner::GetTable(ObjectId id,
                                                                   const RowChange& change) const {
  return id == change.table->id ? change.table : catalog_.GetTable(id);
}

std::vector<ExpressionPtr> ForeignKeyPlanner::MakeNullTests(std::span<const ColumnId> columns,
                                                            bool is_null) const {
  std::vector<ExpressionPtr> tests;
  for (const ColumnId column : columns) {
    ExpressionPtr value = builder_.GetAnalysis().MakeReference(column);
    tests.push_back(is_null ? MakeIsNull(std::move(value)) : MakeIsNotNull(std::move(value)));
  }
  return tests;
}

ForeignKeyPlanner::StepKind ForeignKeyPlanner::GetNewKeyStepKind(const ForeignKeyDefinition& key) {
  return IsUniqueKey(key) ? StepKind::kUniqueKeyLock : StepKind::kReferenceCheck;
}

void ForeignKeyPlanner::AddOutgoingKey(Subplan& plan, const RowChange& change,
                                       const ForeignKeyDefinition& key) {
  Step step{.key = key,
            .child = GetTable(key.table_id, change),
            .parent = GetTable(key.referenced_table_id, change)};
  std::vector<ColumnId> values = SelectColumns(*change.new_row, key.columns);
  const bool is_cascaded = current_action_ != nullptr && current_action_->key.id == key.id &&
                           current_action_->GetAction() == ReferentialAction::kCascade;
  // A cascade can round the new key to the old one, which then has no referenced row.
  ExpressionPtr is_changed =
      is_cascaded ? MakeBoolConstant(true) : MakeChangeCondition(builder_, change, key.columns);
  if (ChecksRewrittenRows(change, key)) {
    is_changed = MakeOr(
        {is_changed, MakeIsNotNull(builder_.GetAnalysis().MakeReference(*change.rewrite_marker))});
  }
  if (step.child->parent_id == change.table->id) {
    const ExpressionPtr is_moved =
        change.old_row
            ? MakeNot(BindToColumns(step.child->partition_condition, change.old_row->columns))
            : MakeBoolConstant(true);
    is_changed = MakeAnd({MakeOr({is_changed, is_moved}),
                          BindToColumns(step.child->partition_condition, change.new_row->columns)});
  }
  const std::vector<ExpressionPtr> not_null_tests = MakeNullTests(values, false);
  if (key.is_match_full && values.size() > 1) {
    step.kind = StepKind::kNullCheck;
    Enqueue(plan, step, values,
            {is_changed, MakeOr(not_null_tests), MakeOr(MakeNullTests(values, true))});
  }
  if (step.parent->IsReplicated() && !step.child->IsReplicated()) {
    values.push_back(change.new_row->columns[*step.child->distribution_column]);
  }
  step.kind = GetNewKeyStepKind(key);
  // An update of a table that references itself may rely on its own cascade.
  if (HasAction(key) && !is_building_steps_ && (!change.old_row || step.parent != step.child)) {
    VisitTrees(builder_.GetAnalysis().GetStatement(), [&](const PlanNode& tree) {
      if (CanRemoveKeys(tree, *step.parent)) step.kind = StepKind::kEarlyReferenceCheck;
    });
  }
  Enqueue(plan, std::move(step), values, {is_changed, MakeAnd(not_null_tests)});
}

void ForeignKeyPlanner::AddIncomingKey(Subplan& plan, const RowChange& change,
                                       const ForeignKeyDefinition& key) {
  Step step{.kind = StepKind::kRemovalCheck,
            .is_update = change.new_row.has_value(),
            .key = key,
            .child = GetTable(key.table_id, change),
            .parent = change.table};
  std::vector<ColumnId> values = SelectColumns(*change.old_row, key.referenced_columns);
  // Without a conflict, the old values of ON CONFLICT DO UPDATE are NULL.
  Conjuncts conditions = MakeNullTests(values, false);
  conditions.push_back(MakeChangeCondition(builder_, change, key.referenced_columns));
  if (FindRemovableCheck(step) != nullptr) values.push_back(AddPath(plan, change));
  Enqueue(plan, step, values, conditions);
  // A key whose build may yet fail must not delete or change rows.
  if (!ChangesReferences(step.GetAction()) || key.builder_id != kInvalidTransactionId) return;
  if (step.is_update) {
    std::ranges::copy(SelectColumns(*change.new_row, key.referenced_columns),
                      std::back_inserter(values));
  }
  if (step.is_update && key.on_update == ReferentialAction::kCascade) {
    conditions.back() = MakeOr(
        {conditions.back(), MakeTextChangeCondition(builder_, change, key.referenced_columns)});
  }
  if (!removable_checks_.empty()) values.push_back(AddPath(plan, change));
  step.kind = StepKind::kAction;
  Enqueue(plan, std::move(step), values, std::move(conditions));
}

void ForeignKeyPlanner::Enqueue(Subplan& plan, Step step, const std::vector<ColumnId>& values,
                                Conjuncts conditions) {
  auto existing = std::ranges::find_if(steps_, [&](const Step& other) {
    return other.kind == step.kind && other.HasSameTrigger(step);
  });
  if (existing == steps_.end()) {
    for (const ColumnId value : values) {
      const PlanColumn column = builder_.GetAnalysis().GetStatement().columns[value];
      step.columns.push_back(builder_.AddColumn(column.name, column.type));
    }
    step.result.queue_buffer = builder_.AddBuffer(step.key.name);
    step.result.input_buffer = builder_.AddBuffer(step.key.name);
    existing = steps_.insert(steps_.end(), std::move(step));
  }
  physical::Enqueue enqueue;
  enqueue.buffer = existing->result.queue_buffer;
  enqueue.condition = MakeAnd(std::move(conditions));
  enqueue.values = MakePositions(values);
  builder_.AddNode(plan, std::move(enqueue));
}

PhysicalNode ForeignKeyPlanner::BuildPendingCheckRoot(ForeignKeyDefinition key, bool is_removal) {
  checks_pending_references_ = !is_removal;
  key.on_delete = ReferentialAction::kNoAction;
  const Step step{.kind = is_removal ? StepKind::kRemovalCheck : GetNewKeyStepKind(key),
                  .key = key,
                  .child = catalog_.GetTable(key.table_id),
                  .parent = catalog_.GetTable(key.referenced_table_id)};
  const RowImage row{MakeTableReference(is_removal ? step.parent : step.child).columns};
  std::vector<ColumnId> values =
      SelectColumns(row, is_removal ? key.referenced_columns : key.columns);
  if (!is_removal && step.parent->IsReplicated() && !step.child->IsReplicated()) {
    values.push_back(MakeTableReference(step.child).columns[*step.child->distribution_column]);
  }
  Subplan plan =
      builder_.Build(MakeNode(SourceScan{values}), {.columns = {values.begin(), values.end()}});
  Enqueue(plan, step, values, {});
  builder_.Gather(plan, FragmentResult::kNoRows);
  return std::move(plan.node);
}

void ForeignKeyPlanner::BuildSteps() {
  const ScopedValue is_building(is_building_steps_, true);
  // Building a step can add steps, and the checks depend on the complete set of actions.
  for (size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    if (step.kind != StepKind::kAction) continue;
    const ScopedValue current_action(current_action_, &step);
    step.result.node = BuildAction(step);
    step.result.owner = step.child->owner;
  }
  for (size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    builder_.RecordTableAccess(*step.parent, TableAccess::kLock);
    builder_.RecordTableAccess(*step.child, TableAccess::kLock);
    const bool is_removal = step.kind == StepKind::kRemovalCheck;
    step.result.is_ordered = IsOrdered(step);
    const auto has_same_parent = [&](const Step& other) {
      return other.kind == StepKind::kRemovalCheck && other.parent->id == step.parent->id;
    };
    step.parent_index = std::ranges::find_if(steps_, has_same_parent) - steps_.begin();
    step.result.uses_latest_snapshot = step.kind >= StepKind::kMissingKeyCheck;
    step.result.reads_rows =
        step.kind < StepKind::kReferenceCheck || step.result.uses_latest_snapshot;
    const bool is_new_key =
        step.kind == StepKind::kEarlyReferenceCheck || step.kind == GetNewKeyStepKind(step.key);
    if (step.key.is_deferrable &&
        (is_new_key || (is_removal && step.GetAction() == ReferentialAction::kNoAction))) {
      step.result.deferrable_check = {step.key.table_id, step.key.id, is_removal,
                                      step.key.is_initially_deferred,
                                      is_removal ? step.key.columns.size() : step.columns.size()};
    }
    switch (step.kind) {
      case StepKind::kAction:
        if (step.is_update && step.GetAction() == ReferentialAction::kCascade)
          AddDoubleMoveCheck(step);
        AddReusedKeyCheck(step);
        break;
      case StepKind::kKeptReferenceCheck:
        step.result.node = BuildKeptReferenceCheck(step);
        step.result.runs_next = true;  // A later action could remove the reference.
        break;
      case StepKind::kReferenceCount:
        step.result.node = BuildReferenceCount(step);
        break;
      case StepKind::kNullCheck:
        step.result.node = BuildNullCheck(step);
        break;
      case StepKind::kDuplicateCheck:
        step.result.node = BuildDuplicateCheck(step);
        break;
      case StepKind::kEarlyReferenceCheck:
      case StepKind::kReferenceCheck:
      case StepKind::kUniqueKeyLock:
        step.result.node = BuildKeyLock(step);
        break;
      case StepKind::kMissingKeyCheck:
      case StepKind::kRemovalCheck:
      case StepKind::kReferenceCountCheck:
        step.result.node = BuildRemovalCheck(step);
        if (is_removal) AddPathCheck(step);
        break;
    }
  }
  // The references to a deleted key must be gone before a cascade gives that key to other ones.
  std::ranges::sort(steps_, {}, [](const Step& step) {
    std::optional<std::tuple<size_t, bool, ObjectId>> trigger;
    if (step.result.is_ordered && step.kind != StepKind::kEarlyReferenceCheck) {
      trigger = {step.parent_index, step.is_update, step.key.id};
    }
    return std::tuple(!step.result.is_ordered, trigger, step.kind, step.result.queue_buffer);
  });
  for (Step& step : steps_) builder_.GetPlan().deferred_steps.push_back(std::move(step.result));
}

ColumnSet ForeignKeyPlanner::FindReassignedPositions(const Step& step) const {
  AddPlanningWork(steps_.size());
  ColumnSet positions;
  for (const Step& other : steps_) {
    if (other.kind != StepKind::kAction || other.child->id != step.child->id ||
        other.HasSameTrigger(step) || other.DeletesRows() ||
        other.GetAction() == ReferentialAction::kSetNull)
      continue;
    for (const ColumnPosition position : other.key.columns) {
      if (std::ranges::count(step.key.columns, position) > 0) positions.insert(position);
    }
  }
  return positions;
}

bool ForeignKeyPlanner::IsOrdered(const Step& step) const {
  if (step.kind != StepKind::kRemovalCheck) return step.kind <= StepKind::kAction;
  // The search for references that an action has missed must not find those of a later action.
  return !RemovesAllReferences(step.GetAction()) || !FindReassignedPositions(step).empty();
}

// If another action has already given a reference its new key, and that is the old key of another
// row, `cascade` cannot tell it from the references to that row.
void ForeignKeyPlanner::AddDoubleMoveCheck(Step& cascade) {
  const ColumnSet shared_positions = FindReassignedPositions(cascade);
  if (shared_positions.empty()) return;
  const BoundStatement& statement = builder_.GetAnalysis().GetStatement();
  const std::vector<ExpressionPtr> values = statement.MakeReferences(cascade.columns);
  Step other{.result = {.input_buffer = cascade.result.input_buffer}};
  for (const ExpressionPtr& value : values)
    other.columns.push_back(builder_.AddColumn("other_key", value->type));
  const size_t key_size = cascade.key.columns.size();
  Conjuncts conjuncts;
  std::vector<ExpressionPtr> differences;
  for (size_t index = 0; index < key_size; ++index) {
    const ExpressionPtr& new_value = values[key_size + index];
    conjuncts.push_back(MakeComparison(Comparison::kEqual, new_value,
                                       statement.MakeReference(other.columns[index])));
    if (shared_positions.contains(cascade.key.columns[index]))
      differences.push_back(MakeComparison(Comparison::kNotEqual, new_value, values[index]));
  }
  Subplan plan =
      builder_.Build(MakeNode(Join{JoinKind::kSemi, MakeAnd(std::move(conjuncts))},
                              MakeFilter({MakeOr(std::move(differences))}, MakeQueueScan(cascade)),
                              MakeQueueScan(other)),
                     {});
  Error error = MakeError(
      sql_state::kFeatureNotSupported,
      R"(giving a row the former key of another row is not supported when foreign key "{}" )"
      "cascades into a column that another referential action sets",
      cascade.key.name);
  error.hint = "Move the rows to unused keys first.";
  builder_.AddNode(plan, physical::RaiseError{.error = std::move(error)});
  cascade.PrependCheck(std::move(plan.node));
}

bool ForeignKeyPlanner::CanChangeQueuedRows(const Step& step) const {
  if (step.kind == StepKind::kEarlyReferenceCheck) return false;
  return checks_pending_references_ || std::ranges::any_of(steps_, [&](const Step& other) {
           return other.kind == StepKind::kAction && other.child->id == step.child->id;
         });
}

PlanNode ForeignKeyPlanner::MakeQueueScan(const Step& step) {
  return MakeNode(CommonTableScan{builder_.RegisterBuffer(step.result.input_buffer), step.columns});
}

TableReference ForeignKeyPlanner::MakeTableReference(
    const std::shared_ptr<const TableDefinition>& table) {
  TableReference reference{.table = table};
  for (const ColumnDefinition& column : table->columns) {
    reference.columns.push_back(builder_.AddColumn(table->name + "." + column.name, column.type));
  }
  return reference;
}

PlanNode ForeignKeyPlanner::MakeKeyJoin(const Step& step, JoinKind kind, PlanNode keys,
                                        const TableReference& table,
                                        const std::vector<ColumnPosition>& positions) {
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  Conjuncts conjuncts;
  for (size_t index = 0; index < positions.size(); ++index) {
    conjuncts.push_back(MakeComparison(Comparison::kEqual,
                                       analysis.MakeReference(table.columns[positions[index]]),
                                       analysis.MakeReference(step.columns[index])));
  }
  return MakeNode(Join{kind, MakeAnd(std::move(conjuncts))}, std::move(keys),
                  MakeNode(TableScan{table}));
}

physical::RaiseError ForeignKeyPlanner::MakeMissingKeyError(const Step& step) {
  return MakeKeyError(MakeReferenceViolation(*step.child, step.key), *step.child, step.key.columns,
                      step.columns,
                      fmt::format(R"(is not present in table "{}".)", step.parent->name));
}

physical::RaiseError ForeignKeyPlanner::MakeRemovedKeyError(const Step& step) {
  Error error = MakeViolation(
      fmt::format(
          R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
          step.parent->name, step.key.name, step.child->name),
      *step.child, step.key);
  return MakeKeyError(std::move(error), *step.parent, step.key.referenced_columns, step.columns,
                      fmt::format(R"(is still referenced from table "{}".)", step.child->name));
}

PhysicalNode ForeignKeyPlanner::BuildNullCheck(const Step& step) {
  PlanNode rows = MakeQueueScan(step);
  if (CanChangeQueuedRows(step)) {
    const TableReference child = MakeTableReference(step.child);
    const std::vector<ColumnId> values = SelectColumns({child.columns}, step.key.columns);
    rows = MakeFilter({MakeOr(MakeNullTests(values, false)), MakeOr(MakeNullTests(values, true))},
                      MakeNode(TableScan{child}));
  }
  Subplan plan = builder_.Build(rows, {});
  physical::RaiseError raise{.error = MakeReferenceViolation(*step.child, step.key)};
  raise.error.detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
  builder_.AddNode(plan, std::move(raise));
  builder_.Gather(plan);
  return std::move(plan.node);
}

std::pair<physical::ComputeKey, Route> ForeignKeyPlanner::LocateReferencedKey(
    const Step& step, const TableReference* child) {
  const TableDefinition& parent = *step.parent;
  const IndexDefinition& index = *parent.FindIndex(step.key.referenced_index_id);
  RowImage referenced_row{.columns = std::vector<ColumnId>(parent.columns.size())};
  for (size_t part = 0; part < step.key.columns.size(); ++part) {
    referenced_row.columns[step.key.referenced_columns[part]] = step.columns[part];
  }
  physical::ComputeKey key = MakeKeyComputation(parent, index, referenced_row);
  Route route = GetRowRoute(builder_, parent, referenced_row, &index);
  // Writers of a replicated row lock every replica, so the one beside the new row suffices.
  if (parent.IsReplicated() && step.child->IsReplicated()) {
    route = {.kind = RouteKind::kFirstReplica};
  } else if (parent.IsReplicated()) {
    const ColumnId shard_key = child != nullptr ? child->columns[*step.child->distribution_column]
                                                : step.columns[step.key.columns.size()];
    route = {RouteKind::kKey, builder_.GetAnalysis().MakeReference(shard_key)};
  }
  return {std::move(key), std::move(route)};
}

PhysicalNode ForeignKeyPlanner::BuildKeyLock(const Step& step) {
  const TableDefinition& parent = *step.parent;
  const IndexDefinition& index = *parent.FindIndex(step.key.referenced_index_id);
  auto [key, route] = LocateReferencedKey(step, /*child=*/nullptr);
  // No entry has exactly this key, so any group on which all its writers agree will do.
  const bool is_unique_key = step.kind == StepKind::kUniqueKeyLock;
  if (is_unique_key)
    route = {RouteKind::kKey, builder_.GetAnalysis().MakeReference(step.columns[0])};

  Subplan plan =
      builder_.Build(MakeQueueScan(step), {.columns = {step.columns.begin(), step.columns.end()}});
  builder_.AddNode(plan, physical::Distinct{MakePositions(step.columns)});
  if (!is_unique_key && !index.is_clustered) AddReferencedRowLock(plan, step, key, route);
  const bool has_next_step = CanChangeQueuedRows(step) || is_unique_key;
  const auto kind = has_next_step ? physical::ApplyKind::kSemi : physical::ApplyKind::kEffect;
  RunOnGroups(builder_, plan, route, nullptr, kind, [&](Subplan& row) {
    const ColumnId key_column = builder_.AddColumn("referenced_key", TypeId::kBytea);
    builder_.AddNode(row, std::move(key), {key_column});
    builder_.AddNode(
        row, physical::LockKey{.key = key_column,
                               .mode = is_unique_key ? LockMode::kUpdate : LockMode::kKeyShare,
                               .table_name = parent.name,
                               .yields_missing_rows = true});
    if (!has_next_step) builder_.AddNode(row, MakeMissingKeyError(step));
  });
  if (has_next_step) {
    Enqueue(
        plan,
        step.MakeSuccessor(is_unique_key ? StepKind::kDuplicateCheck : StepKind::kMissingKeyCheck),
        step.columns, {});
  }
  return std::move(plan.node);
}

// A writer locks the row before the entry, so the entry stays unlocked until the row is locked.
void ForeignKeyPlanner::AddReferencedRowLock(Subplan& plan, const Step& step,
                                             const physical::ComputeKey& key, Route route) {
  const TableDefinition& parent = *step.parent;
  const bool is_global = parent.FindIndex(step.key.referenced_index_id)->is_global;
  std::vector<ColumnId> owner = {builder_.AddColumn("row_key", TypeId::kBytea)};
  std::vector<StoredColumn> entry_columns = {{.position = 0}};
  if (is_global) {
    const ColumnDefinition& distribution = parent.columns[*parent.distribution_column];
    owner.push_back(builder_.AddColumn(distribution.name, distribution.type));
    entry_columns.push_back({.position = 1});
  }
  const auto add_entry_probe = [&](Subplan& row) {
    const ColumnId key_column = builder_.AddColumn("referenced_key", TypeId::kBytea);
    builder_.AddNode(row, key, {key_column});
    builder_.AddNode(row,
                     physical::LockKey{.key = key_column,
                                       .mode = LockMode::kKeyShare,
                                       .columns = ColumnReader(entry_columns),
                                       .table_name = parent.name,
                                       .action = physical::LockAction::kProbeRow},
                     owner);
  };
  RunOnGroups(builder_, plan, route, nullptr, physical::ApplyKind::kLeft, add_entry_probe, owner);
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  if (is_global) route.key = analysis.MakeReference(owner[1]);
  RunOnGroups(builder_, plan, route, MakeIsNotNull(analysis.MakeReference(owner[0])),
              physical::ApplyKind::kLeft, [&](Subplan& row) {
                builder_.AddNode(row, physical::LockKey{.key = owner[0],
                                                        .mode = LockMode::kKeyShare,
                                                        .table_name = parent.name});
              });
}

PhysicalNode ForeignKeyPlanner::BuildDuplicateCheck(const Step& step) {
  // The previous step has removed the repeated keys of the queue.
  PlanNode rows = MakeKeyJoin(step, JoinKind::kInner, MakeQueueScan(step),
                              MakeTableReference(step.child), step.key.columns);
  Subplan plan = builder_.Build(
      MakeDuplicateSearch(builder_.GetAnalysis().GetStatement(), std::move(rows), step.columns),
      {.columns = {step.columns.begin(), step.columns.end()}});
  Error error = MakeViolation(
      fmt::format(R"(duplicate key value violates unique constraint "{}")", step.key.name),
      *step.child, step.key);
  error.code = sql_state::kUniqueViolation;
  builder_.AddNode(plan, MakeKeyError(std::move(error), *step.child, step.key.columns, step.columns,
                                      "already exists."));
  builder_.Gather(plan);
  return std::move(plan.node);
}

std::vector<Assignment> ForeignKeyPlanner::MakeAssignments(const Step& step,
                                                           const TableReference& child) {
  const std::vector<ColumnDefinition>& columns = step.child->columns;
  const size_t key_size = step.key.columns.size();
  std::vector<Assignment> assignments;
  for (size_t index = 0; index < key_size; ++index) {
    const ColumnDefinition& column = columns[step.key.columns[index]];
    ExpressionPtr value = MakeConstant({}, column.type);
    if (step.GetAction() == ReferentialAction::kSetDefault && column.default_value)
      value = MakeDefaultValue(column);
    if (step.GetAction() == ReferentialAction::kCascade) {
      const Result<ExpressionPtr> converted = ExpressionResolver().Coerce(
          builder_.GetAnalysis().MakeReference(step.columns[key_size + index]), column.type,
          CoercionContext::kAssignment);
      if (converted.IsOk()) value = *converted;
      if (!converted.IsOk()) builder_.Fail(converted.GetStatus().GetError());
    }
    assignments.push_back({step.key.columns[index], std::move(value)});
  }
  const auto is_assigned = [&](ColumnPosition input) {
    return std::ranges::count(step.key.columns, input) > 0;
  };
  const auto get_new_value = [&](const Expression& column) {
    const auto assigned = std::ranges::find(assignments, column.index, &Assignment::position);
    return assigned == assignments.end() ? MakeColumn(child.columns[column.index], column.type)
                                         : assigned->value;
  };
  for (ColumnPosition position = 0; position < columns.size(); ++position) {
    if (!columns[position].is_generated || columns[position].is_dropped ||
        !UsesAnyColumn(columns[position].default_value, is_assigned))
      continue;
    assignments.push_back(
        {position, ReplaceColumns(columns[position].default_value, get_new_value)});
  }
  return assignments;
}

PhysicalNode ForeignKeyPlanner::BuildAction(const Step& step) {
  const bool is_deletion = !step.is_update && step.GetAction() == ReferentialAction::kCascade;
  // As in PostgreSQL, an action runs as the child's owner.
  const AccessContext owner{.role = step.child->owner,
                            .is_administrator = catalog_.FindRole(step.child->owner) == nullptr};
  if (const Status status = CheckPrivilege(
          catalog_, owner, *step.child, is_deletion ? kDeletePrivilege : kUpdatePrivilege, "table");
      !status.IsOk()) {
    Subplan keys = builder_.Build(MakeQueueScan(step),
                                  {.columns = {step.columns.begin(), step.columns.end()}});
    builder_.AddNode(keys, physical::RaiseError{.error = status.GetError()});
    return std::move(keys.node);
  }
  const TableReference child = MakeTableReference(step.child);
  PlanNode rows = MakeKeyJoin(step, JoinKind::kInner, MakeQueueScan(step), child, step.key.columns);
  const PlanNode modification =
      is_deletion ? MakeNode(Delete{child}, std::move(rows))
                  : MakeNode(Update{child, MakeAssignments(step, child)}, std::move(rows));
  return BuildRecordedAction(step, modification, child);
}

void ForeignKeyPlanner::AddMissedReferenceError(Subplan& plan, const Step& step,
                                                const TableReference* child) {
  physical::RaiseError raise{.error =
                                 MakeError(sql_state::kSerializationFailure,
                                           "could not serialize access due to concurrent update")};
  raise.error.constraint_name = step.key.name;
  auto [key, route] = LocateReferencedKey(step, child);
  builder_.Gather(plan);
  const ColumnId key_column = builder_.AddColumn("referenced_key", TypeId::kBytea);
  builder_.AddNode(plan, std::move(key), {key_column});
  raise.conflict_key = key_column;
  if (route.key) raise.conflict_shard_key = builder_.ComputeColumns(plan, {&*route.key, 1})[0];
  builder_.AddNode(plan, std::move(raise));
}

PhysicalNode ForeignKeyPlanner::BuildRemovalCheck(const Step& step) {
  const ReferentialAction action = step.GetAction();
  const bool is_key_reused = step.kind == StepKind::kReferenceCountCheck;
  PlanNode keys = is_key_reused ? MakeCountComparison(step) : MakeQueueScan(step);
  // The statement can have given the key to another row.
  if (step.kind == StepKind::kRemovalCheck && action != ReferentialAction::kRestrict) {
    keys = MakeKeyJoin(step, JoinKind::kAnti, std::move(keys), MakeTableReference(step.parent),
                       step.key.referenced_columns);
  }
  const TableReference child = MakeTableReference(step.child);
  const PlanNode references =
      MakeKeyJoin(step, JoinKind::kInner, std::move(keys), child, step.key.columns);
  ColumnSet columns(step.columns.begin(), step.columns.end());
  if (step.parent->IsReplicated() && !step.child->IsReplicated())
    columns.insert(child.columns[*step.child->distribution_column]);
  Subplan plan = builder_.Build(references, {.columns = std::move(columns)});
  if (step.kind == StepKind::kMissingKeyCheck) {
    builder_.AddNode(plan, MakeMissingKeyError(step));
  } else if (ChangesReferences(action) && step.key.builder_id != kInvalidTransactionId) {
    builder_.AddNode(plan, physical::RaiseError{.error = MakeUnfinishedBuildError(step.key.name)});
  } else if (!is_key_reused && CanKeepReferences(action, *step.child)) {
    std::vector<ColumnId> values(step.columns.begin(),
                                 step.columns.begin() + std::ssize(step.key.columns));
    if (step.parent->IsReplicated() && !step.child->IsReplicated())
      values.push_back(child.columns[*step.child->distribution_column]);
    Enqueue(plan, step.MakeSuccessor(StepKind::kKeptReferenceCheck), values, {});
  } else if (is_key_reused || RemovesAllReferences(action)) {
    // The action has changed every reference that the transaction's snapshot shows.
    AddMissedReferenceError(plan, step, &child);
  } else {
    builder_.AddNode(plan, MakeRemovedKeyError(step));
  }
  builder_.Gather(plan);
  return std::move(plan.node);
}

// A reference that the transaction's snapshot shows is a violation. Any other one is a conflict.
PhysicalNode ForeignKeyPlanner::BuildKeptReferenceCheck(const Step& step) {
  const ColumnSet columns(step.columns.begin(), step.columns.end());
  const PlanNode references = MakeKeyJoin(step, JoinKind::kInner, MakeQueueScan(step),
                                          MakeTableReference(step.child), step.key.columns);
  Subplan violations = builder_.Build(references, {.columns = columns});
  builder_.AddNode(violations, MakeRemovedKeyError(step));
  builder_.Gather(violations);
  Subplan conflicts = builder_.Build(MakeQueueScan(step), {.columns = columns});
  AddMissedReferenceError(conflicts, step, /*child=*/nullptr);
  return {.operation = physical::Append{},
          .children = {std::move(violations.node), std::move(conflicts.node)}};
}

}  // namespace snapshard::sql
