#pragma once

#include <absl/functional/function_ref.h>

#include <utility>
#include <vector>

#include "simulation/environment/random.h"
#include "simulation/sql/statement_calls.h"
#include "txn/bucket_map.h"

namespace snapshard::simulation {

// Generates the statements of random transactions. Each seed has its own mix and contention, and
// omits many of the types, so that the others meet often.
class TransactionGenerator {
 public:
  explicit TransactionGenerator(Random& random);

  Statements GenerateTransaction();
  Statements GenerateTransfer();
  // Locks its accounts in the order of their IDs, and is never whole at READ COMMITTED.
  Statements GenerateOrderedPayment();
  // Most have their rows on one group under `map`, unless a table has a global index or a foreign
  // key.
  StatementCall GenerateCall(const BucketMap& map);
  Statements GenerateReport();
  // Reads every table, and through every key.
  Statements GenerateFullRead();
  // Inserts so many new rows that every group gets one.
  Statements GenerateInsertsOnAllGroups();
  // Requires that no other transaction holds a lock.
  Statements GenerateLocksOnAllRows();
  // Lets later transactions drop the schema objects that `statements` have created.
  void RecordCommit(const Statements& statements);
  // A transaction cannot rewrite a published table after it has written its rows.
  void AssumePublishedTables() { has_published_tables_ = true; }
  // Requires that the statements of MakeCounterCreation() have committed.
  void EnableCounters() { has_counters_ = true; }

 private:
  using Generator = Statements (TransactionGenerator::*)();

  Statements GenerateChange();
  Statements GenerateAccountUpdate();
  Statements GenerateLockCheckWrite();
  Statements GenerateHoldChange();
  Statements GenerateForeignKeyChange();
  Statements GenerateAliasChange();
  Statements GenerateBatchChange();
  Statements GenerateSequenceUse();
  Statements GenerateRead();
  Statements GenerateSchemaChange(Table table);
  // These use only keys that `is_local` accepts. The first acquires no lock.
  using KeyFilter = absl::FunctionRef<bool(int64_t)>;
  Statement GenerateLocalRead(KeyFilter is_local);
  Statements GenerateLocalChange(KeyFilter is_local);
  // Returns the first key from `first_key` on, in cyclic order up to `max_key`, that it accepts.
  static int64_t FindLocalKey(KeyFilter is_local, int64_t first_key, int64_t max_key = INT32_MAX);
  Statements GenerateIncrement();
  // Takes the snapshot, and lets it become outdated.
  Statement GenerateSleep();
  void AddSavepoint(Statements& statements);

  Token AllocateTokens(int64_t count = 1) {
    return std::exchange(next_token_, next_token_ + count);
  }
  // Its ID is its token.
  Row GenerateNewRow(int64_t reference);
  Row GenerateUpdate(int64_t account_id, int64_t amount);
  int64_t GenerateInteger(int64_t low, int64_t high);
  int64_t ChooseAccount();
  int64_t ChooseParent();
  // One that the transactions of this seed use.
  Table ChooseTable();
  Filter ChooseFilter(Table table);

  Random& random_;
  bool has_published_tables_ = false;
  bool has_counters_ = false;
  const int64_t active_account_count_;
  const int64_t max_amount_;
  const int64_t alias_count_;
  const int64_t batch_count_;
  const int64_t max_batch_row_count_;
  const uint64_t schema_change_period_;  // In transactions. 0 disables DDL.
  // An element occurs as often as its weight.
  std::vector<std::pair<Generator, Table>> generators_;
  Statements next_transaction_;  // If not empty, it is meant to race with the previous one.
  Token next_token_ = 1;
  std::vector<Token> parent_ids_{0};
  std::vector<SchemaObject> requested_objects_;
  std::vector<SchemaObject> created_objects_;
};

}  // namespace snapshard::simulation
