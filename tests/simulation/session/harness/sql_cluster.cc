#include "simulation/session/harness/sql_cluster.h"

#include <deque>
#include <numeric>

#include "coordinator/session/session_server.h"
#include "coordinator/transaction/distributed_transaction_service.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"

namespace snapshard::simulation {
namespace {

class ServerStream final : public ByteStream {
 public:
  explicit ServerStream(std::shared_ptr<SqlClient::Socket> socket) : socket_(std::move(socket)) {}
  ~ServerStream() override { socket_->handler = nullptr; }

  void SetHandler(ByteStreamHandler& handler) override { socket_->handler = &handler; }
  void Write(std::string_view bytes) override { socket_->received.append(bytes); }
  size_t GetQueuedSize() const override { return 0; }
  void SetInputPaused(bool /*is_paused*/) override {}
  std::string GetPeerAddress() const override { return "127.0.0.1:1"; }
  bool IsPeerLoopback() const override { return true; }
  void StartTls(const TlsContext& /*context*/) override { Panic("TLS is not offered"); }

 private:
  std::shared_ptr<SqlClient::Socket> socket_;
};

// The loops of the process share one simulated event loop.
struct SqlCoordinator final : Application {
  SqlCoordinator(NodeEnvironment& environment, const ClusterOptions& options)
      : group(options.loop_count) {
    std::vector<uint16_t> coordinator_indexes(options.coordinator_count);
    std::iota(coordinator_indexes.begin(), coordinator_indexes.end(), 0);
    const uint64_t incarnation = environment.loop.GenerateRandom();
    const auto shared_deltas = std::make_shared<coordinator::SharedDeltas>();
    for (uint16_t index = 0; index < options.loop_count; ++index) {
      services.emplace_back(environment, ProcessIdentity{index, incarnation, shared_deltas},
                            options.send_window);
      servers.emplace_back(
          environment, services.back(), group,
          SessionServerOptions{.get_coordinator_indexes = [=] { return coordinator_indexes; },
                               .loop_index = index});
    }
  }
  ReplicatedLog* GetLog() override { return nullptr; }

  std::deque<DistributedTransactionService> services;
  SessionServerGroup group;
  std::deque<SessionServer> servers;
  size_t accepted_count = 0;
};

std::string SummarizeMessage(const pgwire::Message& message) {
  pgwire::MessageReader reader(message.body);
  std::string summary;
  if (message.type == 'D') {
    for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
      summary.append(reader.ReadValue().value_or("NULL")).append(count > 1 ? " " : "");
    }
  } else if (message.type == 'E') {
    for (auto field = reader.ReadString(); !field.empty(); field = reader.ReadString()) {
      if (field.front() == 'C') summary = fmt::format("error {}", field.substr(1));
    }
  } else if (message.type == 'C') {
    summary = reader.ReadString();
  } else {
    return message.type == 'Z' ? "Z;" : "";
  }
  CHECK_OK(reader.CheckEnd());
  return summary + ";";
}

}  // namespace

SqlClient::~SqlClient() {
  if (IsOpen()) socket_->handler->HandleClose(MakeError(sql_state::kConnectionFailure, "closed"));
}

void SqlClient::Send(std::string_view bytes) {
  if (IsOpen()) socket_->handler->HandleInput(bytes);
}

void SqlClient::SendQuery(std::string_view text) {
  std::string message;
  pgwire::MessageWriter(message, pgwire::frontend::kQuery).WriteString(text);
  Send(message);
}

std::string SqlClient::TakeReplies() {
  const std::string bytes = std::exchange(socket_->received, {});
  std::string replies;
  std::string_view rest = bytes;
  // The refusals of encryption are single bytes; no notice can precede the start-up's end.
  while (rest.starts_with('N') && (rest.size() < 2 || rest[1] != '\0')) rest.remove_prefix(1);
  while (!rest.empty()) {
    const std::optional<pgwire::Message> message = *pgwire::PeekMessage(rest, rest.size());
    CHECK(message.has_value());
    replies += SummarizeMessage(*message);
    if (message->type == 'N') ++notice_count_;
    rest.remove_prefix(message->GetFramedSize());
  }
  return replies;
}

std::string SqlClient::AwaitReplies() {
  std::string replies;
  std::ignore =
      simulation_.RunUntil([&] { return (replies += TakeReplies()).ends_with("Z;") || !IsOpen(); },
                           std::chrono::minutes(1));
  return replies;
}

std::string SqlClient::RunQuery(std::string_view text) {
  SendQuery(text);
  return AwaitReplies();
}

SqlCluster::SqlCluster(const ClusterOptions& options) : BaseCluster(options) {
  StartNodes();
  const auto& service = deployment.GetApplication<SqlCoordinator>(kCoordinatorId)->services.front();
  CHECK(simulation.RunUntil([&] { return service.IsReady(); }, std::chrono::minutes(1)));
}

std::unique_ptr<Application> SqlCluster::OpenCoordinator(NodeEnvironment& environment) {
  return std::make_unique<SqlCoordinator>(environment, GetOptions());
}

FragmentDecoder SqlCluster::GetFragmentDecoder() const { return CreateDataNodeDecoder(); }

void SqlCluster::AddConnection(NodeId coordinator_id, std::unique_ptr<ByteStream> stream) {
  auto& coordinator = *deployment.GetApplication<SqlCoordinator>(coordinator_id);
  const size_t loop_index = coordinator.accepted_count++ % coordinator.servers.size();
  coordinator.servers[loop_index].AddConnection(std::move(stream));
}

std::unique_ptr<SqlClient> SqlCluster::Connect(NodeId coordinator_id) {
  auto socket = std::make_shared<SqlClient::Socket>();
  AddConnection(coordinator_id, std::make_unique<ServerStream>(socket));
  return std::make_unique<SqlClient>(simulation, socket);
}

std::unique_ptr<SqlClient> SqlCluster::StartLogin(NodeId coordinator_id) {
  std::string packet;
  pgwire::MessageWriter(packet)
      .WriteInteger<int32_t>(3 << 16)
      .WriteString("user")
      .WriteString(SessionServerOptions().superuser_name)
      .WriteString("");
  std::unique_ptr<SqlClient> client = Connect(coordinator_id);
  client->Send(packet);
  return client;
}

std::unique_ptr<SqlClient> SqlCluster::LogIn(NodeId coordinator_id) {
  std::unique_ptr<SqlClient> client = StartLogin(coordinator_id);
  CHECK_EQ(client->AwaitReplies(), "Z;");
  return client;
}

size_t SqlCluster::GetConnectionCount() const {
  size_t connection_count = 0;
  for (uint16_t index = 0; index < GetOptions().coordinator_count; ++index) {
    const auto& coordinator = *deployment.GetApplication<SqlCoordinator>(GetCoordinatorId(index));
    for (const SessionServer& server : coordinator.servers) {
      connection_count += server.GetConnectionCount();
    }
  }
  return connection_count;
}

}  // namespace snapshard::simulation
