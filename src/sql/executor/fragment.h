#pragma once

#include <memory>
#include <string_view>

#include "common/status.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

// The FragmentDecoder of a data node. Returns XX001 for malformed `bytes`.
Result<std::shared_ptr<const Fragment>> DecodeFragment(std::string_view bytes);

}  // namespace snapshard::sql
