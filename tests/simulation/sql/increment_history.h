#pragma once

// What the clients of IncrementWorkload sent and received, and the check of that record.

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "simulation/sql/history.h"

namespace snapshard::simulation {

// One update or read of a wallet.
struct WalletOperation {
  enum class Result : uint8_t { kUnknown, kApplied, kRefused, kRead };

  int64_t wallet_id = 0;
  int64_t amount = 0;  // 0 for a read. An update inserts a posting with its token and its amount.
  int64_t token = 0;
  bool is_locking_read = false;

  Result result = Result::kUnknown;
  int64_t balance = 0;     // Of a read.
  int64_t own_amount = 0;  // What the earlier operations of its transaction have added.
  bool is_undone = false;  // By a rollback to a savepoint.
  // Its snapshot has every commit that was acknowledged before the first of these.
  EventNumber request_event = 0;
  EventNumber response_event = 0;
};

struct WalletTransaction {
  std::vector<WalletOperation> operations;
  Outcome outcome = Outcome::kAborted;
  EventNumber commit_request_event = kNever;
  EventNumber acknowledgement_event = kNever;
};

struct IncrementHistory {
  int64_t initial_balance = 0;
  std::deque<WalletTransaction> transactions;
  std::map<int64_t, int64_t> final_amounts;   // Of the postings, by token.
  std::map<int64_t, int64_t> final_balances;  // By wallet.
};

// Returns the first lost or partial commit, overdraft, false refusal, impossible balance, or update
// of a locked wallet.
Status CheckIncrementHistory(const IncrementHistory& history);

}  // namespace snapshard::simulation
