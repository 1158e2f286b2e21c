#pragma once

namespace snapshard {

// pg_is_in_recovery(), pg_promote() and the other functions of a standby cluster.
void RegisterStandbyFunctions();

}  // namespace snapshard
