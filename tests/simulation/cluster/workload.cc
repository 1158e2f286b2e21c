#include "simulation/cluster/workload.h"

#include <algorithm>
#include <array>
#include <utility>

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;

constexpr ObjectId kCounterId = 2;
constexpr int kMaxAttemptCount = 5;
constexpr uint64_t kCounterValuesPerSkip = 32;

// Requires: `end_id` is a multiple of 2^40, so that its predecessor is never issued.
Task<Status> SkipIds(Client client, TransactionId end_id) {
  CO_RETURN_IF_ERROR(co_await client.service.SkipIds(end_id));
  client.history.skipped_end_id = std::max(client.history.skipped_end_id, end_id);
  co_return Status();
}

Task<Status> CheckSkippedIds(Client client) {
  const TransactionId end_id = client.history.skipped_end_id;
  if (end_id == kInvalidTransactionId) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto outcome, co_await client.service.GetOutcome(end_id - 1));
  if (outcome != TransactionOutcome::kNotAssigned || client.service.GetSkippedEndId() < end_id) {
    client.history.violations.push_back(
        fmt::format("P4: the skip of the IDs below {} is lost", end_id));
  }
  co_return Status();
}

std::vector<Operation> ListOperations(OperationType type, GroupId group_count, uint8_t key_count) {
  std::vector<Operation> operations;
  for (GroupId group = 0; group < group_count; ++group) {
    for (uint8_t index = 0; index < key_count; ++index)
      operations.push_back({type, {group, index}});
  }
  return operations;
}

}  // namespace

Task<Status> LoadAccounts(Client client, GroupId group_count) {
  RecordedTransaction transaction(client);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  transaction.ChangeSchema(SchemaChange::kDefinitionOnly);
  CO_RETURN_IF_ERROR(co_await transaction.Commit());
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  CO_RETURN_IF_ERROR(co_await transaction.Execute(
      ListOperations(OperationType::kInsert, group_count, kAccountCountPerGroup)));
  co_return co_await transaction.Commit();
}

Task<Status> UpdateAllRows(Client client, GroupId group_count) {
  RecordedTransaction transaction(client);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  while (true) {
    Status status = co_await transaction.Execute(
        ListOperations(OperationType::kAdd, group_count, kKeyCountPerGroup));
    if (status.IsOk()) status = co_await transaction.Commit();
    if (!transaction.GetTransaction().CanRetry(status)) co_return status;
    CO_RETURN_IF_ERROR(co_await transaction.Retry());
  }
}

Task<Status> RunReport(Client client, GroupId group_count, ScanOptions options) {
  RecordedTransaction transaction(client);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  int64_t total = 0;
  for (GroupId group = 0; group < group_count; ++group) {
    CO_ASSIGN_OR_RETURN(const int64_t group_total, co_await transaction.Scan(group, options));
    total += group_total;
  }
  if (total != 0) {
    client.history.violations.push_back(
        fmt::format("P2: report {} has the total {}", transaction.GetRecord().id, total));
  }
  co_return co_await transaction.Commit();
}

Workload::Workload(Random& random, GroupId group_count)
    : random_(random),
      group_count_(group_count),
      active_account_count_(random.GenerateBetween(2, kAccountCountPerGroup)),
      max_think_time_(milliseconds(40 << random.GenerateBelow(4))),
      has_empty_transactions_(random.IsOneIn(3)),
      has_whole_transfers_(random.IsOneIn(3)) {
  const std::array<std::pair<Procedure, uint64_t>, 8> max_weights = {{
      {&Workload::TransferInteractively, 10},
      {&Workload::TransferInOneStatement, 10},
      {&Workload::TransferWithSavepoints, 5},
      {&Workload::InsertAndDelete, 8},
      {&Workload::LockAndTransfer, 5},
      {&Workload::ReadRows, 8},
      {&Workload::ChangeSchema, 1},
      {&Workload::QueryManager, 3},
  }};
  procedures_.push_back(&Workload::TransferInOneStatement);
  for (const auto& [procedure, max_weight] : max_weights) {
    procedures_.insert(procedures_.end(), random.GenerateBetween(0, max_weight), procedure);
  }
}

Task<> Workload::RunClient(Client client) {
  while (!is_stopped_) {
    RecordResult(client, co_await RunTransaction(client, random_.Choose(procedures_)));
    // Bursts make transactions meet each other within the short steps of a commit.
    if (random_.IsOneIn(2)) continue;
    co_await Sleep(client.loop, random_.GenerateDuration({}, max_think_time_));
  }
}

Task<> Workload::RunLongReports(Client client) {
  while (!is_stopped_) {
    const ScanOptions options = GenerateScanOptions(milliseconds(4000) / group_count_);
    RecordResult(client, co_await RunReport(client, group_count_, options));
  }
}

Task<> Workload::RunEmptyTransactions(Client client) {
  while (has_empty_transactions_ && !is_stopped_) {
    RecordedTransaction transaction(client);
    if ((co_await transaction.Begin()).IsOk()) std::ignore = co_await transaction.Commit();
    co_await Sleep(client.loop, random_.GenerateDuration({}, milliseconds(12)));
  }
}

Task<> Workload::RunWholeTransfers(Client client) {
  constexpr Duration kBurstInterval = milliseconds(1500);
  constexpr int kTransactionsPerBurst = 8;
  while (has_whole_transfers_ && !is_stopped_) {
    for (int count = 0; count < kTransactionsPerBurst && !is_stopped_; ++count)
      RecordResult(client, co_await RunTransaction(client, &Workload::TransferAsWhole));
    co_await Sleep(client.loop,
                   kBurstInterval - client.loop.GetTime().time_since_epoch() % kBurstInterval);
  }
}

Task<Status> Workload::RunTransaction(Client client, Procedure procedure) {
  RecordedTransaction transaction(client);
  const bool is_provisional = procedure != &Workload::ChangeSchema &&
                              procedure != &Workload::TransferAsWhole && random_.IsOneIn(3);
  CO_RETURN_IF_ERROR(co_await (is_provisional
                                   ? transaction.BeginProvisionally(GenerateFirstStatement())
                                   : transaction.Begin()));
  const auto get_handle = [&]() -> Transaction& { return transaction.GetTransaction(); };
  if (random_.IsOneIn(3)) get_handle().ExposeId();
  if (random_.IsOneIn(3)) transaction.SplitRequests();
  if (random_.IsOneIn(20))
    get_handle().SetLockTimeout(milliseconds(random_.GenerateBetween(1, 50)));
  const auto cancel_timer = client.loop.CreateTimer([&] {
    get_handle().Interrupt(MakeError(sql_state::kQueryCanceled, "cancelled by the client"));
  });
  if (random_.IsOneIn(20)) cancel_timer->Start(random_.GenerateDuration({}, milliseconds(10)));
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = co_await (this->*procedure)(client, transaction);
    if (status.IsOk() && random_.IsOneIn(20)) co_return status;  // The client rolls back.
    if (status.IsOk()) status = co_await transaction.Commit();
    if (!get_handle().CanRetry(status) || attempt_count == kMaxAttemptCount) {
      if (!status.HasCode(sql_state::kSerializationFailure)) co_return status;
      if (attempt_count == kMaxAttemptCount) co_return status;
      RecordLapse(status);
      CO_RETURN_IF_ERROR(co_await transaction.RetryAsClient());
      if (random_.IsOneIn(2)) get_handle().ExposeId();
      continue;
    }
    RecordLapse(status);
    CO_RETURN_IF_ERROR(co_await transaction.Retry());
  }
}

// Some also read a row that they do not lock, which a provisional snapshot cannot serve.
std::vector<Operation> Workload::GenerateFirstStatement() {
  std::vector<Operation> operations = GenerateTransfer();
  const RowKey key{operations.front().key.group, ChooseAccount().index};
  if (random_.IsOneIn(2) && std::ranges::count(operations, key, &Operation::key) == 0) {
    operations.push_back({OperationType::kRead, key});
  }
  return operations;
}

void Workload::RecordLapse(const Status& status) {
  if (IsSnapshotLapsed(status)) ++result_counts_["lapsed"];
}

void Workload::RecordResult(Client client, const Status& status) {
  RecordLapse(status);
  constexpr std::array kExpectedCodes = {sql_state::kSuccessfulCompletion,
                                         sql_state::kSerializationFailure,
                                         sql_state::kDeadlockDetected,
                                         sql_state::kLockNotAvailable,
                                         sql_state::kQueryCanceled,
                                         sql_state::kCannotConnectNow,
                                         sql_state::kTransactionResolutionUnknown};
  const SqlState code = status.IsOk() ? sql_state::kSuccessfulCompletion : status.GetError().code;
  ++result_counts_[std::string(code.GetText())];
  if (std::ranges::count(kExpectedCodes, code) == 0) {
    client.history.violations.push_back("unexpected error " + status.ToString());
  }
}

Task<Status> Workload::TransferInteractively(Client client, RecordedTransaction& transaction) {
  for (const Operation& operation : GenerateTransfer()) {
    CO_RETURN_IF_ERROR(co_await transaction.Execute({operation}));
    co_await Pause(client);
    if (random_.IsOneIn(3)) {
      CO_RETURN_IF_ERROR(co_await transaction.Execute({{OperationType::kRead, operation.key}}));
    }
  }
  co_return Status();
}

Task<Status> Workload::TransferInOneStatement(Client /*client*/, RecordedTransaction& transaction) {
  return transaction.Execute(GenerateTransfer(), /*is_final=*/!random_.IsOneIn(3));
}

Task<Status> Workload::TransferAsWhole(Client /*client*/, RecordedTransaction& transaction) {
  transaction.GetTransaction().MarkOneShot();
  transaction.GetRecord().is_whole = true;
  if (random_.IsOneIn(10)) CO_RETURN_IF_ERROR(co_await transaction.Execute(GenerateTransfer()));
  co_return co_await transaction.Execute(GenerateTransfer(), /*is_final=*/!random_.IsOneIn(10));
}

Task<Status> Workload::TransferWithSavepoints(Client client, RecordedTransaction& transaction) {
  for (uint64_t count = random_.GenerateBetween(2, 3); count > 0; --count) {
    const RecordedTransaction::Savepoint savepoint = transaction.CreateSavepoint();
    const Status status = co_await transaction.Execute(GenerateTransfer());
    co_await Pause(client);
    if (!status.IsOk() || random_.IsOneIn(2)) CO_RETURN_IF_ERROR(transaction.RollBackTo(savepoint));
    transaction.GetTransaction().ClearInterrupt();
  }
  co_return (co_await transaction.Scan(ChooseAccount().group, GenerateScanOptions({}))).GetStatus();
}

Task<Status> Workload::InsertAndDelete(Client client, RecordedTransaction& transaction) {
  for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
    const OperationType type = random_.IsOneIn(2) ? OperationType::kInsert : OperationType::kDelete;
    const GroupId group = ChooseAccount().group;
    std::vector<Operation> operations;
    for (uint8_t index = kAccountCountPerGroup; index < kKeyCountPerGroup; ++index) {
      if (random_.IsOneIn(2)) operations.push_back({type, {group, index}});
    }
    const RecordedTransaction::Savepoint savepoint = transaction.CreateSavepoint();
    co_await Pause(client);
    CO_RETURN_IF_ERROR(co_await transaction.Execute(std::move(operations)));
    if (random_.IsOneIn(5)) CO_RETURN_IF_ERROR(transaction.RollBackTo(savepoint));
  }
  if (random_.IsOneIn(2)) co_return co_await ReadRows(client, transaction);
  co_return Status();
}

Task<Status> Workload::LockAndTransfer(Client client, RecordedTransaction& transaction) {
  std::vector<Operation> locks = GenerateTransfer();
  for (Operation& lock : locks) {
    lock.type = random_.IsOneIn(2) ? OperationType::kLockShared : OperationType::kLockExclusive;
  }
  CO_RETURN_IF_ERROR(co_await transaction.Execute(std::move(locks)));
  co_await Pause(client);
  co_return co_await transaction.Execute(GenerateTransfer());
}

Task<Status> Workload::ReadRows(Client client, RecordedTransaction& transaction) {
  co_await Pause(client);
  if (random_.IsOneIn(2)) {
    co_return (co_await transaction.Scan(ChooseAccount().group, GenerateScanOptions({})))
        .GetStatus();
  }
  co_return co_await transaction.Execute(
      ListOperations(OperationType::kRead, group_count_, kKeyCountPerGroup));
}

Task<Status> Workload::ChangeSchema(Client client, RecordedTransaction& transaction) {
  co_await Pause(client);
  transaction.ChangeSchema(static_cast<SchemaChange>(random_.GenerateBelow(3)));
  co_return Status();
}

Task<Status> Workload::QueryManager(Client client, RecordedTransaction& /*transaction*/) {
  CO_ASSIGN_OR_RETURN(const uint64_t value, co_await client.service.AdvanceCounter(kCounterId, 1));
  client.history.counter_values.push_back(value);
  auto& attempts = client.history.attempts;
  const size_t distance = random_.GenerateBelow(std::min<size_t>(attempts.size(), 30));
  std::ignore = co_await QueryOutcome(client, attempts[attempts.size() - 1 - distance]);
  CO_RETURN_IF_ERROR(co_await CheckSkippedIds(client));
  if (value % kCounterValuesPerSkip != kCounterValuesPerSkip - 1) co_return Status();
  co_return co_await SkipIds(client, value << 40);
}

RowKey Workload::ChooseAccount() {
  return {static_cast<GroupId>(random_.GenerateBelow(group_count_)),
          static_cast<uint8_t>(random_.GenerateBelow(active_account_count_))};
}

std::vector<Operation> Workload::GenerateTransfer() {
  std::vector<Operation> operations;
  const bool uses_all_groups = random_.IsOneIn(4);
  const size_t account_count = std::max<size_t>(2, uses_all_groups ? group_count_ : 0);
  int64_t total = 0;
  while (operations.size() < account_count) {
    RowKey key = ChooseAccount();
    if (uses_all_groups) key.group = operations.size() % group_count_;
    if (std::ranges::count(operations, key, &Operation::key) > 0) continue;
    operations.push_back(
        {OperationType::kAdd, key, static_cast<int64_t>(random_.GenerateBelow(100))});
    total += operations.back().amount;
  }
  operations.front().amount -= total;
  return operations;
}

ScanOptions Workload::GenerateScanOptions(Duration max_pause) {
  return {.chunk_row_count = static_cast<uint32_t>(random_.GenerateBetween(2, 8)),
          .is_large = random_.IsOneIn(2),
          .is_reverse = random_.IsOneIn(2),
          .pause_per_chunk = random_.GenerateDuration({}, max_pause)};
}

// The rare long pause lets a transaction hold its locks across a failover.
Task<> Workload::Pause(Client client) {
  if (random_.IsOneIn(2)) co_return;
  co_await Sleep(client.loop,
                 random_.GenerateDuration({}, milliseconds(random_.IsOneIn(100) ? 2000 : 20)));
}

}  // namespace snapshard::simulation
