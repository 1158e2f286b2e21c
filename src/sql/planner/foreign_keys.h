#pragma once

#include <deque>
#include <memory>
#include <set>

#include "sql/planner/row_changes.h"

namespace snapshard::sql {

inline bool ChangesReferences(ReferentialAction action) {
  return action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict;
}

bool RemovesAllReferences(ReferentialAction action);
// Whether `action` can leave a reference in `child` that it has found.
bool CanKeepReferences(ReferentialAction action, const TableDefinition& child);

// Plans the DeferredSteps that enforce foreign keys and DEFERRABLE unique constraints.
//
// A new reference locks the referenced key in kKeyShare mode, which excludes a concurrent removal
// of that key, and fails if one was committed after the snapshot. A removal holds kUpdate on the
// key, and then searches for references under the latest snapshot: a transaction that added one has
// released its lock by then, so it has committed and is visible, or has aborted. A new unique key
// is locked, and then searched for, in the same way.
//
// Actions and the checks of removed keys are ordered steps. One command changes a row at most once,
// so no key in the input of an action results from another one in that input.
class ForeignKeyPlanner {
 public:
  ForeignKeyPlanner(PlanBuilder& builder, const Catalog& catalog)
      : builder_(builder), catalog_(catalog) {
    CollectRemovableChecks();
  }

  // Queues the keys that `change` affects.
  void AddEnqueueNodes(Subplan& plan, const RowChange& change);
  // Returns a root that queues the rows of a RowSource for a check of `key` that was deferred.
  PhysicalNode BuildPendingCheckRoot(ForeignKeyDefinition key, bool is_removal);
  // Plans a step for each queue, including the queues that referential actions fill.
  void BuildSteps();
  // The DeferredStep::queue_buffer of the referential action that is being built.
  std::optional<uint32_t> FindCurrentActionQueue() const {
    if (current_action_ == nullptr) return std::nullopt;
    return current_action_->result.queue_buffer;
  }
  bool IsBuildingSteps() const { return is_building_steps_; }

 private:
  // The steps that are not ordered run in this order.
  enum class StepKind : uint8_t {
    kEarlyReferenceCheck,  // It precedes an action that would remove the new reference.
    // Of the references that kRemovalCheck has found: has the action seen and kept one?
    kKeptReferenceCheck,
    kAction,
    kNullCheck,
    kReferenceCount,  // Of the keys that an action has handled and that another row has now.
    kReferenceCheck,
    kUniqueKeyLock,
    kMissingKeyCheck,  // Of the keys that kReferenceCheck has not found: does a row still have one?
    kRemovalCheck,
    kReferenceCountCheck,
    kDuplicateCheck
  };

  // A queued row has the key's values, followed for an action on update by its new values, and for
  // a reference to a replicated table by the distribution value of the referencing row. If
  // there are `removable_checks_`, their rows and those of actions end with a path
  // (cascade_paths.cc). The rows of kReferenceCountCheck end with the count.
  struct Step {
    StepKind kind = StepKind::kAction;
    bool is_update = false;  // Of the referenced row.
    ForeignKeyDefinition key;
    std::shared_ptr<const TableDefinition> child;
    std::shared_ptr<const TableDefinition> parent;
    size_t parent_index = 0;  // Of the first kRemovalCheck with the same parent, in `steps_`.
    std::vector<ColumnId> columns;
    DeferredStep result;

    ReferentialAction GetAction() const { return is_update ? key.on_update : key.on_delete; }
    bool DeletesRows() const {
      return kind == StepKind::kAction && !is_update && GetAction() == ReferentialAction::kCascade;
    }
    bool HasSameTrigger(const Step& other) const {
      return key.id == other.key.id && is_update == other.is_update;
    }
    Step MakeSuccessor(StepKind successor_kind) const {
      return {successor_kind, is_update, key, child, parent};
    }
    void PrependCheck(PhysicalNode check) {
      result.node = {.operation = physical::Append{},
                     .children = {std::move(check), std::move(result.node)}};
    }
    bool CanRemoveReferences(const Step& check) const {
      return ChangesReferences(GetAction()) && key.table_id == check.key.table_id &&
             (DeletesRows() ||
              std::ranges::find_first_of(key.columns, check.key.columns) != key.columns.end());
    }
  };

  static StepKind GetNewKeyStepKind(const ForeignKeyDefinition& key);
  void AddOutgoingKey(Subplan& plan, const RowChange& change, const ForeignKeyDefinition& key);
  void AddIncomingKey(Subplan& plan, const RowChange& change, const ForeignKeyDefinition& key);
  void Enqueue(Subplan& plan, Step step, const std::vector<ColumnId>& values, Conjuncts conditions);
  std::shared_ptr<const TableDefinition> GetTable(ObjectId id, const RowChange& change) const;
  std::vector<ExpressionPtr> MakeNullTests(std::span<const ColumnId> columns, bool is_null) const;

  // Returns the referencing columns of `step` that the action of another trigger can set to a
  // value.
  ColumnSet FindReassignedPositions(const Step& step) const;
  bool IsOrdered(const Step& step) const;
  // Whether the referencing rows can change between the queuing of a check and its run.
  bool CanChangeQueuedRows(const Step& step) const;

  static physical::RaiseError MakeMissingKeyError(const Step& step);
  static physical::RaiseError MakeRemovedKeyError(const Step& step);
  PhysicalNode BuildNullCheck(const Step& step);
  // For kEarlyReferenceCheck, kReferenceCheck and kUniqueKeyLock.
  PhysicalNode BuildKeyLock(const Step& step);
  // Locks the row to which the entry `key` of a secondary index belongs, if there is one.
  void AddReferencedRowLock(Subplan& plan, const Step& step, const physical::ComputeKey& key,
                            Route route);
  // Returns the key that a check of a referencing row locks, and its group. That row is one of
  // `child`, or of the step's queue if `child` is null.
  std::pair<physical::ComputeKey, Route> LocateReferencedKey(const Step& step,
                                                             const TableReference* child);
  // Fails with 40001 on a row of `child` that the transaction's snapshot does not show.
  void AddMissedReferenceError(Subplan& plan, const Step& step, const TableReference* child);
  PhysicalNode BuildDuplicateCheck(const Step& step);
  PhysicalNode BuildAction(const Step& step);
  // For kRemovalCheck, kMissingKeyCheck and kReferenceCountCheck.
  PhysicalNode BuildRemovalCheck(const Step& step);
  PhysicalNode BuildKeptReferenceCheck(const Step& step);
  // Makes `cascade`, an ON UPDATE CASCADE, fail if it could move a reference a second time.
  void AddDoubleMoveCheck(Step& cascade);
  std::vector<Assignment> MakeAssignments(const Step& step, const TableReference& child);
  PlanNode MakeQueueScan(const Step& step);
  TableReference MakeTableReference(const std::shared_ptr<const TableDefinition>& table);
  // Joins `keys` with the rows of `table` that have the queued values at `positions`.
  PlanNode MakeKeyJoin(const Step& step, JoinKind kind, PlanNode keys, const TableReference& table,
                       const std::vector<ColumnPosition>& positions);

  // Makes `action` queue its keys for kReferenceCount, if the statement can reuse them.
  void AddReusedKeyCheck(Step& action);
  PhysicalNode BuildReferenceCount(const Step& step);
  // Returns the rows of kReferenceCountCheck whose key has more references than were counted.
  PlanNode MakeCountComparison(const Step& step);
  // Adds to each of the distinct rows `keys` the number of its references, as the column `count`.
  PlanNode MakeReferenceCount(const Step& step, PlanNode keys, ColumnId count);

  void CollectRemovableChecks();
  // Returns the element of `removable_checks_` with the trigger of `step`, or null.
  const Step* FindRemovableCheck(const Step& step) const;
  ColumnId AddPath(Subplan& plan, const RowChange& change);
  // Builds `modification` of `child`, and records the references that it removes.
  PhysicalNode BuildRecordedAction(const Step& action, const PlanNode& modification,
                                   const TableReference& child);
  // Makes the kRemovalCheck `step` fail if the action of another row has removed a reference.
  void AddPathCheck(Step& step);

  PlanBuilder& builder_;
  const Catalog& catalog_;
  std::deque<Step> steps_;
  // The checks of RESTRICT and NO ACTION whose references an action of the statement can remove.
  // The input buffer of each has the removed references, with the paths of the rows that fired the
  // actions.
  std::vector<Step> removable_checks_;
  // The foreign keys whose referenced columns get new values.
  std::set<ObjectId> assigned_key_ids_;
  Step* current_action_ = nullptr;  // The one that is being built.
  bool checks_pending_references_ = false;
  bool is_building_steps_ = false;
};

// The 40001 of a write whose effect depends on whether the online build of `name` succeeds.
Error MakeUnfinishedBuildError(const std::string& name);

}  // namespace snapshard::sql
