#pragma once

#include <optional>
#include <string>
#include <vector>

#include "archive/layout.h"
#include "txn/identifiers.h"
#include "txn/sequence_operation.h"

namespace snapshard::archive {

struct RestoreTarget {
  // At most one of the two is set. With none, it is the last step whose writes are all archived.
  std::optional<Timestamp> time;
  std::optional<TransactionId> before_transaction_id;
  std::optional<BackupNumber> backup_number;  // By default, the last one before the target.
  bool is_standby = false;  // The new cluster is read-only, and follows the source from there on.

  bool operator==(const RestoreTarget&) const = default;
  SNAPSHARD_FIELDS(time, before_transaction_id, backup_number, is_standby)
};

struct LogCut {
  LogIndex last_index = 0;
  Term term = 1;              // At least the group's registered one.
  bool starts_empty = false;  // An added group replays its whole log, and uses no base backup.

  SNAPSHARD_FIELDS(last_index, term)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(starts_empty))
};

// What all members of a new cluster restore.
struct RestorePlan {
  uint64_t source_cluster_id = 0;
  RestoreTarget target;
  BackupNumber backup_number = 0;
  Timestamp time = 0;  // Of the last step.
  LogCut manager_cut;
  std::vector<LogCut> group_cuts;
  TransactionId first_id = kInvalidTransactionId;  // That the new cluster issues.
  std::vector<uint32_t> group_incarnations;
  std::vector<SequenceOperation> sequence_operations;  // They follow the cut.

  SNAPSHARD_FIELDS(source_cluster_id, target, backup_number, time, manager_cut, group_cuts,
                   first_id, group_incarnations)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(sequence_operations))
};

struct NewCluster {
  uint64_t id = 0;
  GroupId group_count = 0;
  std::string database_name;
};

// Replays the log of `manager_archive` up to `target`, and writes nothing. The result's first_id is
// the source's xmax. Blocks.
Result<RestorePlan> PlanRestore(const GroupArchive& manager_archive, const RestoreTarget& target);

// Returns the target of the last step that can be restored although a group's log ends early.
// Blocks.
Result<RestoreTarget> FindLastRestorableTarget(const GroupArchive& manager_archive);

// Whether the last base backup follows every gap and every resize, and has `group_count` groups. It
// does not replay the log. Without `map_version`, that of the current bucket map, it assumes that
// each group that has started since that base backup has had buckets. Blocks.
Result<bool> HasCurrentBaseBackup(const GroupArchive& manager_archive, GroupId group_count,
                                  std::optional<SnapshotVersion> map_version = std::nullopt);

// A group that a restore past a switch needs.
struct AddedGroup {
  GroupArchive archive;
  Manifest first_part;  // Its `number` is 0 if the group starts from an empty store.
};

// Fails unless base backup `number` restores each step up to `last_index`, or up to the end of the
// archive, except those at which targets need their sources. Returns the groups that those steps
// add. Blocks.
Result<std::vector<AddedGroup>> CheckStepsAreRestorable(const GroupArchive& manager_archive,
                                                        BackupNumber number, LogIndex last_index);

// Returns 0A000 if `store` ignores WriteMode::kCreate, on which a restore relies. Blocks.
Status CheckExclusiveCreation(ObjectStore& store);

// A copy of a source issues no lower ID, so the source can continue for half a range.
TransactionId ComputeMinFirstId(TransactionId source_xmax);
// Returns the first ID of a range from there on that only `cluster_id` has. Blocks.
Result<TransactionId> ReserveIdRange(ObjectStore& store, TransactionId source_xmax,
                                     uint64_t cluster_id);

// A member that has run must not return with its initial state, because it would have forgotten
// its votes. The first fails if the cluster is known to have run, unless RecordRestoredMember() has
// been called only for other members. Both block.
Status CheckMembersAreNew(ObjectStore& store, uint64_t cluster_id,
                          const std::vector<NodeId>& members);
Status RecordRestoredMember(ObjectStore& store, uint64_t cluster_id, NodeId member);

// Returns the plan of `new_cluster`, which the first call records in the archive,
// with a range of transaction IDs of its own. Fails if that call had other arguments. `new_plan`
// is the result of PlanRestore(), if the caller has it. Blocks.
Result<RestorePlan> RegisterRestore(const GroupArchive& manager_archive,
                                    const RestoreTarget& target, const NewCluster& new_cluster,
                                    std::optional<RestorePlan> new_plan = {});

}  // namespace snapshard::archive
