#pragma once

// The steps of a Prepare for a transaction with increments. See increments.md.

#include "datanode/request.h"

namespace snapshard::datanode {

// Gives the transaction of `request` a proposed timestamp.
Task<> ProposeIncrementTimestamp(Request& request);

// Writes the increments of the transaction of `request`, whose prepare must start without a further
// wait. Without `order`, it fails with kIncrementOrderRequired unless they are not contended.
// Requires: the transaction is active, and runs no locking request.
Task<Status> WriteIncrementsBeforePrepare(Request& request,
                                          std::optional<data_protocol::IncrementOrder> order);

}  // namespace snapshard::datanode
