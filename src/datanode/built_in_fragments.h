#pragma once

#include "txn/shard_access.h"

namespace snapshard::datanode {

// Returns a decoder of txn/built_in_fragment_codes.h that passes any other code to `decoder`.
FragmentDecoder AddBuiltInFragments(FragmentDecoder decoder);

}  // namespace snapshard::datanode
