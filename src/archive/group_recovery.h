#pragma once

// Rebuilds the log of one member of a data group whose two other members are lost.

#include <optional>

#include "archive/layout.h"
#include "common/task.h"
#include "replication/log_requirement.h"
#include "replication/messages.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"

namespace snapshard::archive {

struct GroupRecoveryPlan {
  // Set if this part replaces the member's store and log. Number 0 stands for an empty store.
  std::optional<Manifest> base_backup;
  // The archive's entries after `start` up to `last_index` replace those of the member.
  replication::LogPosition start;
  LogIndex last_index = 0;
  bool has_committed_writes = false;
};

// Chooses the longer of the logs of the member of `environment` and of `archive`, which may be
// null. It changes no entry. Requires: the member is stopped. Blocks.
Result<GroupRecoveryPlan> PlanGroupRecovery(NodeEnvironment& environment,
                                            const ReplicationOptions& options,
                                            KeyValueStoreFactory& open_store,
                                            const GroupArchive* archive,
                                            const replication::LogRequirement& requirement);

// Writes that log, with three voters and the generations of `options`. With a base backup, the data
// directory of `environment` must be empty. Requires: plan.has_committed_writes.
Task<Status> RecoverGroupLog(NodeEnvironment& environment, const ReplicationOptions& options,
                             KeyValueStoreFactory& open_store, const GroupArchive* archive,
                             const replication::LogRequirement& requirement,
                             const GroupRecoveryPlan& plan);

}  // namespace snapshard::archive
