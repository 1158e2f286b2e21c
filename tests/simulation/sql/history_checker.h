#pragma once

#include "simulation/sql/transaction_order.h"

namespace snapshard::simulation {

// Returns the first violation, whose message starts with its category and a colon. Requires: the
// last transaction has read all accounts and tables, after every other outcome had settled.
Status CheckHistory(const History& history);

// Parts of CheckHistory(). Each adds the orders that its reads imply. They require that no read has
// seen a write that did not commit, and CheckAccounts() uses the orders of CheckRows().
Status CheckRows(const History& history, const WriteIndex& writes, TransactionOrder& order);
Status CheckAccounts(const History& history, const WriteIndex& writes, TransactionOrder& order);

}  // namespace snapshard::simulation
