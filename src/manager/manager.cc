#include "manager/manager.h"

namespace snapshard {
namespace {

constexpr size_t kMaxSaveBacklogSize = size_t{32} << 20;

}  // namespace

Result<std::unique_ptr<Manager>> Manager::Open(NodeEnvironment& environment,
                                               const ReplicationOptions& options,
                                               KeyValueStoreFactory& open_store,
                                               uint64_t retained_outcome_count) {
  ASSIGN_OR_RETURN(auto store, manager::ManagerStore::Open(environment, open_store));
  std::unique_ptr<Manager> node(new Manager(environment, std::move(store), retained_outcome_count));
  ASSIGN_OR_RETURN(node->log_, ReplicatedLog::Open(environment, options, *node));
  for (const Service service :
       {Service::kManagerSession, Service::kManagerGroup, Service::kChangeLog}) {
    environment.network.Listen(service, [manager = node.get(), service](auto link) {
      manager->AcceptLink(service, std::move(link));
    });
  }
  environment.network.Listen(Service::kManagerWitness,
                             [&witness = node->witness_.emplace(*node->log_)](auto link) {
                               witness.AcceptLink(std::move(link));
                             });
  node->tick_timer_->Start(manager::kTickInterval);
  return node;
}

Manager::Manager(NodeEnvironment& environment, std::unique_ptr<manager::ManagerStore> store,
                 uint64_t retained_outcome_count)
    : environment_(environment),
      retained_outcome_count_(retained_outcome_count),
      store_(std::move(store)),
      redirect_reporter_(environment.network, environment.node_id.index,
                         [this](uint16_t standby_index, std::span<const NodeId> nodes) {
                           if (primary_ != nullptr)
                             primary_->RecordRedirectedNodes(standby_index, nodes);
                         }),
      tick_timer_(environment.loop.CreateTimer([this] { Tick(); })) {}

void Manager::AcceptLink(Service service, std::unique_ptr<Link> link) {
  if (service == Service::kManagerSession && link->GetPeer().role == NodeRole::kManager)
    return redirect_reporter_.AcceptLink(std::move(link));
  if (primary_ != nullptr) return primary_->AcceptLink(service, std::move(link));
  redirect_reporter_.RecordRedirect(link->GetPeer());
}

Result<ResizeStatus> Manager::HandleResizeRequest(const ResizeRequest& request) {
  if (primary_ != nullptr) return primary_->HandleResizeRequest(request);
  return MakeError(sql_state::kCannotConnectNow, "{} is not the primary",
                   environment_.node_id.GetName());
}

void Manager::Tick() {
  tick_timer_->Start(manager::kTickInterval);
  metrics_.Update(GetState(), environment_.loop.GetTime());
  if (primary_ != nullptr && HasSaveBacklog()) log_->TransferPrimary(std::nullopt);
  if (primary_ != nullptr) primary_->Tick();
  redirect_reporter_.Tick(log_->GetPrimaryIndex());
}

bool Manager::HasSaveBacklog() const {
  return save_backlog_size_ > kMaxSaveBacklogSize && IsStalled();
}

// An elected member must report its flush to be promoted, and only then hands over.
bool Manager::IsBacklogged() const {
  return HasSaveBacklog() && log_->GetPrimaryIndex() != environment_.node_id.index;
}

void Manager::Apply(LogIndex index, std::string_view payload) {
  save_backlog_size_ = store_->IsSaving() ? save_backlog_size_ + payload.size() : 0;
  auto commands = primary_ != nullptr ? primary_->TakeProposedCommands(index) : std::nullopt;
  if (!commands) commands = manager::DecodeStep(payload);
  const auto opened_session_ids = store_->ApplyStep(index, *commands);
  if (const std::optional<NodeId> reporter = GetState().GetStateLossReporter()) {
    return environment_.stop_node(
        MakeError(sql_state::kDataCorrupted,
                  "the manager group has lost committed entries: {} has seen a later state; "
                  "restore the newest data directories, or a backup",
                  reporter->GetName()));
  }
  if (primary_ != nullptr) primary_->HandleStepApplied(index, opened_session_ids);
}

void Manager::HandlePromotion(Term /*term*/) {
  primary_ = std::make_unique<manager::ManagerPrimary>(
      environment_, *log_, *store_, retained_outcome_count_, logs_restore_bounds_);
}

void Manager::HandleDemotion() { primary_.reset(); }

void Manager::CreateCheckpoint(const Path& directory, Function<void(Result<LogIndex>)> done) {
  store_->CreateCheckpoint(directory, std::move(done));
}

void Manager::InstallCheckpoint(const Path& directory, Function<void(Status)> done) {
  store_->InstallCheckpoint(directory, std::move(done));
}

}  // namespace snapshard
