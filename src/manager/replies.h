#pragma once

#include "common/status.h"
#include "manager/manager_store.h"
#include "txn/group_protocol.h"
#include "txn/session_protocol.h"

namespace snapshard::manager {

// Both report applied state only, and fail only on a disk error.

// Requires: the request's batch has been through the log. The reply points into `store`.
Result<session_protocol::Reply> BuildBatchReply(const session_protocol::SubmitBatch& request,
                                                ManagerStore& store);

// Leaves is_unreachable unset.
Result<group_protocol::HeartbeatReply> BuildHeartbeatReply(
    GroupId group, const group_protocol::Heartbeat& heartbeat, ManagerStore& store);

}  // namespace snapshard::manager
