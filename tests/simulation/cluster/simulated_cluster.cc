#include "simulation/cluster/simulated_cluster.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "datanode/data_node.h"
#include "manager/manager.h"
#include "simulation/memory_store/memory_store.h"
#include "storage/key_range.h"
#include "storage/row_cache.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The bounds of promise P5.
constexpr Duration kWriteResumptionTimeout = seconds(10);
constexpr Duration kSettlementTimeout = seconds(30);
// Exceeds the longest report of the workload.
constexpr Duration kClientTimeout = seconds(60);
// Exceeds the grace period of a lost session's pinned snapshots.
constexpr Duration kCleanupTimeout = seconds(90);

struct ManagerApplication final : Application {
  ReplicatedLog* GetLog() override { return &manager->GetLog(); }

  std::unique_ptr<Manager> manager;
};

struct DataApplication final : Application {
  ReplicatedLog* GetLog() override { return &node->GetLog(); }

  std::unique_ptr<DataNode> node;
  KeyValueStore* store = nullptr;  // Owned by `node`.
};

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

std::map<std::string, std::string> ReadKeyspace(KeyValueStore& store, Keyspace keyspace) {
  std::map<std::string, std::string> entries;
  CHECK_OK(store.Scan(keyspace, GetFullRange(), ReadMode::kBlocking,
                      [&](std::string_view key, std::string_view value) {
                        return entries.emplace(key, value).second;
                      }));
  return entries;
}

template <typename... Arguments>
Error MakeViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sql_state::kInternalError, format, std::forward<Arguments>(arguments)...);
}

}  // namespace

Coordinator::Coordinator(NodeEnvironment& environment, uint16_t loop_count, History& history)
    : loop_(environment.loop), history_(history) {
  const uint64_t incarnation = loop_.GenerateRandom();
  for (uint16_t index = 0; index < loop_count; ++index) {
    services_.emplace_back(environment, ProcessIdentity{index, incarnation});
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
    : simulation(options.simulation),
      deployment(simulation, options.replication,
                 std::bind_front(&SimulatedCluster::OpenNode, this)),
      options_(options),
      workload_(simulation.GetRandom(), GetGroupCount()) {
  deployment.AddGroup(NodeRole::kManager, 0);
  for (GroupId group = 0; group < GetGroupCount(); ++group) {
    deployment.AddGroup(NodeRole::kData, group);
  }
  for (uint16_t index = 0; index < options.coordinator_count; ++index) {
    deployment.AddNode(GetCoordinatorId(index));
  }
  CHECK_OK(Run(0, LoadAccounts(GetCoordinator(0).GetClient(), GetGroupCount())));
}

// The clients refer to the workload.
SimulatedCluster::~SimulatedCluster() {
  for (SimulatedNode& node : simulation.GetNodes()) node.Kill();
}

Result<std::unique_ptr<Application>> SimulatedCluster::OpenNode(NodeEnvironment& environment,
                                                                const ReplicationOptions& options) {
  KeyValueStoreFactory open_store = CreateMemoryStoreFactory(environment.file_system);
  if (environment.node_id.role == NodeRole::kManager) {
    auto application = std::make_unique<ManagerApplication>();
    ASSIGN_OR_RETURN(application->manager, Manager::Open(environment, options, open_store));
    return application;
  }
  if (environment.node_id.role == NodeRole::kData) {
    auto application = std::make_unique<DataApplication>();
    // Tiny sizes, so that pages are split, evicted and written back all the time.
    Random& random = simulation.GetRandom();
    open_store = AddRowCache(std::move(open_store),
                             {.capacity = size_t{256} << random.GenerateBelow(10),
                              .max_dirty_size = size_t{16} << random.GenerateBelow(10),
                              .page_size = size_t{32} << random.GenerateBelow(5)});
    KeyValueStoreFactory open_and_keep_store = [&](const Path& directory) {
      Result<std::unique_ptr<KeyValueStore>> store = open_store(directory);
      if (store.IsOk()) application->store = store->get();
      return store;
    };
    ASSIGN_OR_RETURN(application->node, DataNode::Open(environment, options, open_and_keep_store,
                                                       DecodeTestFragment, options_.data_node));
    return application;
  }
  auto coordinator = std::make_unique<Coordinator>(environment, options_.loop_count, history);
  if (is_workload_started_) StartClients(*coordinator);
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
  for (uint16_t index = 0; index < options_.coordinator_count; ++index) {
    StartClients(GetCoordinator(index));
  }
}

void SimulatedCluster::StartClients(Coordinator& coordinator) {
  coordinator.StartClient(workload_.RunLongReports(coordinator.GetClient()));
  coordinator.StartClient(workload_.RunEmptyTransactions(coordinator.GetClient()));
  for (uint16_t loop_index = 0; loop_index < options_.loop_count; ++loop_index) {
    for (int count = 0; count < options_.client_count; ++count) {
      coordinator.StartClient(workload_.RunClient(coordinator.GetClient(loop_index)));
    }
  }
}

bool SimulatedCluster::PollUntil(Function<bool()> condition, Duration timeout) {
  const Duration deadline = simulation.GetTime() + timeout;
  while (!condition()) {
    if (simulation.GetTime() >= deadline) return false;
    simulation.RunFor(milliseconds(100));
  }
  return true;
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
  for (uint16_t index = 0; index < options_.coordinator_count; ++index) {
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
  for (uint16_t index = 0; index < options_.coordinator_count; ++index) {
    if (PollUntil([&] { return GetCoordinator(index).AreClientsDone(); }, kClientTimeout)) continue;
    return MakeViolation("P5: a client of coordinator {} never finishes", index);
  }
  const Client client = GetCoordinator(0).GetClient();
  Status status = Run(0, RunReport(client, GetGroupCount(), {}));
  if (status.IsOk()) status = Run(0, UpdateAllRows(client, GetGroupCount()));
  if (status.IsOk()) return {};
  return MakeViolation("P5: the rows are not all available: {}", status.ToString());
}

Status SimulatedCluster::CheckOutcomesSettle() {
  const Duration deadline = simulation.GetTime() + kSettlementTimeout;
  Coordinator& coordinator = GetCoordinator(options_.coordinator_count - 1);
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
  if (PollUntil([&] { return FindPendingCleanup().IsOk(); }, kCleanupTimeout)) return {};
  return FindPendingCleanup();
}

Status SimulatedCluster::FindPendingCleanup() const {
  // The first read of an attempt is the table's definition.
  const StorageId item_storage_id = history.attempts.back().reads.front().second->balance;
  const KeyRange truncated_range{GetStorageRange(kAccountStorageId).end,
                                 GetStorageRange(item_storage_id).begin};
  for (SimulatedNode* node : deployment.GetNodes()) {
    const NodeId node_id = node->GetId();
    if (node_id.role == NodeRole::kCoordinator) continue;
    if (deployment.GetState(node_id).value_or(MemberState::kRecovering) ==
        MemberState::kRecovering) {
      return MakeViolation("cleanup: {} does not recover", node_id.GetName());
    }
    if (node_id.role == NodeRole::kManager) {
      const auto& state =
          deployment.GetApplication<ManagerApplication>(node_id)->manager->GetState();
      if (state.GetInFlightCount() == 0 &&
          state.ComputeRetention().GetOldestVersion() == state.GetVersion()) {
        continue;
      }
      return MakeViolation("cleanup: {} has {} transactions in flight, or retains an old snapshot",
                           node_id.GetName(), state.GetInFlightCount());
    }
    KeyValueStore& store = *deployment.GetApplication<DataApplication>(node_id)->store;
    if (!ReadKeyspace(store, Keyspace::kHistory).empty()) {
      return MakeViolation("cleanup: {} keeps superseded versions", node_id.GetName());
    }
    const auto rows = ReadKeyspace(store, Keyspace::kRows);
    if (std::ranges::any_of(
            rows, [&](const auto& row) { return Contains(truncated_range, row.first); })) {
      return MakeViolation("cleanup: {} keeps truncated rows", node_id.GetName());
    }
    KeyValueStore& first_store =
        *deployment.GetApplication<DataApplication>(GetDataNodeId(node_id.group, 0))->store;
    if (rows != ReadKeyspace(first_store, Keyspace::kRows)) {
      return MakeViolation("P1: {} stores other rows than member 0", node_id.GetName());
    }
  }
  return {};
}

}  // namespace snapshard::simulation
