#pragma once

#include "datanode/request.h"

namespace snapshard::datanode {

// Runs the delegated call of `request` once, and returns its whole result. See calls.md.
Task<Result<ResultChunk>> RunCall(Request& request, std::string_view arguments);

}  // namespace snapshard::datanode
