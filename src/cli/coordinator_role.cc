#include <mutex>

#include "cli/archive_settings.h"
#include "cli/node_role.h"
#include "cluster/files.h"
#include "cluster/machine_share.h"
#include "cluster/process.h"
#include "cluster/secrets.h"
#include "coordinator/session/host/audit_log.h"
#include "coordinator/session/session_server.h"
#include "coordinator/transaction/distributed_transaction_service.h"
#include "crypto/crypto.h"
#include "crypto/tls_context.h"
#include "standby/follower.h"

namespace snapshard::cli {
namespace {

constexpr const char* kDefaultAuditEvents = "failed_login, ddl, role, read, write";

static_assert(cluster::kMaxCoordinatorCount <= SessionServerOptions::kMaxCoordinatorCount);
static_assert(cluster::kMaxEventLoopCount <= SessionServerOptions::kMaxLoopCount);

Task<std::vector<NodeDescription>> DescribeNodes(SystemEventLoop& loop,
                                                 std::shared_ptr<const cluster::Config> config) {
  const cluster::ClusterStatus cluster_status =
      co_await QueryStatus(loop, *config, config->GetNodes());
  std::vector<NodeDescription> nodes;
  for (const auto& [node_id, status] : cluster_status) {
    nodes.push_back({.node_id = node_id,
                     .role = std::string(cluster::GetRoleName(node_id.role)),
                     .state = std::string(GetStateName(status.state)),
                     .address = config->nodes.at(node_id).GetMainAddress().ToString()});
  }
  co_return nodes;
}

Result<CertificateUse> ParseCertificateUse(const cluster::Config& config) {
  const std::string& method = config.client_authentication;
  if (config.client_ca_file.empty()) {
    if (method.empty() || method == "password") return CertificateUse::kIgnored;
  } else if (method == "password_or_certificate") {
    return CertificateUse::kSufficient;
  } else if (method == "password_and_certificate") {
    return CertificateUse::kRequired;
  }
  return MakeError(sql_state::kConfigFileError,
                   "client_authentication must be password_or_certificate or "
                   "password_and_certificate with a client_ca_file, and password without one");
}

Result<LoginPolicy> LoadLoginPolicy(const cluster::Config& config, NodeId node_id) {
  ASSIGN_OR_RETURN(const std::string password, ReadPassword(config));
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
  const Path key_file = config.ResolvePath(config.private_key_file);
  ASSIGN_OR_RETURN(TlsContext tls_context,
                   TlsContext::CreateServer(config.ResolvePath(config.certificate_file), key_file));
  RETURN_IF_ERROR(CheckSecretFileAccess(config, key_file));
  ASSIGN_OR_RETURN(const CertificateUse certificate_use, ParseCertificateUse(config));
  if (certificate_use != CertificateUse::kIgnored)
    RETURN_IF_ERROR(
        tls_context.RequestClientCertificates(config.ResolvePath(config.client_ca_file)));
  const auto node = config.nodes.find(node_id);  // A reloaded file may have removed it.
  const bool is_on_loopback = node != config.nodes.end() && IsLoopbackHost(node->second.host);
  // The salt is the same on all coordinators of a cluster, so a client can cache its derived keys.
  const std::string salt = fmt::format("{:016x}", config.cluster_id);
  return LoginPolicy{
      .superuser_verifier = pgwire::ScramVerifier::Create(password, salt),
      .tls_context = std::move(tls_context),
      .requires_tls = config.require_client_tls,
      .allows_loopback_plaintext = config.allow_loopback_plaintext.value_or(is_on_loopback),
      .certificate_use = certificate_use,
      .login_delay = std::chrono::milliseconds(config.login_delay_ms),
      .unknown_role_salt_key = ComputeHmac(cluster_key, "SCRAM salts of unknown roles")};
}

Result<SessionServerOptions> BuildSessionOptions(const SharedConfig& shared_config,
                                                 SystemEventLoop& loop) {
  const auto config = shared_config.Get();
  SessionServerOptions options;
  options.get_coordinator_indexes = [&shared_config] {
    std::vector<uint16_t> indexes;
    for (const NodeId node_id : shared_config.Get()->GetNodes(NodeRole::kCoordinator)) {
      indexes.push_back(node_id.index);
    }
    return indexes;
  };
  options.describe_nodes = [&] { return DescribeNodes(loop, shared_config.Get()); };
  options.slow_statement_threshold = std::chrono::milliseconds(config->slow_statement_ms);
  options.cluster_id = config->cluster_id;
  options.database_name = config->database_name;
  options.superuser_name = cluster::kSuperuserName;
  options.allows_busy_polling = true;
  return options;
}

// What one loop of a coordinator runs. It shares no transaction state with the others.
struct CoordinatorLoop {
  CoordinatorLoop(NodeLoop& node_loop, ProcessIdentity identity, SessionServerGroup& group,
                  SessionServerOptions options)
      : loop(*node_loop.loop),
        transactions(node_loop.environment, std::move(identity)),
        sessions(node_loop.environment, transactions, group, std::move(options)) {}

  SystemEventLoop& loop;
  DistributedTransactionService transactions;
  SessionServer sessions;
};

class CoordinatorRole final : public Role {
 public:
  CoordinatorRole(NodeId node_id, uint16_t loop_count, const Path& log_directory)
      : node_id_(node_id),
        audit_log_(log_directory, node_id.GetName()),
        session_group_(loop_count) {}

  Status Open(const SharedConfig& config, const std::vector<std::unique_ptr<NodeLoop>>& loops) {
    cluster::ReserveDescriptorTable();
    RETURN_IF_ERROR(ApplyConfig(*config.Get()));
    const uint64_t process_incarnation = GenerateSecureInteger();
    // Sharing makes a loop wait for another one's turn, which pays only if the manager is the
    // bound.
    const auto shared_deltas = loops.size() > 1 && config.GetTopology()->HasManyCoordinatorHosts()
                                   ? std::make_shared<coordinator::SharedDeltas>()
                                   : nullptr;
    for (const auto& node_loop : loops) {
      ASSIGN_OR_RETURN(SessionServerOptions options, BuildSessionOptions(config, *node_loop->loop));
      options.get_login_policy = [this] {
        const std::lock_guard lock(mutex_);
        return login_policy_;
      };
      options.loop_index = loops_.size();
      options.audit_log = &audit_log_;
      options.max_session_count = ChooseMaxSessionCount(
          *config.Get(), loops.size(), SessionServerOptions::kMaxExcessConnectionCount);
      const ProcessIdentity identity{options.loop_index, process_incarnation, shared_deltas};
      loops_.push_back(std::make_unique<CoordinatorLoop>(*node_loop, identity, session_group_,
                                                         std::move(options)));
    }
    if (!config.Get()->archive_location.empty()) {
      ASSIGN_OR_RETURN(object_store_, CreateObjectStore(*config.Get()));
      follower_.emplace(loops.front()->environment, loops_.front()->transactions, *object_store_);
    }
    const Address address =
        config.Get()->GetListenAddress(node_id_, config.Get()->nodes.at(node_id_).sql_port);
    ASSIGN_OR_RETURN(listener_, loops_.front()->loop.Listen(address, [this](AcceptedSocket socket) {
      AssignConnection(std::move(socket));
    }));
    return {};
  }

  cluster::NodeStatus GetStatus() const override {
    const DistributedTransactionService& transactions = loops_.front()->transactions;
    return {.state = cluster::NodeState::kUp,
            .is_ready = transactions.IsManagerReachable() && !transactions.ShouldDivertClients(),
            .reaches_all_groups = transactions.IsReady()};
  }

  std::vector<std::string_view> GetMetricSubsystems() const override {
    return {"coordinator", "standby"};
  }

  Status ApplyConfig(const cluster::Config& config) override {
    ASSIGN_OR_RETURN(LoginPolicy policy, LoadLoginPolicy(config, node_id_));
    ASSIGN_OR_RETURN(const AuditLog::EventMask events,
                     AuditLog::ParseEvents(config.audit_events.empty() ? kDefaultAuditEvents
                                                                       : config.audit_events));
    audit_log_.SetEvents(events);
    const std::lock_guard lock(mutex_);
    login_policy_ = std::make_shared<const LoginPolicy>(std::move(policy));
    return {};
  }

  void Drain(Function<void()> done) override {
    // The listener stays open for cancel requests. Logins get 57P03.
    on_drained_ = std::move(done);
    for (const auto& target : loops_) {
      target->loop.Post([this, &target = *target] {
        target.sessions.Drain([this, &target] { ReportDrainedLoop(target.loop); });
      });
    }
  }

 private:
  void AssignConnection(AcceptedSocket socket) {
    CoordinatorLoop& target = *loops_[accepted_count_++ % loops_.size()];
    target.loop.Post([&target, socket = std::move(socket)]() mutable {
      target.sessions.AddConnection(target.loop.Adopt(std::move(socket)));
    });
  }

  void ReportDrainedLoop(EventLoop& drained_loop) {
    // In a later turn, when the loop has sent the aborts and decisions of its last sessions.
    drained_loop.Post([this] {
      loops_.front()->loop.Post([this] {
        if (++drained_loop_count_ < loops_.size()) return;
        listener_.reset();
        on_drained_();
      });
    });
  }

  const NodeId node_id_;
  std::mutex mutex_;  // Guards login_policy_.
  std::shared_ptr<const LoginPolicy> login_policy_;
  AuditLog audit_log_;
  SessionServerGroup session_group_;
  std::vector<std::unique_ptr<CoordinatorLoop>> loops_;
  std::unique_ptr<archive::ObjectStore> object_store_;
  std::optional<standby::Follower> follower_;
  std::unique_ptr<Listener> listener_;
  size_t accepted_count_ = 0;
  size_t drained_loop_count_ = 0;
  Function<void()> on_drained_;
};

}  // namespace

Result<std::unique_ptr<Role>> OpenCoordinator(const SharedConfig& config,
                                              const std::vector<std::unique_ptr<NodeLoop>>& loops) {
  const Path log_directory = config.Get()->ResolvePath(config.Get()->log_directory);
  RETURN_IF_ERROR(cluster::CreatePrivateDirectories(log_directory));
  auto role = std::make_unique<CoordinatorRole>(loops.front()->environment.node_id, loops.size(),
                                                log_directory);
  RETURN_IF_ERROR(role->Open(config, loops));
  return role;
}

}  // namespace snapshard::cli
