#pragma once

#include "coordinator/session/cache/routine_cache.h"
#include "coordinator/session/delegation/local_transaction.h"

namespace snapshard::delegation {

// A CallCatalog with the programs and plans that a data node has made from it.
struct DecodedCatalog {
  std::shared_ptr<const sql::Catalog> catalog;
  RoutineCache routines;
  FragmentCache fragments;
};

// Runs one call on the loop of a data node, within a computation. Fails only with kOutdatedCall,
// kDeclinedCall or an IsLockFailure() of `access`. The arguments outlive the task.
Task<Result<sql::Value>> RunLocalCall(DecodedCatalog& catalog,
                                      const std::shared_ptr<const CallDefinition>& definition,
                                      const CallArguments& arguments, CallAccess& access);

}  // namespace snapshard::delegation
