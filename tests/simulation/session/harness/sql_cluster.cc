#include "simulation/session/harness/sql_cluster.h"

#include "coordinator/session/session_server.h"
#include "coordinator/transaction/distributed_transaction_service.h"
#include "datanode/data_node.h"
#include "manager/manager.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "simulation/memory_store/memory_store.h"
#include "sql/executor/fragment.h"

namespace snapshard::simulation {
namespace {

constexpr GroupId kGroupCount = 2;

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

template <typename Node>
struct MemberApplication final : Application {
  explicit MemberApplication(std::unique_ptr<Node> opened_node) : node(std::move(opened_node)) {}
  ReplicatedLog* GetLog() override { return &node->GetLog(); }

  std::unique_ptr<Node> node;
};

struct SqlCoordinator final : Application {
  explicit SqlCoordinator(NodeEnvironment& environment)
      : transactions(environment, {.process_incarnation = environment.loop.GenerateRandom()}),
        server(environment, transactions, group,
               {.get_coordinator_indexes = [] { return std::vector<uint16_t>{0}; }}) {}
  ReplicatedLog* GetLog() override { return nullptr; }

  DistributedTransactionService transactions;
  SessionServerGroup group{1};
  SessionServer server;
};

Result<std::unique_ptr<Application>> OpenNode(NodeEnvironment& environment,
                                              const ReplicationOptions& options) {
  KeyValueStoreFactory open_store = CreateMemoryStoreFactory(environment.file_system);
  if (environment.node_id.role == NodeRole::kManager) {
    ASSIGN_OR_RETURN(auto manager, Manager::Open(environment, options, open_store));
    return std::make_unique<MemberApplication<Manager>>(std::move(manager));
  }
  if (environment.node_id.role == NodeRole::kData) {
    ASSIGN_OR_RETURN(auto node,
                     DataNode::Open(environment, options, open_store, sql::DecodeFragment));
    return std::make_unique<MemberApplication<DataNode>>(std::move(node));
  }
  return std::make_unique<SqlCoordinator>(environment);
}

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

SqlCluster::SqlCluster(uint64_t seed)
    : simulation({.seed = seed, .group_count = kGroupCount}),
      deployment(simulation, {.initial_segment_size = 4096}, OpenNode) {
  deployment.AddGroup(NodeRole::kManager, 0);
  for (GroupId group = 0; group < kGroupCount; ++group) deployment.AddGroup(NodeRole::kData, group);
  deployment.AddNode(kCoordinatorId);
  const auto& service = deployment.GetApplication<SqlCoordinator>(kCoordinatorId)->transactions;
  CHECK(simulation.RunUntil([&] { return service.IsReady(); }, std::chrono::minutes(1)));
}

SqlCluster::~SqlCluster() {
  for (SimulatedNode& node : simulation.GetNodes()) node.Kill();
}

std::unique_ptr<SqlClient> SqlCluster::Connect() {
  auto socket = std::make_shared<SqlClient::Socket>();
  deployment.GetApplication<SqlCoordinator>(kCoordinatorId)
      ->server.AddConnection(std::make_unique<ServerStream>(socket));
  return std::make_unique<SqlClient>(simulation, socket);
}

std::unique_ptr<SqlClient> SqlCluster::LogIn() {
  std::string packet;
  pgwire::MessageWriter(packet)
      .WriteInteger<int32_t>(3 << 16)
      .WriteString("user")
      .WriteString(SessionServerOptions().superuser_name)
      .WriteString("");
  std::unique_ptr<SqlClient> client = Connect();
  client->Send(packet);
  CHECK_EQ(client->AwaitReplies(), "Z;");
  return client;
}

size_t SqlCluster::GetConnectionCount() const {
  return deployment.GetApplication<SqlCoordinator>(kCoordinatorId)->server.GetConnectionCount();
}

}  // namespace snapshard::simulation
