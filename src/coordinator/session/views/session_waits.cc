#include "coordinator/session/views/session_waits.h"

#include <algorithm>

#include "coordinator/session/views/statement_views.h"
#include "runtime/concurrent_tasks.h"

namespace snapshard {
namespace {

using Waits = std::map<int32_t, SessionWait>;

// An operator reads pg_stat_activity during an outage too.
constexpr std::chrono::seconds kGroupTimeout{1};
// A routine can poll within one statement.
constexpr int64_t kMaxCacheAgeUs = 100'000;

void AddGlobalLockWaits(std::span<const SessionActivity> activities, Waits& waits) {
  std::map<GlobalLockKey, std::vector<std::pair<int32_t, GlobalLockDescription>>> requests;
  for (const SessionActivity& activity : activities) {
    for (const GlobalLockDescription& lock : activity.locks)
      requests[lock.key].emplace_back(activity.process_id, lock);
  }
  for (const auto& [key, key_requests] : requests) {
    for (const auto& [process_id, lock] : key_requests) {
      if (lock.is_granted) continue;
      std::set<int32_t> holder_ids;
      std::set<int32_t> waiter_ids;
      for (const auto& [other_id, other] : key_requests) {
        if (other_id != process_id && AreModesConflicting(lock.mode, other.mode))
          (other.is_granted ? holder_ids : waiter_ids).insert(other_id);
      }
      SessionWait& wait = waits[process_id];
      wait.event = key.kind == GlobalLockKey::Kind::kTable ? "relation" : "advisory";
      // Without a holder, it is queued behind another request.
      wait.blocker_process_ids.merge(holder_ids.empty() ? waiter_ids : holder_ids);
    }
  }
}

Task<Status> AddGroupWaits(TransactionService& service, GroupId group,
                           std::vector<GroupActivity::LockWait>& row_waits) {
  const Result<GroupActivity> activity = co_await service.GetGroupActivity(group);
  if (activity.IsOk()) std::ranges::copy(activity->lock_waits, std::back_inserter(row_waits));
  co_return Status();
}

Task<Status> AddRowWaits(SessionHost& host, std::span<const SessionActivity> activities,
                         Waits& waits) {
  TransactionService& service = host.GetTransactionService();
  std::vector<GroupActivity::LockWait> row_waits;
  Interrupter interrupter(host.GetLoop());
  const auto timer = host.GetLoop().CreateTimer([&] {
    interrupter.Interrupt(MakeError(sql_state::kQueryCanceled, "a group has not answered"));
  });
  timer->Start(kGroupTimeout);
  const auto add_group = [&](size_t group) { return AddGroupWaits(service, group, row_waits); };
  std::ignore = co_await interrupter.RunInterruptibly(
      RunConcurrently(host.GetLoop(), service.GetCachedGroupCount(), add_group));
  std::map<TransactionId, int32_t> process_ids;
  for (const SessionActivity& activity : activities) {
    for (const auto& id : {activity.transaction_id, activity.first_attempt_id}) {
      if (id) process_ids[*id] = activity.process_id;
    }
  }
  for (const GroupActivity::LockWait& row_wait : row_waits) {
    const auto waiter = process_ids.find(row_wait.waiter_id);
    if (waiter == process_ids.end()) continue;
    SessionWait& wait = waits[waiter->second];
    wait.event = "transactionid";
    if (const auto holder = process_ids.find(row_wait.holder_id); holder != process_ids.end())
      wait.blocker_process_ids.insert(holder->second);
  }
  co_return Status();
}

}  // namespace

Task<Result<Waits>> CollectWaits(SessionState& session,
                                 std::span<const SessionActivity> activities) {
  Waits waits;
  AddGlobalLockWaits(activities, waits);
  const auto may_wait_for_row = [&](const SessionActivity& activity) {
    return activity.process_id != session.identity.process_id && activity.transaction_id &&
           !activity.state.starts_with("idle");
  };
  if (std::ranges::any_of(activities, may_wait_for_row))
    CO_RETURN_IF_ERROR(co_await session.interrupter.RunInterruptibly(
        AddRowWaits(session.host, activities, waits)));
  co_return waits;
}

Task<Result<sql::Value>> ListBlockingProcesses(const sql::FunctionCall& call) {
  auto& session = call.GetHost<SessionState>();
  // A query usually calls it for each row of pg_stat_activity.
  auto& [timestamp, blockers] = session.blocker_cache;
  const int64_t start_timestamp = session.host.GetTimestamp();
  if (timestamp <
      std::max(session.GetSettings().statement_timestamp, start_timestamp - kMaxCacheAgeUs)) {
    CO_ASSIGN_OR_RETURN(const SessionReply reply,
                        co_await QueryAllCoordinators(session, SessionRequest::Kind::kList,
                                                      "its sessions are missing"));
    CO_ASSIGN_OR_RETURN(const Waits waits, co_await CollectWaits(session, reply.sessions));
    blockers.clear();
    for (const auto& [process_id, wait] : waits) blockers[process_id] = wait.blocker_process_ids;
    timestamp = session.host.GetTimestamp();
  }
  std::vector<sql::Value> process_ids;
  if (const auto entry = blockers.find(static_cast<int32_t>(call[0].AsInteger()));
      entry != blockers.end()) {
    for (const int32_t process_id : entry->second)
      process_ids.push_back(sql::Value::FromInteger(process_id));
  }
  co_return sql::Value::FromArray(std::move(process_ids));
}

}  // namespace snapshard
