#pragma once

#include "datanode/request.h"

namespace snapshard::datanode {

// Runs the delegated call of `request` once, and returns its whole result. See calls.md.
Task<Result<ResultChunk>> RunCall(Request& request, std::string_view arguments);

// Runs `computation`, which is that of RunCall() in `context`. Declines the call if it exceeds the
// primary's limit of run time or of query memory.
Task<Result<ResultChunk>> LimitCall(ComputationContext& context,
                                    Task<Result<ResultChunk>> computation);

}  // namespace snapshard::datanode
