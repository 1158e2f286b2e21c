#include "simulation/cluster/simulated_cluster.h"

#include <algorithm>
#include <utility>

#include "storage/key_range.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The bound of promise P5.
constexpr Duration kSettlementTimeout = seconds(30);
// Exceeds the longest report of the workload.
constexpr Duration kClientTimeout = seconds(60);

Task<> StoreResult(Task<Status> task, Future future) { *future = co_await task; }

// Repeats a transaction that fails, as an application would.
Task<Status> WriteUntilCommitted(Client client, GroupId group) {
  while (true) {
    RecordedTransaction transaction(client);
    const RowKey key{group, static_cast<uint8_t>(client.loop.GenerateRandom() % kKeyCountPerGroup)};
    Status status = co_await transaction.Begin();
    if (!status.IsOk()) continue;
    // The workload may hold any row for a while.
    transaction.GetTransaction().SetLockTimeout(milliseconds(50));
    status = co_await transaction.Execute({{OperationType::kAdd, key}});
    if (status.IsOk()) status = co_await transaction.Commit();
    if (status.IsOk() && !transaction.GetRecord().effects.writes.empty()) co_return status;
  }
}

Task<Status> SettleOutcome(Client client, AttemptRecord& attempt) {
  while (!(co_await QueryOutcome(client, attempt)).IsOk()) {
    co_await Sleep(client.loop, milliseconds(100));
  }
  co_return Status();
}

}  // namespace

Coordinator::Coordinator(NodeEnvironment& environment, const ClusterOptions& options,
                         History& history)
    : loop_(environment.loop), history_(history) {
  const uint64_t incarnation = loop_.GenerateRandom();
  const auto shared_deltas = std::make_shared<coordinator::SharedDeltas>();
  for (uint16_t index = 0; index < options.loop_count; ++index) {
    services_.emplace_back(environment, ProcessIdentity{index, incarnation, shared_deltas},
                           options.send_window);
  }
}

Future Coordinator::Start(Task<Status> task) {
  auto future = std::make_shared<std::optional<Status>>();
  Task<>& root = tasks_.emplace_back(StoreResult(std::move(task), future));
  loop_.Post([&root] { root.Start(); });
  return future;
}

void Coordinator::DestroyTransactions() {
  tasks_.clear();
  transactions_.clear();
}

void Coordinator::StartClient(Task<> client) { clients_.emplace_back(std::move(client)).Start(); }

bool Coordinator::AreClientsDone() const { return std::ranges::all_of(clients_, &Task<>::IsDone); }

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : BaseCluster(options), workload_(simulation.GetRandom(), GetGroupCount()) {
  StartNodes();
  if (!options.disk_images.empty()) return;
  CHECK_OK(Run(0, LoadAccounts(GetCoordinator(0).GetClient(), GetGroupCount())));
}

// The clients refer to the workload.
SimulatedCluster::~SimulatedCluster() { KillNodes(); }

std::unique_ptr<Application> SimulatedCluster::OpenCoordinator(NodeEnvironment& environment) {
  auto coordinator = std::make_unique<Coordinator>(environment, GetOptions(), history);
  if (is_workload_started_) StartClients(*coordinator);
  if (GetOptions().standby_store != nullptr)
    coordinator->StartFollower(environment, *GetOptions().standby_store,
                               GetOptions().standby_batch_size);
  return coordinator;
}

Coordinator& SimulatedCluster::GetCoordinator(uint16_t index) const {
  auto* coordinator = deployment.GetApplication<Coordinator>(GetCoordinatorId(index));
  CHECK(coordinator != nullptr);
  return *coordinator;
}

Status SimulatedCluster::Await(const Future& future, Duration timeout) {
  if (simulation.RunUntil([&] { return future->has_value(); }, timeout)) return **future;
  return MakeError(sql_state::kQueryCanceled, "the task did not finish in time");
}

RecordedTransaction& SimulatedCluster::Begin(uint16_t coordinator_index) {
  RecordedTransaction& transaction = GetCoordinator(coordinator_index).CreateTransaction();
  CHECK_OK(Run(coordinator_index, transaction.Begin()));
  return transaction;
}

void SimulatedCluster::StartWorkload() {
  is_workload_started_ = true;
  for (uint16_t index = 0; index < GetOptions().coordinator_count; ++index) {
    StartClients(GetCoordinator(index));
  }
}

void SimulatedCluster::StartClients(Coordinator& coordinator) {
  coordinator.StartClient(workload_.RunLongReports(coordinator.GetClient()));
  coordinator.StartClient(workload_.RunEmptyTransactions(coordinator.GetClient()));
  for (uint16_t loop_index = 0; loop_index < GetOptions().loop_count; ++loop_index) {
    for (int count = 0; count < GetOptions().client_count; ++count) {
      coordinator.StartClient(workload_.RunClient(coordinator.GetClient(loop_index)));
      coordinator.StartClient(workload_.RunWholeTransfers(coordinator.GetClient(loop_index)));
    }
  }
}

std::vector<std::string> SimulatedCluster::Finish() {
  for (const auto check :
       {&SimulatedCluster::CheckWritesResume, &SimulatedCluster::CheckClientsFinish,
        &SimulatedCluster::CheckOutcomesSettle, &SimulatedCluster::CheckCleanupResumes}) {
    const Status status = (this->*check)();
    if (status.IsOk()) continue;
    // The history cannot be judged without its outcomes.
    history.violations.push_back(status.GetError().message);
    return history.violations;
  }
  return CheckHistory(history);
}

Status SimulatedCluster::CheckWritesResume() {
  const Duration deadline = simulation.GetTime() + kWriteResumptionTimeout;
  workload_.Stop();
  std::vector<Future> writes;
  for (uint16_t index = 0; index < GetOptions().coordinator_count; ++index) {
    CHECK_OK(GetNode(GetCoordinatorId(index)).Start());
    Coordinator& coordinator = GetCoordinator(index);
    coordinator.DestroyTransactions();
    for (GroupId group = 0; group < GetGroupCount(); ++group) {
      writes.push_back(coordinator.Start(WriteUntilCommitted(coordinator.GetClient(), group)));
    }
  }
  for (size_t index = 0; index < writes.size(); ++index) {
    if (Await(writes[index], deadline - simulation.GetTime()).IsOk()) continue;
    return MakeViolation("P5: coordinator {} cannot write to group {}", index / GetGroupCount(),
                         index % GetGroupCount());
  }
  return {};
}

Status SimulatedCluster::CheckClientsFinish() {
  for (uint16_t index = 0; index < GetOptions().coordinator_count; ++index) {
    const auto check_clients = [&]() -> Status {
      if (GetCoordinator(index).AreClientsDone()) return {};
      return MakeViolation("P5: a client of coordinator {} never finishes", index);
    };
    RETURN_IF_ERROR(PollUntilOk(check_clients, kClientTimeout));
  }
  const Client client = GetCoordinator(0).GetClient();
  Status status = Run(0, RunReport(client, GetGroupCount(), {}));
  if (status.IsOk()) status = Run(0, UpdateAllRows(client, GetGroupCount()));
  if (status.IsOk()) return {};
  return MakeViolation("P5: the rows are not all available: {}", status.ToString());
}

Status SimulatedCluster::CheckOutcomesSettle() {
  const Duration deadline = simulation.GetTime() + kSettlementTimeout;
  Coordinator& coordinator = GetCoordinator(GetOptions().coordinator_count - 1);
  std::vector<Future> queries;
  for (AttemptRecord& attempt : history.attempts) {
    if (attempt.effects.writes.empty()) continue;
    queries.push_back(coordinator.Start(SettleOutcome(coordinator.GetClient(), attempt)));
  }
  for (const Future& query : queries) {
    if (Await(query, deadline - simulation.GetTime()).IsOk()) continue;
    return MakeViolation("P5: an outcome does not settle");
  }
  return {};
}

Status SimulatedCluster::CheckCleanupResumes() {
  // The first read of an attempt is the table's definition.
  const StorageId item_storage_id = history.attempts.back().reads.front().second->balance;
  const KeyRange truncated_range{GetStorageRange(kAccountStorageId).end,
                                 GetStorageRange(item_storage_id).begin};
  return WaitForCleanup([&](std::string_view key) { return Contains(truncated_range, key); });
}

}  // namespace snapshard::simulation
