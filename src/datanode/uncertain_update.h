#pragma once

#include <optional>
#include <string_view>

#include "datanode/request_access.h"

namespace snapshard::datanode {

// Runs `fragment` on each version that `key` can have once its undecided writers have ended. If
// every run updates only that row and has the same result, buffers the write and returns
// the result. Requires: the transaction of `request` has taken `key` over, and has not written it.
Task<Result<std::optional<ResultChunk>>> TryUncertainUpdate(Request& request, RequestAccess& access,
                                                            const Fragment& fragment,
                                                            std::string_view key);

}  // namespace snapshard::datanode
