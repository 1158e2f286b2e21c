#include "bench/coroutines.h"
#include "bench/driver.h"
#include "runtime/backoff.h"

namespace snapshard::bench {
namespace {

using pgclient::Connection;

// More would overflow the server's listen backlog, which costs a retransmission timeout.
constexpr size_t kMaxConcurrentConnectCount = 16;
// How long after the end of the run a backlog is still sent.
constexpr Duration kBacklogGracePeriod = std::chrono::seconds(1);
// A client tries its preferred server again after one to two times this delay.
constexpr Duration kMinFailbackDelay = std::chrono::seconds(5);

struct Client {
  size_t server_index = 0;
  TimePoint failback_time = TimePoint::max();
  std::unique_ptr<Connection> connection;
  Transaction transaction;
};

// What the attempts of one transaction have met.
struct AttemptHistory {
  uint32_t retry_count = 0;
  uint32_t unavailable_count = 0;
  bool has_conflict = false;
  bool is_commit_sent = false;  // In the latest attempt.
  bool may_have_committed = false;
  Duration total_pause{};
};

bool IsDeclined(const Transaction& transaction, const Status& status) {
  return transaction.may_be_declined && status.HasCode(sql_state::kCheckViolation);
}

class TransactionDriver final : public Driver {
 public:
  TransactionDriver(DriverContext& context, const ClientShare& share)
      : context_(context),
        options_(context.options),
        share_(share),
        generator_(options_, share.is_merchant, context.loop.GenerateRandom()),
        clients_(share.connection_count) {}

  Task<Status> Connect() override {
    return RunConcurrently(context_.loop, kMaxConcurrentConnectCount,
                           [this](size_t index) { return ConnectClients(index); });
  }

  Task<> Run(RunPeriod period) override {
    period_ = period;
    next_arrival_ = period.start;
    if (IsOpenLoop()) TakeArrival();
    co_await SleepUntil(context_.loop, period.start);
    CHECK_OK(co_await RunConcurrently(context_.loop, clients_.size(),
                                      [this](size_t index) { return RunClient(clients_[index]); }));
    if (IsOpenLoop()) RecordBacklog();
    digest_.first_id = generator_.GetFirstId();
    digest_.id_count = generator_.GetIdCount();
    context_.verification.write_digests.push_back(digest_);
  }

 private:
  bool IsOpenLoop() const { return share_.rate > 0; }

  Task<Status> ConnectClients(size_t first_index) {
    for (size_t index = first_index; index < clients_.size(); index += kMaxConcurrentConnectCount) {
      const size_t server_index =
          options_.preferred_url_index.value_or(share_.first_connection_index + index);
      CO_RETURN_IF_ERROR(co_await ConnectClient(clients_[index], server_index));
    }
    co_return Status();
  }

  // After an error, `client` keeps its connection.
  Task<Status> ConnectClient(Client& client, size_t server_index) {
    CO_ASSIGN_OR_RETURN(auto connection,
                        co_await context_.servers.Connect(
                            server_index, ConvertSeconds(options_.response_timeout_s)));
    for (const Statement* statement : GetStatements()) {
      connection->SendPrepare(statement->name, statement->sql);
    }
    connection->SendSync();
    CO_RETURN_IF_ERROR((co_await connection->ReadResponse()).GetStatus());
    client.connection = std::move(connection);
    client.server_index = server_index % options_.urls.size();
    ScheduleFailback(client);
    co_return Status();
  }

  void ScheduleFailback(Client& client) {
    if (options_.preferred_url_index.value_or(client.server_index) == client.server_index) {
      client.failback_time = TimePoint::max();
      return;
    }
    const Duration jitter = ComputeJitter(kMinFailbackDelay, context_.loop.GenerateRandom());
    client.failback_time = Clock::now() + kMinFailbackDelay + jitter;
  }

  // The backlog is the part of the Poisson process between next_arrival_ and now, so it takes no
  // memory, and a slow server cannot delay the schedule.
  TimePoint TakeArrival() {
    return std::exchange(next_arrival_, next_arrival_ + generator_.DrawInterval(1 / share_.rate));
  }

  Task<Status> RunClient(Client& client) {
    while (true) {
      const TimePoint now = Clock::now();
      if ((IsOpenLoop() ? next_arrival_ : now) >= period_.end) break;
      if (now >= period_.end + kBacklogGracePeriod) break;
      if (now >= client.failback_time) {
        const Status status = co_await ConnectClient(client, *options_.preferred_url_index);
        if (!status.IsOk()) ScheduleFailback(client);
        continue;
      }
      const TimePoint scheduled_time = IsOpenLoop() ? TakeArrival() : now;
      if (scheduled_time > now) co_await SleepUntil(context_.loop, scheduled_time);
      generator_.Generate(scheduled_time - period_.start, client.transaction);
      AttemptHistory history;
      const Status status = co_await RunWithRetries(client, history);
      RecordMeasurements(client.transaction, status, history, Clock::now() - scheduled_time);
      RecordVerificationData(client.transaction, status, history);
    }
    co_return Status();
  }

  Task<Status> RunWithRetries(Client& client, AttemptHistory& history) {
    const TimePoint deadline = Clock::now() + ConvertSeconds(options_.transaction_timeout_s);
    for (;; ++history.retry_count) {
      history.is_commit_sent = false;
      const Status status = co_await RunAttempt(client, history);
      if (status.IsOk()) co_return status;
      if (client.connection->IsOpen() && client.connection->IsInTransaction()) {
        // If this fails, the connection is closed, and the next attempt opens another.
        std::ignore = co_await client.connection->Query("ROLLBACK");
      }
      if (IsDeclined(client.transaction, status)) co_return status;
      // Every attempt inserts the same primary keys, so this error proves an earlier commit.
      const bool is_duplicate = status.HasCode(sql_state::kUniqueViolation);
      if (is_duplicate && history.may_have_committed) co_return Status();
      if (IsConflict(status)) {
        history.has_conflict = true;
      } else if (history.is_commit_sent && !is_duplicate) {
        history.may_have_committed = true;
      }
      if (!IsConflict(status) && !IsUnavailable(status)) co_return status;
      if (Clock::now() >= deadline) co_return status;
      if (IsUnavailable(status)) co_await context_.servers.BackOff(history.unavailable_count++);
    }
  }

  Task<Status> RunAttempt(Client& client, AttemptHistory& history) {
    if (!client.connection->IsOpen()) {
      client.server_index = context_.servers.ChooseOtherServer(client.server_index);
      CO_RETURN_IF_ERROR(co_await ConnectClient(client, client.server_index));
      ++context_.verification.reconnect_count;
    }
    Connection& connection = *client.connection;
    const Transaction& transaction = client.transaction;
    const bool is_pipelined = options_.scenario.is_pipelined || share_.is_merchant;
    uint64_t row_count = 0;
    uint64_t min_row_count = 0;
    uint64_t max_row_count = 0;
    for (size_t index = 0; index < transaction.steps.size(); ++index) {
      const auto& [statement, parameters] = transaction.steps[index];
      connection.SendExecute(statement->name, {parameters.data(), statement->parameter_count});
      min_row_count += statement->min_row_count;
      max_row_count += statement->max_row_count;
      const bool is_last = index + 1 == transaction.steps.size();
      const bool is_before_pause = index == 1 && transaction.pause > Duration(0);
      if (is_pipelined && !is_last && !is_before_pause) continue;

      connection.SendSync();
      history.is_commit_sent = is_last && IsWrite(transaction.type);
      CO_ASSIGN_OR_RETURN(const uint64_t response_row_count, co_await connection.ReadResponse());
      row_count += response_row_count;
      if (row_count < min_row_count || row_count > max_row_count) {
        co_return MakeError(sql_state::kDataCorrupted,
                            "a {} of account {} affected {} rows up to \"{}\"; expected {} to {}",
                            kTransactionTypeNames[static_cast<size_t>(transaction.type)],
                            transaction.entries.front().key_text, row_count, statement->sql,
                            min_row_count, max_row_count);
      }
      if (is_before_pause) {
        co_await SleepUntil(context_.loop, Clock::now() + transaction.pause);
        history.total_pause += transaction.pause;
      }
    }
    co_return Status();
  }

  void RecordMeasurements(const Transaction& transaction, const Status& status,
                          const AttemptHistory& history, Duration latency) {
    TransactionMeasurements& measurements = context_.measurements.Get(transaction.type);
    if (IsDeclined(transaction, status)) {
      ++measurements.declined_count;
    } else {
      ++(status.IsOk() ? measurements.commit_count : measurements.failed_count);
    }
    measurements.retry_count += history.retry_count;
    measurements.conflict_count += history.has_conflict;
    // After a conflict with a pausing transaction, the latency is mostly that one's pause.
    const bool is_excluded = history.has_conflict && status.IsOk() && !share_.is_merchant &&
                             options_.scenario.profile == Profile::kB;
    if (!is_excluded) {
      measurements.latency_us.Record(CountMicroseconds(latency - history.total_pause));
    }
  }

  void RecordVerificationData(const Transaction& transaction, const Status& status,
                              const AttemptHistory& history) {
    // A transaction that has timed out is a failure of availability, not of correctness.
    if (!IsConflict(status) && !IsUnavailable(status) && !IsDeclined(transaction, status)) {
      context_.verification.Get(CheckType::kResponses).Record(status);
    }
    context_.verification.unknown_outcome_count += history.may_have_committed;
    if (!status.IsOk()) {
      if (history.may_have_committed) digest_.unsettled_ids.insert(transaction.id);
    } else if (IsWrite(transaction.type)) {
      RowDigest& rows =
          transaction.type == TransactionType::kHold ? digest_.holds : digest_.ledger_entries;
      for (const auto& entry : transaction.entries) {
        rows.AddRow(entry.key_text, transaction.id, entry.amount);
      }
    }
  }

  void RecordBacklog() {
    const TimePoint now = Clock::now();
    while (next_arrival_ < period_.end) {
      TransactionMeasurements& measurements = context_.measurements.Get(generator_.ChooseType());
      ++measurements.unsent_count;
      measurements.latency_us.Record(CountMicroseconds(now - TakeArrival()));
    }
  }

  DriverContext& context_;
  const Options& options_;
  ClientShare share_;
  WorkloadGenerator generator_;
  std::vector<Client> clients_;
  RunPeriod period_;
  TimePoint next_arrival_;
  WriteDigest digest_;
};

}  // namespace

std::unique_ptr<Driver> CreateTransactionDriver(DriverContext& context, const ClientShare& share) {
  return std::make_unique<TransactionDriver>(context, share);
}

}  // namespace snapshard::bench
