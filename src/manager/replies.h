#pragma once

#include "common/status.h"
#include "manager/manager_store.h"
#include "txn/group_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// These report applied state only, and fail only on a disk error. A reply points into `store`.

// Advances `sent_version`, the version that the proxy has once it has read the link's replies.
// Requires: sent_version does not exceed the store's version.
session_protocol::StateUpdate BuildStateUpdate(const ManagerStore& store,
                                               SnapshotVersion& sent_version);

// Requires: the request's batch has been through the log.
Result<session_protocol::Reply> BuildBatchReply(const session_protocol::SubmitBatch& request,
                                                ManagerStore& store, SnapshotVersion& sent_version);

// Leaves xmin and is_unreachable unset.
Result<group_protocol::HeartbeatReply> BuildHeartbeatReply(
    GroupId group, const group_protocol::Heartbeat& heartbeat, const Retention& retention,
    ManagerStore& store);

}  // namespace snapshard::manager
