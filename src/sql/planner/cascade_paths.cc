// The members of ForeignKeyPlanner that keep the actions of one row from satisfying the RESTRICT or
// NO ACTION of another row.
//
// The path of a deleted or updated row is an array: the table that the statement modifies and a row
// of it, then a foreign key and a row for each action that has led to it. The paths of one level
// have equal lengths. If two of them first differ in a row, no rule orders their events.

#include "common/planning_work.h"
#include "sql/functions/general_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/foreign_keys.h"

namespace snapshard::sql {
namespace {

// Whether `key` fires before `checked_key` for each row, and then leaves no reference of it.
bool RemovesReferencesFirst(const ForeignKeyDefinition& key,
                            const ForeignKeyDefinition& checked_key, bool is_update,
                            const Catalog& catalog) {
  return key.id < checked_key.id && key.builder_id == kInvalidTransactionId &&
         key.table_id == checked_key.table_id && key.columns == checked_key.columns &&
         key.referenced_table_id == checked_key.referenced_table_id &&
         key.referenced_columns == checked_key.referenced_columns &&
         RemovesAllReferences(is_update ? key.on_update : key.on_delete) &&
         !CanKeepReferences(ReferentialAction::kCascade, *catalog.GetTable(key.table_id));
}

}  // namespace

void ForeignKeyPlanner::CollectRemovableChecks() {
  std::deque<Step> triggers;
  const auto add_triggers = [&](const TableDefinition& table, bool is_update,
                                std::span<const ColumnPosition> positions) {
    for (const ForeignKeyDefinition& key : table.incoming_foreign_keys) {
      AddPlanningWork(triggers.size());
      if (is_update &&
          std::ranges::find_first_of(positions, key.referenced_columns) == positions.end())
        continue;
      const Step trigger{.is_update = is_update, .key = key};
      if (std::ranges::none_of(triggers, std::bind_front(&Step::HasSameTrigger, &trigger)))
        triggers.push_back(trigger);
    }
  };
  const auto add_modification = [&](const PlanNode& node) {
    std::vector<ColumnPosition> positions;
    VisitFields<Assignment>(node.operation,
                            [&](const Assignment& entry) { positions.push_back(entry.position); });
    std::visit(
        Overloaded{[&](const Delete& entry) { add_triggers(*entry.target.table, false, {}); },
                   [&](const Update& entry) { add_triggers(*entry.target.table, true, positions); },
                   [&](const Insert& entry) { add_triggers(*entry.target.table, true, positions); },
                   [](const auto&) {}},
        node.operation);
  };
  VisitTrees(builder_.GetAnalysis().GetStatement(),
             [&](const PlanNode& tree) { VisitNodes(tree, add_modification); });
  for (size_t index = 0; index < triggers.size(); ++index) {
    const Step& action = triggers[index];
    if (ChangesReferences(action.GetAction()))
      add_triggers(*catalog_.GetTable(action.key.table_id), !action.DeletesRows(),
                   action.key.columns);
  }
  for (const Step& check : triggers) {
    const auto removes_references = [&](const Step& action) {
      return action.CanRemoveReferences(check);
    };
    // Such a check passes in every order of the rows.
    const auto precedes_check = [&](const Step& action) {
      return action.is_update == check.is_update &&
             RemovesReferencesFirst(action.key, check.key, check.is_update, catalog_);
    };
    if (ChangesReferences(check.GetAction()) ||
        std::ranges::none_of(triggers, removes_references) ||
        std::ranges::any_of(triggers, precedes_check))
      continue;
    removable_checks_.push_back(check);
    removable_checks_.back().result.input_buffer =
        builder_.AddBuffer("removed references of " + check.key.name);
  }
}

const ForeignKeyPlanner::Step* ForeignKeyPlanner::FindRemovableCheck(const Step& step) const {
  const auto check =
      std::ranges::find_if(removable_checks_, std::bind_front(&Step::HasSameTrigger, &step));
  return check == removable_checks_.end() ? nullptr : &*check;
}

ColumnId ForeignKeyPlanner::AddPath(Subplan& plan, const RowChange& change) {
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  const ObjectId id = current_action_ != nullptr ? current_action_->key.id : change.table->id;
  ExpressionPtr path = MakeExpression(
      {.kind = ExpressionKind::kArray,
       .type = Type::ArrayOf(TypeId::kBytea),
       .arguments = {MakeConstant(Value::FromString(std::to_string(id)), TypeId::kBytea),
                     analysis.MakeReference(*change.old_row->key)}});
  if (current_action_ != nullptr)
    path = MakeBuiltinCall("array_cat",
                           {analysis.MakeReference(current_action_->columns.back()), path});
  return builder_.ComputeColumns(plan, {&path, 1})[0];
}

PhysicalNode ForeignKeyPlanner::BuildRecordedAction(const Step& action,
                                                    const PlanNode& modification,
                                                    const TableReference& child) {
  std::vector<physical::Enqueue> records;
  Request request;
  for (const Step& check : removable_checks_) {
    request.columns.insert(action.columns.back());
    if (!action.CanRemoveReferences(check)) continue;
    physical::Enqueue& record = records.emplace_back();
    record.buffer = check.result.input_buffer;
    record.condition = MakeBoolConstant(true);
    for (const ColumnPosition position : check.key.columns)
      record.values.emplace_back(child.columns[position]);
    record.values.emplace_back(action.columns.back());
    AddColumns(record.values, request.columns);
  }
  request.discards_rows = records.empty();
  Subplan plan = builder_.Build(modification, request);
  for (physical::Enqueue& record : records) builder_.AddNode(plan, std::move(record));
  builder_.Gather(plan, FragmentResult::kNoRows);
  return std::move(plan.node);
}

void ForeignKeyPlanner::AddPathCheck(Step& step) {
  const Step* check = FindRemovableCheck(step);
  if (check == nullptr) return;
  const StatementAnalysis& analysis = builder_.GetAnalysis();
  Step removals = *check;
  Conjuncts conjuncts;
  for (const ColumnId column : step.columns) {
    const ExpressionPtr value = analysis.MakeReference(column);
    removals.columns.push_back(builder_.AddColumn("removed", value->type));
    const ExpressionPtr removed = analysis.MakeReference(removals.columns.back());
    conjuncts.push_back(column == step.columns.back()
                            ? MakeCall({FindOverloads(kDiffersAtOddIndexFunctionName)[0],
                                        {value->type, value->type},
                                        TypeId::kBool},
                                       {value, removed})
                            : MakeComparison(Comparison::kEqual, value, removed));
  }
  Subplan plan = builder_.Build(MakeNode(Join{JoinKind::kSemi, MakeAnd(std::move(conjuncts))},
                                         MakeQueueScan(step), MakeQueueScan(removals)),
                                {.columns = {step.columns.begin(), step.columns.end()}});
  builder_.AddNode(plan, MakeRemovedKeyError(step));
  step.PrependCheck(std::move(plan.node));
}

}  // namespace snapshard::sql
