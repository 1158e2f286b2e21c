#pragma once

#include "datanode/local_transaction.h"

namespace snapshard::datanode {

// Makes `write.change` the net change of `transaction` to its key, and returns its size in bytes.
// It may buffer records for the change feed, as writes of `command_id`. Requires: the change is
// published, and `write` is buffered or spilled next.
size_t RecordChange(LocalTransaction& transaction, RowWrite& write, CommandId command_id);

}  // namespace snapshard::datanode
