#include "simulation/sql/sql_workload.h"

#include <algorithm>

#include "simulation/sql/history_checker.h"

namespace snapshard::simulation {
namespace {

using std::chrono::milliseconds;

// Exceeds the longest report.
constexpr Duration kClientTimeout = std::chrono::seconds(60);
// Long enough for the primary to store a deletion, and for a client to reuse its key.
constexpr Duration kBacklogTime = std::chrono::seconds(2);

Task<> RunUntilCommitted(EventLoop& loop, RecordingClient& client,
                         Function<Statements()> generate) {
  while (co_await client.RunTransaction(generate()) != Outcome::kCommitted)
    co_await Sleep(loop, milliseconds(20));
}

}  // namespace

SqlWorkload::SqlWorkload(SqlCluster& cluster, bool mixes_isolation_levels,
                         bool has_published_tables)
    : cluster_(cluster),
      process_(std::make_shared<Process>(Process{.name = "clients"})),
      disk_(cluster.simulation.GetScheduler(), {}),
      loop_(cluster.simulation.GetScheduler(), process_, disk_, {}),
      generator_(cluster.simulation.GetRandom()) {
  if (has_published_tables) generator_.AssumePublishedTables();
  CHECK(AwaitTask(StartCommit(MakeSchemaCreation)));
  StartClients(mixes_isolation_levels);
}

void SqlWorkload::StartClients(bool mixes_isolation_levels) {
  Random& random = cluster_.simulation.GetRandom();
  const auto add_client = [&](ClientOptions options) -> RecordingClient& {
    options.is_read_committed = mixes_isolation_levels && !random.IsOneIn(3);
    return AddClient(options);
  };
  const ClusterOptions& options = cluster_.GetOptions();
  const Duration max_think_time = milliseconds(40 << random.GenerateBelow(4));
  for (int count = options.coordinator_count * options.client_count + 1; count > 0; --count) {
    RecordingClient& client =
        add_client({.interruption_period = uint64_t{4} << random.GenerateBelow(8),
                    .max_pause = milliseconds(1 << random.GenerateBelow(6))});
    tasks_
        .emplace_back(RunClient(client, &TransactionGenerator::GenerateTransaction, max_think_time))
        .Start();
  }
  for (uint64_t count = random.IsOneIn(2) ? random.GenerateBetween(2, 8) : 0; count > 0; --count) {
    RecordingClient& client =
        add_client({.interruption_period = uint64_t{2} << random.GenerateBelow(5),
                    .sends_only_whole_transactions = true});
    tasks_.emplace_back(RunBursts(client, &TransactionGenerator::GenerateTransaction)).Start();
  }
  // These make several accounts hot at once, so that groups have to agree on an order.
  for (uint64_t count = random.IsOneIn(3) ? random.GenerateBetween(4, 10) : 0; count > 0; --count) {
    RecordingClient& client =
        add_client({.interruption_period = uint64_t{8} << random.GenerateBelow(6),
                    .sends_only_whole_transactions = true});
    tasks_.emplace_back(RunBursts(client, &TransactionGenerator::GenerateTransfer)).Start();
  }
  // These queue on the accounts.
  has_hot_row_clients_ = mixes_isolation_levels && random.IsOneIn(2);
  for (uint64_t count = has_hot_row_clients_ ? random.GenerateBetween(4, 10) : 0; count > 0;
       --count) {
    RecordingClient& client = AddClient(
        {.interruption_period = uint64_t{4} << random.GenerateBelow(5), .is_read_committed = true});
    tasks_.emplace_back(RunBursts(client, &TransactionGenerator::GenerateOrderedPayment)).Start();
  }
  for (uint16_t index = 0; index < options.coordinator_count && random.IsOneIn(2); ++index) {
    tasks_
        .emplace_back(RunEmptyTransactions(
            add_client({.coordinator_index = index, .sends_only_whole_transactions = true})))
        .Start();
  }
  // Long reports get pinned snapshots. Without them the horizon advances, so that keys are reused
  // after their deletion was stored.
  RecordingClient& reporter =
      add_client({.max_pause = milliseconds(random.IsOneIn(2) ? 3000 : 30)});
  tasks_.emplace_back(RunClient(reporter, &TransactionGenerator::GenerateReport, max_think_time))
      .Start();
}

void SqlWorkload::AddCallsAndIncrements() {
  CHECK(AwaitTask(StartCommit(MakeCounterCreation), kClientTimeout));
  CHECK(AwaitTask(StartCommit(StatementCall::MakeFunctionCreation), kClientTimeout));
  generator_.EnableCounters();
  has_counters_ = true;
  Random& random = cluster_.simulation.GetRandom();
  for (uint64_t count = random.GenerateBetween(3, 6); count > 0; --count) {
    // A coordinator delegates only after several calls under one catalog.
    tasks_
        .emplace_back(
            RunCalls(AddClient({.coordinator_index = random.IsOneIn(4) ? 1 : 0,
                                .interruption_period = uint64_t{16} << random.GenerateBelow(5),
                                .is_read_committed = true})))
        .Start();
  }
}

void SqlWorkload::AddTemporaryTableClients() {
  for (int count = 0; count < 2; ++count) {
    tasks_
        .emplace_back(RunTemporaryTableClient(
            temporary_table_clients_.emplace_back(cluster_, loop_, history_)))
        .Start();
  }
}

Status SqlWorkload::CheckRecovery() {
  RETURN_IF_ERROR(CheckWritesResume());
  Simulation& simulation = cluster_.simulation;
  // Member 0 is often the primary.
  const uint64_t first_index = simulation.GetRandom().GenerateBetween(1, kMemberCount - 1);
  for (GroupId group = 0; group < cluster_.GetGroupCount(); ++group) {
    DelayWriteBack(cluster_.GetNode(GetDataNodeId(group, first_index)), kBacklogTime,
                   simulation.GetRandom());
  }
  simulation.RunFor(kBacklogTime);
  // A node with slow slices may never catch up under load.
  simulation.Schedule(kBacklogTime, [this] {
    for (SimulatedNode* node : cluster_.deployment.GetNodes()) {
      if (node->IsRunning()) node->GetLoop().SetExtraSliceTime({});
    }
  });
  for (uint16_t offset = 0; offset < kMemberCount; ++offset) {
    RETURN_IF_ERROR(PromoteMembers((first_index + offset) % kMemberCount));
    RETURN_IF_ERROR(ReadAllRows());
  }
  return {};
}

Status SqlWorkload::Finish() {
  is_stopped_ = true;
  RETURN_IF_ERROR(CheckClientsFinish());
  RETURN_IF_ERROR(CloseConnections());
  RETURN_IF_ERROR(cluster_.WaitForCleanup([](std::string_view /*key*/) { return false; }));
  RETURN_IF_ERROR(ReadAllRows());
  RETURN_IF_ERROR(CheckHistory(history_));
  if (!AwaitTask(StartCommit([] { return Statements{MakeSchemaRemoval()}; })) ||
      (has_counters_ && !AwaitTask(StartCommit([] { return Statements{MakeCounterRemoval()}; })))) {
    return MakeViolation("P5: the tables cannot be dropped");
  }
  return cluster_.WaitForCleanup([](std::string_view /*key*/) { return true; });
}

void SqlWorkload::CountResults(EventCounts& totals) const {
  constexpr std::array kOutcomeNames = {"aborted", "committed", "unknown outcome"};
  totals["checks of temporary tables"] += temporary_table_check_count_;
  for (const TransactionRecord& transaction : history_.transactions) {
    const bool writes = std::ranges::any_of(
        transaction.statements,
        [](const StatementRecord& record) { return !record.statement.written_rows.empty(); });
    const std::string prefix = transaction.is_read_committed ? "read committed: " : "";
    if (writes) ++totals[prefix + kOutcomeNames[static_cast<size_t>(transaction.outcome)]];
    for (const StatementRecord& record : transaction.statements) {
      if (!record.result.status.IsOk())
        ++totals[fmt::format("{}error {}", prefix, record.result.status.GetError().code.GetText())];
    }
  }
}

RecordingClient& SqlWorkload::AddClient(const ClientOptions& options) {
  return clients_.emplace_back(cluster_, loop_, history_, options);
}

Task<> SqlWorkload::RunClient(RecordingClient& client,
                              Statements (TransactionGenerator::*generate)(),
                              Duration max_think_time) {
  Random& random = cluster_.simulation.GetRandom();
  while (!is_stopped_) {
    co_await RunTransaction(client, (generator_.*generate)());
    if (random.IsOneIn(2)) co_await Sleep(loop_, random.GenerateDuration({}, max_think_time));
  }
}

Task<> SqlWorkload::RunBursts(RecordingClient& client,
                              Statements (TransactionGenerator::*generate)()) {
  constexpr Duration kBurstInterval = milliseconds(1500);
  constexpr int kTransactionsPerBurst = 8;
  while (!is_stopped_) {
    for (int count = 0; count < kTransactionsPerBurst && !is_stopped_; ++count) {
      co_await RunTransaction(client, (generator_.*generate)());
    }
    co_await Sleep(loop_, kBurstInterval - cluster_.simulation.GetTime() % kBurstInterval);
  }
}

Task<> SqlWorkload::RunCalls(RecordingClient& client) {
  constexpr Duration kBurstInterval = milliseconds(1500);
  constexpr int kCallsPerBurst = 12;
  while (!is_stopped_) {
    // After a resize, it differs from the cluster's map for some keys.
    const BucketMap map = BucketMap::CreateInitial(cluster_.GetGroupCount());
    for (int count = 0; count < kCallsPerBurst && !is_stopped_; ++count)
      co_await client.RunCall(generator_.GenerateCall(map));
    co_await Sleep(loop_, kBurstInterval - cluster_.simulation.GetTime() % kBurstInterval);
  }
}

Task<> SqlWorkload::RunTemporaryTableClient(TemporaryTableClient& client) {
  while (!is_stopped_) {
    co_await client.RunTransaction();
    co_await Sleep(loop_, cluster_.simulation.GetRandom().GenerateDuration({}, milliseconds(300)));
  }
  temporary_table_check_count_ += client.GetCheckCount();
}

Task<> SqlWorkload::RunEmptyTransactions(RecordingClient& client) {
  while (!is_stopped_) {
    co_await client.RunTransaction({{"SELECT 1"}});
    co_await Sleep(loop_, cluster_.simulation.GetRandom().GenerateDuration({}, milliseconds(12)));
  }
}

Task<> SqlWorkload::RunTransaction(RecordingClient& client, Statements statements) {
  if (co_await client.RunTransaction(statements) == Outcome::kCommitted) {
    generator_.RecordCommit(statements);
  }
}

const Task<>& SqlWorkload::StartCommit(Function<Statements()> generate,
                                       std::optional<uint16_t> coordinator_index) {
  RecordingClient& client =
      AddClient({.coordinator_index = coordinator_index, .sends_only_whole_transactions = true});
  tasks_.emplace_back(RunUntilCommitted(loop_, client, std::move(generate))).Start();
  return tasks_.back();
}

bool SqlWorkload::AwaitTask(const Task<>& task, Duration timeout) {
  return cluster_.simulation.RunUntil([&] { return task.IsDone(); }, timeout);
}

Status SqlWorkload::CheckWritesResume() {
  const Duration deadline = cluster_.simulation.GetTime() + kWriteResumptionTimeout;
  std::map<uint16_t, const Task<>*> writes;
  for (uint16_t index = 0; index < cluster_.GetOptions().coordinator_count; ++index) {
    writes[index] = &StartCommit([this] { return generator_.GenerateInsertsOnAllGroups(); }, index);
  }
  for (const auto& [index, write] : writes) {
    if (AwaitTask(*write, deadline - cluster_.simulation.GetTime())) continue;
    return MakeViolation("P5: coordinator {} cannot write to all groups", index);
  }
  return {};
}

Status SqlWorkload::CheckClientsFinish() {
  for (const Task<>& task : tasks_) {
    if (!AwaitTask(task, kClientTimeout)) return MakeViolation("P5: a client never finishes");
  }
  if (AwaitTask(StartCommit([this] { return generator_.GenerateLocksOnAllRows(); }))) return {};
  return MakeViolation("P5: a row stays locked");
}

Status SqlWorkload::PromoteMembers(uint16_t member_index) {
  const auto promote_members = [&] {
    Status status;
    for (GroupId group = 0; group < cluster_.GetGroupCount(); ++group) {
      const NodeId member = GetDataNodeId(group, member_index);
      if (cluster_.deployment.GetState(member) == MemberState::kPrimary) continue;
      status = MakeViolation("P5: {} cannot be promoted", member.GetName());
      RequestPromotion(cluster_.deployment, member);
    }
    return status;
  };
  return cluster_.PollUntilOk(promote_members, kClientTimeout);
}

Status SqlWorkload::ReadAllRows() {
  if (AwaitTask(StartCommit([this] { return generator_.GenerateFullRead(); }))) return {};
  return MakeViolation("P5: the rows cannot be read");
}

Status SqlWorkload::CloseConnections() {
  tasks_.clear();
  clients_.clear();
  temporary_table_clients_.clear();
  if (cluster_.simulation.RunUntil([&] { return cluster_.GetConnectionCount() == 0; },
                                   kClientTimeout))
    return {};
  return MakeViolation("cleanup: a session outlives its connection");
}

}  // namespace snapshard::simulation
