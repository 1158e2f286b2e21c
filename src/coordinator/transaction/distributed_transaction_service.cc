#include "coordinator/transaction/distributed_transaction_service.h"

#include <algorithm>

#include "common/cluster_version.h"
#include "coordinator/transaction/control_call.h"

namespace snapshard {

DistributedTransactionService::DistributedTransactionService(
    NodeEnvironment& environment, ProcessIdentity identity,
    const coordinator::SendWindowOptions& window_options)
    : environment_(environment),
      window_options_(window_options),
      snapshots_(environment.group_count),
      locks_(environment.loop, *this,
             [this](auto operation) { proxy_.SendLockOperation(std::move(operation)); }),
      proxy_(environment,
             {environment.node_id.index, identity.loop_index, identity.process_incarnation},
             snapshots_, *this, std::move(identity.shared_deltas)),
      cluster_{environment.loop, proxy_,     locks_,           snapshots_,
               groups_,          predictor_, probe_forwarders_} {
  HandleLayout();
}

void DistributedTransactionService::AddGroupClients(size_t group_count) {
  const auto handle_probe = [this](const data_protocol::Probe& probe) {
    const auto forwarder = probe_forwarders_.find(probe.target_age);
    if (forwarder != probe_forwarders_.end())
      forwarder->second->ForwardProbe(probe, cluster_.loop.GetTime());
  };
  for (size_t group = groups_.size(); group < group_count; ++group) {
    groups_.push_back(std::make_unique<coordinator::GroupClient>(
        environment_, group, proxy_.GetHistoryTransition(), window_options_, handle_probe));
  }
}

void DistributedTransactionService::HandleLayout() {
  const GroupId active_count = snapshots_.GetLayout().GetActiveGroupCount();
  AddGroupClients(active_count);
  for (size_t group = 0; group < groups_.size(); ++group)
    groups_[group]->SetActive(group < active_count);
  ResumeBegins();
}

void DistributedTransactionService::PauseBegins(Duration timeout) {
  are_begins_paused_ = true;
  pause_timer_->Start(timeout);
}

void DistributedTransactionService::ResumeBegins() {
  are_begins_paused_ = false;
  begins_resumed_.NotifyAll();
}

bool DistributedTransactionService::IsReady() const {
  return IsManagerReachable() && std::ranges::all_of(groups_, [](const auto& group) {
           return group->IsOpen() || !group->IsActive();
         });
}

Task<Result<std::unique_ptr<Transaction>>> DistributedTransactionService::Begin() {
  if (are_begins_paused_) co_await begins_resumed_.Wait();
  CO_ASSIGN_OR_RETURN(coordinator::TransactionStart start, co_await proxy_.Begin());
  co_return std::make_unique<coordinator::DistributedTransaction>(cluster_, std::move(start));
}

std::unique_ptr<Transaction> DistributedTransactionService::BeginProvisionally() {
  if (are_begins_paused_) return nullptr;
  std::optional<coordinator::TransactionStart> start = proxy_.BeginProvisionally();
  if (!start) return nullptr;
  return std::make_unique<coordinator::DistributedTransaction>(cluster_, *std::move(start));
}

Task<Result<std::unique_ptr<Transaction>>> DistributedTransactionService::BeginClientRetry(
    ConflictHistory history) {
  if (are_begins_paused_) co_await begins_resumed_.Wait();
  auto transaction = std::make_unique<coordinator::DistributedTransaction>(cluster_, history);
  CO_RETURN_IF_ERROR(co_await transaction->BeginClientRetry(history.lock_timeout));
  co_return std::move(transaction);
}

std::unique_ptr<Transaction> DistributedTransactionService::BeginClientRetryProvisionally(
    const ConflictHistory& history) {
  // An earlier primary does not say whether it has reserved the row.
  if (are_begins_paused_ || GetActiveClusterVersion() < 6 || history.rows.size() != 1 ||
      history.rows[0].group >= GetCachedGroupCount())
    return nullptr;
  std::optional<coordinator::TransactionStart> start = proxy_.BeginProvisionally();
  if (!start) return nullptr;
  auto transaction = std::make_unique<coordinator::DistributedTransaction>(cluster_, history);
  transaction->BeginClientRetryProvisionally(*std::move(start));
  return transaction;
}

Task<Result<TransactionOutcome>> DistributedTransactionService::GetOutcome(
    TransactionId transaction_id) {
  return proxy_.GetOutcome(transaction_id);
}

Task<Result<uint64_t>> DistributedTransactionService::AdvanceCounter(ObjectId counter_id,
                                                                     uint64_t amount) {
  return proxy_.AdvanceCounter(counter_id, amount);
}

Task<Result<SequencePosition>> DistributedTransactionService::UpdateSequence(
    SequenceOperation operation) {
  return proxy_.UpdateSequence(operation);
}

template <typename Reply, typename Message>
Task<Result<Reply>> DistributedTransactionService::CallPrimary(GroupId group, Message message) {
  coordinator::GroupClient& client = *groups_.at(group);
  if (!client.IsOpen()) {
    co_return MakeError(sql_state::kCannotConnectNow, "group {} has no reachable primary", group);
  }
  coordinator::WaitContext context(cluster_.loop);
  coordinator::ControlCall call(client, message, context);
  CO_RETURN_IF_ERROR(co_await call.Wait());
  co_return Decode<Reply>(call.GetResultBytes());
}

Task<Result<GroupActivity>> DistributedTransactionService::GetGroupActivity(GroupId group) {
  return CallPrimary<GroupActivity>(group, data_protocol::GetActivity());
}

Task<Result<uint64_t>> DistributedTransactionService::EstimateRowCount(GroupId group,
                                                                       StorageId storage_id) {
  return CallPrimary<uint64_t>(group, data_protocol::EstimateRowCount{.storage_id = storage_id});
}

Task<Result<std::string>> DistributedTransactionService::SendGroupCommand(GroupId group,
                                                                          GroupCommand command) {
  return CallPrimary<std::string>(group, data_protocol::RunCommand{.command = command});
}

void DistributedTransactionService::HandleRoute(const session_protocol::Route& route) {
  AddGroupClients(route.group + 1);
  groups_.at(route.group)->SetRoute(route);
}

std::vector<session_protocol::Route> DistributedTransactionService::ListUnreachableRoutes() const {
  std::vector<session_protocol::Route> routes;
  for (const auto& group : groups_) {
    if (group->IsUnreachable()) routes.push_back(group->GetRoute());
  }
  return routes;
}

}  // namespace snapshard
