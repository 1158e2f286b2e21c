#pragma once

#include "coordinator/transaction/attempt.h"

namespace snapshard::coordinator {

// What follows a run of a READ COMMITTED statement.
enum class StatementAction : uint8_t {
  kAccept,
  kRepeatWithLocks,
  kRepeatWithoutLocks,  // It must release its locks to end a deadlock.
};

// Also resets what `attempt` has recorded of that run, except the need to confirm its snapshot.
// Requires: attempt.statement is set.
StatementAction ChooseStatementAction(Attempt& attempt, const WaitContext& context,
                                      const Status& outcome);

}  // namespace snapshard::coordinator
