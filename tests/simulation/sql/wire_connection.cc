#include "simulation/sql/wire_connection.h"

#include <cstdlib>

#include "pgclient/connection.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"

namespace snapshard::simulation {
namespace {

namespace frontend = pgwire::frontend;
using pgwire::MessageWriter;

std::string MakeEmptyMessage(char type) {
  std::string message;
  MessageWriter(message, type).WriteBytes("");
  return message;
}

// The server discards the data if the COPY does not run.
void AppendCopyData(const Statement& statement, std::string& output) {
  if (statement.copy_data.empty()) return;
  MessageWriter(output, frontend::kCopyData).WriteBytes(statement.copy_data);
  output += MakeEmptyMessage(frontend::kCopyDone);
}

}  // namespace

WireConnection::WireConnection(SqlCluster& cluster, EventLoop& client_loop, NodeId coordinator_id,
                               History& history)
    : cluster_(cluster),
      loop_(client_loop),
      coordinator_id_(coordinator_id),
      history_(history),
      stream_(cluster.simulation, client_loop),
      has_event_(client_loop) {
  stream_.SetHandler(*this);
  cluster.AddConnection(
      coordinator_id, std::make_unique<SimulatedStream>(
                          cluster.simulation, cluster.GetNode(coordinator_id).GetLoop(), &stream_));
}

Task<> WireConnection::LogIn(bool is_read_committed) {
  std::string packet;
  {
    MessageWriter writer(packet);
    writer.WriteInteger<uint32_t>(pgwire::kProtocolVersion)
        .WriteString("user")
        .WriteString("snapshard");
    if (is_read_committed)
      writer.WriteString("default_transaction_isolation").WriteString("read committed");
    writer.WriteString("");
  }
  stream_.Write(packet);
  co_await ReadResponse(0);
}

Task<Response> WireConnection::SendRequest(std::span<const Statement> statements, QueryMode mode,
                                           bool omits_sync) {
  std::string output;
  if (mode == QueryMode::kSimple) {
    std::string text;
    for (const Statement& statement : statements) text += statement.FormatText() + ";";
    MessageWriter(output, frontend::kQuery).WriteString(text);
    for (const Statement& statement : statements) AppendCopyData(statement, output);
  } else {
    for (const Statement& statement : statements) AppendExecution(statement, mode, output);
    output += MakeEmptyMessage(omits_sync ? frontend::kFlush : frontend::kSync);
  }
  stream_.Write(output);
  return ReadResponse(omits_sync && mode != QueryMode::kSimple ? statements.size() : 0);
}

// To the session's own coordinator: a forwarded request would put the secret, which does not come
// from the seed, into the trace.
void WireConnection::SendCancelRequest() {
  if (!cluster_.GetNode(coordinator_id_).IsRunning()) return;
  std::string packet;
  MessageWriter(packet)
      .WriteInteger<uint32_t>(pgwire::kCancelRequestCode)
      .WriteInteger<int32_t>(process_id_)
      .WriteInteger<uint32_t>(cancel_secret_);
  WireConnection(cluster_, loop_, coordinator_id_, history_).stream_.Write(packet);
}

void WireConnection::HandleInput(std::string_view bytes) {
  input_.append(bytes);
  has_event_.NotifyAll();
}

void WireConnection::HandleClose(const Status& /*reason*/) {
  is_open_ = false;
  has_event_.NotifyAll();
}

void WireConnection::AppendExecution(const Statement& statement, QueryMode mode,
                                     std::string& output) {
  std::string empty_name;
  std::string& name = mode == QueryMode::kPrepared ? statement_names_[statement.text] : empty_name;
  if (name.empty()) {
    if (mode == QueryMode::kPrepared) name = fmt::format("s{}", ++parse_count_);
    pending_parse_texts_.push_back(name.empty() ? "" : statement.text);
    MessageWriter(output, frontend::kParse)
        .WriteString(name)
        .WriteString(statement.text)
        .WriteInteger<int16_t>(0);
  }
  {
    MessageWriter bind(output, frontend::kBind);
    bind.WriteString("").WriteString(name).WriteInteger<int16_t>(0).WriteInteger<uint16_t>(
        statement.parameters.size());
    for (const int64_t parameter : statement.parameters) bind.WriteValue(fmt::to_string(parameter));
    bind.WriteInteger<int16_t>(0);
  }
  if (cluster_.simulation.GetRandom().IsOneIn(2))
    MessageWriter(output, frontend::kDescribe).WriteString("P");
  MessageWriter(output, frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
  AppendCopyData(statement, output);
}

Task<Response> WireConnection::ReadResponse(size_t flushed_count) {
  Response response;
  size_t offset = 0;
  while (response.transaction_indicator == 0 && !response.is_connection_lost &&
         (flushed_count == 0 || response.results.size() <= flushed_count)) {
    const std::optional<pgwire::Message> message =
        *pgwire::PeekMessage(std::string_view(input_).substr(offset), pgwire::kMaxMessageSize);
    if (message) {
      HandleMessage(*message, response);
      offset += message->GetFramedSize();
    } else if (is_open_) {
      co_await has_event_.Wait();
    } else {
      response.is_connection_lost = true;
    }
    if (!response.error.IsOk() && std::exchange(flushed_count, 0) > 0)
      stream_.Write(MakeEmptyMessage(frontend::kSync));
  }
  input_.erase(0, offset);
  for (const std::string& text : std::exchange(pending_parse_texts_, {}))
    statement_names_.erase(text);
  co_return response;
}

void WireConnection::HandleMessage(const pgwire::Message& message, Response& response) {
  if (!response.error.IsOk() && (message.type == 'C' || message.type == 'D')) {
    history_.violations.push_back(
        fmt::format("a result follows the error {}", response.error.ToString()));
    return;
  }
  pgwire::MessageReader reader(message.body);
  switch (message.type) {
    case '1':
      CHECK(!pending_parse_texts_.empty());
      return pending_parse_texts_.pop_front();
    case 'C': {
      const std::string tag(reader.ReadString());
      response.results.back().row_count = std::strtoull(&tag[tag.rfind(' ') + 1], nullptr, 10);
      return response.results.push_back({});
    }
    case 'D':
      for (std::string& value :
           response.results.back().rows.emplace_back(reader.ReadInteger<uint16_t>())) {
        value = reader.ReadValue().value_or("NULL");
      }
      return;
    case 'E':
      return HandleError(message.body, response);
    case 'K':
      process_id_ = reader.ReadInteger<int32_t>();
      cancel_secret_ = reader.ReadInteger<uint32_t>();
      return;
    case 'Z':
      response.transaction_indicator = reader.ReadInteger<char>();
      return;
    default:
      return;
  }
}

void WireConnection::HandleError(std::string_view body, Response& response) {
  const Status error = pgclient::ParseErrorResponse(body);
  if (body.starts_with("SERROR") && response.error.IsOk()) {
    response.error = error;
  } else if (!body.starts_with("SFATAL") ||
             !(error.HasCode(sql_state::kAdminShutdown) ||
               error.HasCode(sql_state::kIdleInTransactionSessionTimeout) ||
               (has_temporary_tables_ && error.GetError().code.GetText().starts_with("08")))) {
    history_.violations.push_back(fmt::format("a second or fatal error: {}", error.ToString()));
  }
}

}  // namespace snapshard::simulation
