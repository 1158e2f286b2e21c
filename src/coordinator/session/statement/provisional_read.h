#pragma once

#include "coordinator/session/query/query_execution.h"

namespace snapshard {

// Runs a query that only reads under the loop's newest snapshot, while it takes a confirmed one.
// That needs a snapshot which no other statement uses: the query is the only one of its
// transaction, or runs at READ COMMITTED. Returns true if `portal` has its whole result. Otherwise
// the query has had no effect, apart from the snapshot that the block may now have.
Task<Result<bool>> TryProvisionalRead(SessionState& session, Portal& portal,
                                      StatementPosition position);

}  // namespace snapshard
