#pragma once

#include "txn/shard_access.h"

namespace snapshard::delegation {

// Returns the FragmentDecoder of one data node: sql::DecodeFragment(), and the fragments of
// call_format.h. Requires: the process has registered all that a coordinator's binder can find.
FragmentDecoder CreateFragmentDecoder();

}  // namespace snapshard::delegation
