#pragma once

// A fragment whose arguments are operations separated by semicolons. Each yields one chunk.
//
//   read KEY                       the value, or "none"
//   scan BEGIN END, rscan ...      "KEY=VALUE,KEY=VALUE", ascending or descending
//   count BEGIN END                the number of rows
//   lock KEY MODE [nowait|skip]    the value, "none" or "skipped"
//   update KEY VALUE, delete KEY   the previous value, or "none" and no change
//   insert KEY VALUE               "ok" or "exists"
//   load PREFIX COUNT VALUE        inserts PREFIX00000 and so on; the number that did not exist
//   erase KEY                      writes a deletion without a lock; "ok"
//   fail                           error 22012

#include <memory>
#include <string>
#include <string_view>

#include "txn/shard_access.h"

namespace snapshard::datanode {

inline constexpr StorageId kScriptStorageId = 1;

// Returns the stored key of `name`.
std::string EncodeScriptKey(std::string_view name);
// Accepts keyshare, share, nokey and update.
LockMode ParseLockMode(std::string_view name);
bool AcquiresLocks(std::string_view script);

// `bytes` is "point", or "large" for a fragment that calls itself a large scan.
Result<std::shared_ptr<const Fragment>> DecodeScriptFragment(std::string_view bytes);

}  // namespace snapshard::datanode
