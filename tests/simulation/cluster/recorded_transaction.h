#pragma once

#include <memory>
#include <vector>

#include "rpc/event_loop.h"
#include "simulation/cluster/history.h"
#include "txn/transaction.h"

namespace snapshard::simulation {

// Every key's index is below this.
inline constexpr uint8_t kKeyCountPerGroup = 12;

// One event loop of a coordinator, as its clients see it.
struct Client {
  EventLoop& loop;
  TransactionService& service;
  History& history;
};

struct ScanOptions {
  uint32_t chunk_row_count = 3;
  bool is_large = true;
  Duration pause_per_chunk{};
};

// A transaction that records what it does and sees in the history. It also checks that it reads its
// own writes.
class RecordedTransaction {
 public:
  struct Savepoint {
    CommandId command_id = 0;
    Effects effects;
  };

  explicit RecordedTransaction(const Client& client) : client_(client) {}

  Task<Status> Begin();
  // Runs `operations`, whose keys must differ, as one statement on all their groups in parallel.
  // With `is_final` the prepares ride on it.
  Task<Status> Execute(std::vector<Operation> operations, bool is_final = false);
  // Returns the sum of the group's balances.
  Task<Result<int64_t>> Scan(GroupId group, ScanOptions options = {});
  // Makes the commit change the table's definition.
  void ChangeDefinition(bool has_scanned_table);
  Savepoint CreateSavepoint();
  Status RollBackTo(const Savepoint& savepoint);
  Task<Status> Commit();
  Task<Status> Retry();

  Transaction& GetTransaction() { return *transaction_; }
  AttemptRecord& GetRecord() { return *record_; }

 private:
  void StartRecord(EventNumber begin_call);
  void RecordRead(RowKey key, const std::optional<Row>& row);

  const Client client_;
  std::unique_ptr<Transaction> transaction_;
  AttemptRecord* record_ = nullptr;
};

// Asks for the outcome of `attempt` once, and records a final answer.
Task<Status> QueryOutcome(Client client, AttemptRecord& attempt);

}  // namespace snapshard::simulation
