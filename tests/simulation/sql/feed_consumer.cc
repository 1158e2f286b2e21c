#include "simulation/sql/feed_consumer.h"

#include "coordinator/session/replication/replication_command.h"
#include "pgclient/connection.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/sql/simulated_stream.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
using pgwire::MessageWriter;
using ResultRows = std::vector<FeedReplica::Values>;

bool IsTransient(const Status& status) {
  return std::ranges::count(
             std::array{sql_state::kConnectionFailure, sql_state::kSerializationFailure,
                        sql_state::kCannotConnectNow, sql_state::kObjectInUse,
                        sql_state::kAdminShutdown, sql_state::kQueryCanceled},
             status.GetError().code) > 0;
}

}  // namespace

class FeedConsumer::Connection final : private ByteStreamHandler {
 public:
  Connection(SqlCluster& cluster, EventLoop& loop, NodeId coordinator_id)
      : stream_(cluster.simulation, loop), has_event_(loop) {
    stream_.SetHandler(*this);
    cluster.AddConnection(coordinator_id, std::make_unique<SimulatedStream>(
                                              cluster.simulation,
                                              cluster.GetNode(coordinator_id).GetLoop(), &stream_));
  }

  Task<Result<ResultRows>> LogIn() {
    std::string packet;
    MessageWriter(packet)
        .WriteInteger<uint32_t>(pgwire::kProtocolVersion)
        .WriteString("user")
        .WriteString("snapshard")
        .WriteString("replication")
        .WriteString("database")
        .WriteString("");
    stream_.Write(packet);
    return ReadResult();
  }

  void SendMessage(char type, std::string_view body) {
    std::string message;
    MessageWriter(message, type).WriteBytes(body);
    stream_.Write(message);
  }

  Task<Result<ResultRows>> RunQuery(const std::string& text) {
    SendMessage(pgwire::frontend::kQuery, text + '\0');
    return ReadResult();
  }

  // Returns the type and the body, or the error of an ErrorResponse.
  Task<Result<std::pair<char, std::string>>> ReadMessage() {
    while (true) {
      if (const auto message = *pgwire::PeekMessage(input_, pgwire::kMaxMessageSize)) {
        std::pair result(message->type, std::string(message->body));
        input_.erase(0, message->GetFramedSize());
        if (result.first == 'E') co_return pgclient::ParseErrorResponse(result.second);
        co_return result;
      }
      if (!is_open_)
        co_return MakeError(sql_state::kConnectionFailure, "the connection has closed");
      co_await has_event_.Wait();
    }
  }

  // Reads up to ReadyForQuery, CopyBothResponse or an error.
  Task<Result<ResultRows>> ReadResult() {
    ResultRows rows;
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto message, co_await ReadMessage());
      if (message.first == 'Z' || message.first == 'W') co_return rows;
      if (message.first != 'D') continue;
      pgwire::MessageReader reader(message.second);
      for (std::string& value : rows.emplace_back(reader.ReadInteger<uint16_t>()))
        value = reader.ReadValue().value_or("NULL");
    }
  }

 private:
  void HandleInput(std::string_view bytes) override {
    input_.append(bytes);
    has_event_.NotifyAll();
  }
  void HandleDrain() override {}
  void HandleClose(const Status& /*reason*/) override {
    is_open_ = false;
    has_event_.NotifyAll();
  }

  SimulatedStream stream_;
  Condition has_event_;
  std::string input_;
  bool is_open_ = true;
};

FeedConsumer::FeedConsumer(SqlCluster& cluster, std::string slot_name, EventCounts& totals)
    : cluster_(cluster),
      slot_name_(std::move(slot_name)),
      totals_(totals),
      process_(std::make_shared<Process>(Process{.name = slot_name_})),
      disk_(cluster.simulation.GetScheduler(), {}),
      loop_(cluster.simulation.GetScheduler(), process_, disk_, {}),
      task_(Run()) {
  task_.Start();
}

FeedConsumer::~FeedConsumer() { process_->is_alive = false; }

Status FeedConsumer::Finish() {
  is_finishing_ = true;
  if (cluster_.simulation.RunUntil([&] { return task_.IsDone(); }, 90s)) return violation_;
  return MakeViolation("feed: consumer {} never finishes", slot_name_);
}

Task<> FeedConsumer::Run() {
  while (true) {
    co_await Sleep(
        loop_, random_.GenerateDuration({}, random_.IsOneIn(4) && !is_finishing_ ? 12s : 100ms));
    const NodeId coordinator_id =
        GetCoordinatorId(random_.GenerateBelow(cluster_.GetOptions().coordinator_count));
    if (!cluster_.GetNode(coordinator_id).IsRunning()) continue;
    Connection connection(cluster_, loop_, coordinator_id);
    const Status status = co_await RunSession(connection);
    if (status.IsOk()) co_return;
    ++totals_[fmt::format("feed error {}", status.GetError().code.GetText())];
    if (status.HasCode(sql_state::kUndefinedFile) ||
        status.GetError().message.starts_with("cannot read from logical")) {
      ++totals_["feed gaps"];
      replica_.reset();
      has_final_snapshot_ = false;
    } else if (!IsTransient(status)) {
      violation_ = status;
      co_return;
    }
  }
}

Task<Status> FeedConsumer::RunSession(Connection& connection) {
  CO_RETURN_IF_ERROR((co_await connection.LogIn()).GetStatus());
  if (!replica_) CO_RETURN_IF_ERROR(co_await CopyTables(connection));
  while (!has_final_snapshot_ || replica_->HasExpectedSnapshots()) {
    if (const bool is_final = is_finishing_;
        !has_final_snapshot_ && (is_final || random_.IsOneIn(3))) {
      FeedReplica::Snapshot snapshot;
      CO_ASSIGN_OR_RETURN(
          const Lsn lsn,
          co_await ReadSlotSnapshot(
              connection, fmt::format("{}_{} TEMPORARY", slot_name_, ++snapshot_count_), snapshot));
      replica_->ExpectSnapshot(lsn, std::move(snapshot));
      has_final_snapshot_ = is_final;
      ++totals_["feed comparisons"];
    }
    CO_RETURN_IF_ERROR(co_await StreamChanges(connection));
  }
  co_return co_await DropSlot(connection);
}

Task<Status> FeedConsumer::DropSlot(Connection& connection) {
  const Status status =
      (co_await connection.RunQuery("DROP_REPLICATION_SLOT " + slot_name_)).GetStatus();
  if (!status.HasCode(sql_state::kUndefinedObject)) co_return status;
  co_return (co_await connection.ReadResult()).GetStatus();
}

Task<Status> FeedConsumer::CopyTables(Connection& connection) {
  CO_RETURN_IF_ERROR(co_await DropSlot(connection));
  // In one transaction, the DDL of others would fail the first query while the second awaits a
  // lock.
  for (const std::string& query :
       {fmt::format("DROP PUBLICATION IF EXISTS {0}; CREATE PUBLICATION {0} FOR ALL TABLES",
                    slot_name_),
        fmt::format("ALTER TABLE accounts REPLICA IDENTITY {}",
                    random_.IsOneIn(2) ? "FULL" : "DEFAULT")})
    CO_RETURN_IF_ERROR((co_await connection.RunQuery(query)).GetStatus());
  FeedReplica::Snapshot snapshot;
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await ReadSlotSnapshot(connection, slot_name_, snapshot));
  replica_.emplace(lsn, std::move(snapshot));
  co_return Status();
}

Task<Result<Lsn>> FeedConsumer::ReadSlotSnapshot(Connection& connection, std::string slot_clause,
                                                 FeedReplica::Snapshot& snapshot) {
  CO_RETURN_IF_ERROR((co_await connection.RunQuery("BEGIN READ ONLY")).GetStatus());
  CO_ASSIGN_OR_RETURN(
      const ResultRows slots,
      co_await connection.RunQuery(fmt::format(
          "CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'use')", slot_clause)));
  co_await Sleep(loop_, random_.GenerateDuration({}, 50ms));
  CO_ASSIGN_OR_RETURN(
      const ResultRows tables,
      co_await connection.RunQuery(
          "SELECT relname, oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384"));
  for (const FeedReplica::Values& table : tables) {
    const ObjectId id = snapshot.table_ids[table[0]] = std::stoul(table[1]);
    CO_ASSIGN_OR_RETURN(ResultRows rows, co_await connection.RunQuery("TABLE " + table[0]));
    for (FeedReplica::Values& values : rows) {
      values.resize(std::min(values.size(), FeedReplica::kColumnCount));
      snapshot.tables[id].emplace(values[0], values);
    }
  }
  CO_RETURN_IF_ERROR((co_await connection.RunQuery("ROLLBACK")).GetStatus());
  co_return ParseLsn(slots[0][1]);
}

Task<Status> FeedConsumer::StreamChanges(Connection& connection) {
  CO_RETURN_IF_ERROR(
      (co_await connection.RunQuery(fmt::format(
           "START_REPLICATION SLOT {0} LOGICAL {1} (proto_version '1', publication_names '{0}')",
           slot_name_, FormatLsn(random_.IsOneIn(2) ? 0 : replica_->GetLsn()))))
          .GetStatus());
  const TimePoint end_time =
      loop_.GetTime() + random_.GenerateDuration({}, is_finishing_ ? 500ms : 4s);
  const uint64_t confirmation_period = uint64_t{1} << random_.GenerateBelow(10);
  std::vector<std::string> messages;
  while (loop_.GetTime() < end_time) {
    CO_ASSIGN_OR_RETURN(const auto message, co_await connection.ReadMessage());
    pgwire::MessageReader reader(message.second);
    const bool is_keepalive = reader.ReadInteger<char>() == 'k';
    const auto lsn = reader.ReadInteger<Lsn>();
    if (is_keepalive) {
      CO_RETURN_IF_ERROR(replica_->AdvanceTo(lsn));
    } else if (messages.emplace_back(reader.GetRemainingBytes().substr(16)).starts_with('C')) {
      CO_RETURN_IF_ERROR(replica_->ApplyTransaction(std::exchange(messages, {})));
      ++totals_["feed transactions"];
    }
    if (!random_.IsOneIn(confirmation_period)) continue;
    // A position within a transaction does not confirm it.
    std::string feedback = "r";
    for (const Lsn value : {lsn, lsn, lsn, Lsn{0}}) pgwire::AppendInteger(feedback, value);
    connection.SendMessage(pgwire::frontend::kCopyData, feedback + '\0');
  }
  if (random_.IsOneIn(2))
    co_return MakeError(sql_state::kConnectionFailure, "the consumer disconnects");
  connection.SendMessage(pgwire::frontend::kCopyDone, "");
  co_return (co_await connection.ReadResult()).GetStatus();
}

}  // namespace snapshard::simulation
