#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "archive/restore_plan.h"
#include "cluster/config.h"
#include "common/task.h"
#include "rpc/node_environment.h"
#include "storage/key_value_store.h"

namespace snapshard::cli {

using MemberTask = absl::FunctionRef<Task<Status>(NodeEnvironment&, KeyValueStoreFactory&)>;

// Runs `task` on the files of `member`, without a network. Requires: its directory is locked.
Status RunOnMember(const cluster::Config& config, NodeId member, MemberTask task);
// The same on an empty directory, whose store and log then replace those of `member`.
Status RebuildMember(const cluster::Config& config, NodeId member, MemberTask task);

// Creates the data directories of the members among `node_ids`, in parallel. It refuses a member
// that has a store or a log, and gives none of them one unless all are complete. It completes
// a call that was interrupted.
Status RestoreMembers(const cluster::Config& config, const std::vector<NodeId>& node_ids,
                      archive::ObjectStore& store, const archive::RestorePlan& plan);

}  // namespace snapshard::cli
