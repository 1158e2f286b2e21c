#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/cluster/recorded_transaction.h"
#include "simulation/environment/random.h"

namespace snapshard::simulation {

// Defines the table, and inserts the accounts. Their balances always add up to 0.
Task<Status> LoadAccounts(Client client, GroupId group_count);
// Updates every account in one transaction, retrying conflicts. Succeeds only if no row is locked.
Task<Status> UpdateAllRows(Client client, GroupId group_count);
// Scans all groups in one transaction, and checks the total.
Task<Status> RunReport(Client client, GroupId group_count, ScanOptions options);

// Random transactions, independent of any faults. Each seed has its own mix and contention.
class Workload {
 public:
  Workload(Random& random, GroupId group_count);

  // Runs transactions one after the other until Stop().
  Task<> RunClient(Client client);
  // Runs reports that outlive the horizon until Stop().
  Task<> RunLongReports(Client client);
  // In some seeds, begins so many transactions that the proxy reads snapshots without the log.
  Task<> RunEmptyTransactions(Client client);
  // In some seeds, runs bursts of whole transfers, which make their accounts hot.
  Task<> RunWholeTransfers(Client client);
  void Stop() { is_stopped_ = true; }

  // The number of transactions that ended with each SQLSTATE. "lapsed" counts the attempts whose
  // snapshot was no longer retained.
  const std::map<std::string, uint64_t>& GetResultCounts() const { return result_counts_; }

 private:
  using Procedure = Task<Status> (Workload::*)(Client, RecordedTransaction&);

  Task<Status> RunTransaction(Client client, Procedure procedure);
  void RecordLapse(const Status& status);
  void RecordResult(Client client, const Status& status);

  Task<Status> TransferInteractively(Client client, RecordedTransaction& transaction);
  Task<Status> TransferInOneStatement(Client client, RecordedTransaction& transaction);
  Task<Status> TransferAsWhole(Client client, RecordedTransaction& transaction);
  Task<Status> TransferWithSavepoints(Client client, RecordedTransaction& transaction);
  Task<Status> InsertAndDelete(Client client, RecordedTransaction& transaction);
  Task<Status> LockAndTransfer(Client client, RecordedTransaction& transaction);
  Task<Status> ReadRows(Client client, RecordedTransaction& transaction);
  Task<Status> ChangeSchema(Client client, RecordedTransaction& transaction);
  Task<Status> QueryManager(Client client, RecordedTransaction& transaction);

  RowKey ChooseAccount();
  // Returns additions to distinct accounts that sum to 0: often two, sometimes one in every group.
  std::vector<Operation> GenerateTransfer();
  std::vector<Operation> GenerateFirstStatement();
  ScanOptions GenerateScanOptions(Duration max_pause);
  Task<> Pause(Client client);

  Random& random_;
  const GroupId group_count_;
  // The accounts per group that transactions use.
  const uint8_t active_account_count_;
  const Duration max_think_time_;
  const bool has_empty_transactions_;
  const bool has_whole_transfers_;
  std::vector<Procedure> procedures_;
  bool is_stopped_ = false;
  std::map<std::string, uint64_t> result_counts_;
};

}  // namespace snapshard::simulation
