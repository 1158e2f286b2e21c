#pragma once

#include <map>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"
#include "simulation/cluster/history.h"
#include "txn/transaction.h"

namespace snapshard::simulation {

// One event loop of a coordinator, as its clients see it.
struct Client {
  EventLoop& loop;
  TransactionService& service;
  History& history;
};

struct ScanOptions {
  uint32_t chunk_row_count = 3;
  bool is_large = true;
  bool is_reverse = false;
  Duration pause_per_chunk{};
};

enum class SchemaChange : uint8_t {
  kDefinitionOnly,
  kBackfill,  // Depends on the rows as of its snapshot.
  kTruncateItems,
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
  // Also runs `operations` on accounts under a provisional snapshot, if the service offers one.
  // They have no effect if they fail.
  Task<Status> BeginProvisionally(std::vector<Operation> operations);
  // Runs `operations`, whose keys must differ, as one statement on all their groups in parallel.
  // With `is_final` the prepares ride on it.
  Task<Status> Execute(std::vector<Operation> operations, bool is_final = false);
  // Returns the sum of the group's balances.
  Task<Result<int64_t>> Scan(GroupId group, ScanOptions options = {});
  // Must be the transaction's only statement.
  void ChangeSchema(SchemaChange type);
  // Makes Execute() send a request per operation instead of one per group.
  void SplitRequests() { splits_requests_ = true; }
  Savepoint CreateSavepoint();
  Status RollBackTo(const Savepoint& savepoint);
  Task<Status> Commit();
  Task<Status> Retry();
  // Ends the transaction after a 40001, and begins it again as a client would.
  Task<Status> RetryAsClient();

  Transaction& GetTransaction() { return *transaction_; }
  AttemptRecord& GetRecord() { return *record_; }

 private:
  void StartRecord(EventNumber begin_call);
  std::unique_ptr<ResultStream> SendRequest(const PointArguments& arguments, bool is_final);
  // Records the rows, and adds them to `rows`.
  Task<Status> ScanStorage(GroupId group, StorageId storage_id, ScanOptions options,
                           std::map<RowKey, Row>& rows);
  Task<Status> ReadObservations(const std::vector<std::unique_ptr<ResultStream>>& streams);
  // `request.group` is a RowKey::group.
  std::unique_ptr<ResultStream> RouteRequest(FragmentRequest request);
  void RecordObservations(const ResultChunk& chunk);
  void RecordRead(RowKey key, const std::optional<Row>& row);

  const Client client_;
  std::unique_ptr<Transaction> transaction_;
  AttemptRecord* record_ = nullptr;
  // The table's definition holds this as its balance.
  StorageId item_storage_id_ = 0;
  bool splits_requests_ = false;
};

// Its SQLSTATE is 40001, like that of a conflict.
inline bool IsSnapshotLapsed(const Status& status) {
  return !status.IsOk() && status.GetError().message.starts_with("snapshot too old");
}

// Asks for the outcome of `attempt` once, and records a final answer.
Task<Status> QueryOutcome(Client client, AttemptRecord& attempt);

}  // namespace snapshard::simulation
