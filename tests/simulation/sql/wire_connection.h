#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "pgwire/message_reader.h"
#include "simulation/session/harness/sql_cluster.h"
#include "simulation/sql/history.h"
#include "simulation/sql/simulated_stream.h"

namespace snapshard::simulation {

enum class QueryMode : uint8_t { kSimple, kUnnamed, kPrepared };

struct Response {
  // Of the completed statements, and then the rows that the next one has returned.
  std::vector<StatementResult> results{1};
  Status error;  // An ErrorResponse that is not FATAL.
  bool is_connection_lost = false;
  char transaction_indicator = 0;  // Of ReadyForQuery, or 0 without one.
};

// A client's connection. Unlike pgclient::Connection, it reports the result of each statement of a
// request, and can send Flush and cancel requests. It has no timeout.
class WireConnection final : private ByteStreamHandler {
 public:
  // Requires: the coordinator is running. Violations of the protocol are added to `history`.
  WireConnection(SqlCluster& cluster, EventLoop& client_loop, NodeId coordinator_id,
                 History& history);

  Task<> LogIn(bool is_read_committed);
  // Sends `statements` in one write. In the extended protocol, it ends with Flush instead of Sync
  // if `omits_sync`; an error then makes it send the Sync.
  Task<Response> SendRequest(std::span<const Statement> statements, QueryMode mode,
                             bool omits_sync = false);
  void SendCancelRequest();
  // The loss of those tables may then end the session.
  void RecordTemporaryTables() { has_temporary_tables_ = true; }
  // A pending request ends when the server has closed its end too.
  void Disconnect() { stream_.ShutDownOutput(); }

  bool IsOpen() const { return is_open_; }
  NodeId GetCoordinatorId() const { return coordinator_id_; }
  int32_t GetProcessId() const { return process_id_; }

 private:
  void HandleInput(std::string_view bytes) override;
  void HandleDrain() override {}
  void HandleClose(const Status& reason) override;

  void AppendExecution(const Statement& statement, QueryMode mode, std::string& output);
  // Reads until ReadyForQuery, or until `flushed_count` statements have completed if that is not 0.
  Task<Response> ReadResponse(size_t flushed_count);
  void HandleMessage(const pgwire::Message& message, Response& response);
  void HandleError(std::string_view body, Response& response);

  SqlCluster& cluster_;
  EventLoop& loop_;
  const NodeId coordinator_id_;
  History& history_;
  SimulatedStream stream_;
  Condition has_event_;
  std::string input_;
  bool is_open_ = true;
  bool has_temporary_tables_ = false;
  int32_t process_id_ = 0;
  uint32_t cancel_secret_ = 0;
  std::map<std::string, std::string> statement_names_;  // By text.
  uint64_t parse_count_ = 0;
  // For each Parse without a ParseComplete, its key in statement_names_ or an empty string.
  std::deque<std::string> pending_parse_texts_;
};

}  // namespace snapshard::simulation
