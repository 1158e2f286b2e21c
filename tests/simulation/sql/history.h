#pragma once

// What the SQL clients sent and received. It contains nothing that a client cannot see.

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "common/status.h"
#include "simulation/sql/statements.h"

namespace snapshard::simulation {

// Orders the requests and responses of all clients in real time.
using EventNumber = uint32_t;
inline constexpr EventNumber kNever = UINT32_MAX;

enum class Outcome : uint8_t { kAborted, kCommitted, kUnknown };

struct StatementResult {
  bool IsCompleted() const { return !is_lost && status.IsOk(); }

  std::vector<std::vector<std::string>> rows;  // Only a prefix unless IsCompleted().
  uint64_t row_count = 0;                      // From the command tag.
  Status status;
  // The connection ended or 08007 arrived, so the statement has run if its transaction committed.
  bool is_lost = false;
};

// A state of an account that a result or the detail of a check violation has shown.
struct AccountState {
  int64_t id = 0;
  int64_t balance = 0;
  std::vector<Token> tokens;  // Newest first. An error's detail may omit the oldest.
};

struct StatementRecord {
  std::vector<AccountState> ParseAccountStates() const;
  // Requires: the statement is a kRead.
  std::vector<Row> ParseRows() const;
  // The last column of each row.
  std::vector<int64_t> ParseValues() const;
  // The writes that the result reveals.
  std::vector<Token> ListObservedTokens() const;
  // Whether its written rows exist after the statement, assuming that it ran without an error.
  Outcome GetWriteOutcome() const;
  bool IsUndone() const { return undo_index != SIZE_MAX; }

  Statement statement;
  StatementResult result;
  EventNumber response_event = 0;
  // The index of the first statement of the transaction that runs without this one's effects.
  size_t undo_index = SIZE_MAX;
  EventNumber request_event = 0;
  size_t transaction_number = 0;
  // 0 under snapshot isolation. Otherwise the index of the statement that has taken its snapshot.
  size_t snapshot_index = 0;
};

// One attempt of a client. A retry after 40001 is another record with the same tokens.
struct TransactionRecord {
  // For each statement that has or may have run, in order. Maintains undo_index.
  void AddStatement(Statement statement, StatementResult result, EventNumber response_event);
  bool IsOwnToken(Token token) const;

  size_t number = 0;  // Its index in History::transactions.
  EventNumber start_event = 0;
  EventNumber commit_request_event = kNever;
  // The last response, or the time at which the server closed the connection.
  EventNumber end_event = kNever;
  Outcome outcome = Outcome::kAborted;  // As docs/guarantees.md tells a client to interpret it.
  std::vector<StatementRecord> statements;
  bool is_read_committed = false;
  EventNumber last_request_event = start_event;  // That of the statements that are added next.
};

struct History {
  EventNumber AddEvent() { return ++event_count; }
  TransactionRecord& AddTransaction();

  std::deque<TransactionRecord> transactions;
  // Those of the wire protocol, which a client detects by itself.
  std::vector<std::string> violations;
  EventNumber event_count = 0;
};

}  // namespace snapshard::simulation
