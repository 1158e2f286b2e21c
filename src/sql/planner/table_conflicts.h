#pragma once

#include <set>
#include <vector>

#include "sql/planner/analysis.h"

namespace snapshard::sql {

// Returns the table in which `node` can update or delete rows, or null.
const TableDefinition* FindOverwrittenTable(const PlanNode& node);

bool AssignsUniqueKey(const Update& update);

// Whether `node` itself, and not only a node below it, writes or locks rows.
bool IsLockingNode(const PlanNode& node);

// The nodes of a statement that write or lock the same table. Two of them conflict if their order
// can decide which rows they change or yield, or whether they find a duplicate key.
class TableConflicts {
 public:
  // The nodes of `statement` must not move afterwards.
  explicit TableConflicts(BoundStatement& statement);

  bool HasConflict() const { return has_conflict_; }
  // Whether another node writes or locks a table that a node of `tree` does.
  bool SharesTable(const PlanNode& tree) const;
  // Whether a node of `tree` conflicts with an unfinished node other than `ignored_node`.
  bool HasPendingConflict(const PlanNode& tree, const PlanNode* ignored_node = nullptr) const;
  void MarkFinished(const PlanNode& tree);

 private:
  struct TableUse {
    bool ConflictsWith(const TableUse& other) const;

    const PlanNode* node = nullptr;
    ObjectId table_id = 0;
    bool locks_old_rows = false;
    bool overwrites_rows = false;
    bool changes_keys = false;  // It can add or remove a unique key.
  };

  static std::vector<TableUse> ListTableUses(const PlanNode& tree);

  std::vector<TableUse> uses_;
  std::set<const PlanNode*> finished_nodes_;
  bool has_conflict_ = false;
};

}  // namespace snapshard::sql
