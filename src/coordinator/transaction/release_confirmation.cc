#include "coordinator/transaction/release_confirmation.h"

#include <algorithm>

#include "coordinator/transaction/manager_proxy.h"

namespace snapshard::coordinator {

ReleaseConfirmation::ReleaseConfirmation(const ClusterAccess& cluster,
                                         const std::map<GroupId, TransactionId>& aborted_ids)
    : loop_(cluster.loop), proxy_(cluster.proxy) {
  for (const auto& [group, aborted_id] : aborted_ids)
    calls_.emplace_back(*cluster.groups.at(group), aborted_id, progress_);
}

Task<bool> ReleaseConfirmation::WaitForGroups(std::chrono::milliseconds timeout) {
  bool is_timed_out = false;
  const auto timer = loop_.CreateTimer([&] {
    is_timed_out = true;
    progress_.NotifyAll();
  });
  timer->Start(std::max<Duration>(timeout, Duration::zero()));
  while (!is_timed_out && !std::ranges::all_of(calls_, &Call::IsDone)) co_await progress_.Wait();
  // Only the group is unreachable then. If it still serves others, it has noticed the loss of the
  // link by now, and has learned the outcome from the manager.
  const bool ignores_closed_links = is_timed_out && proxy_.IsConnected();
  // A later wait must not judge these calls again, when their links may be open.
  calls_.remove_if([&](const Call& call) {
    return call.IsConfirmed() || (ignores_closed_links && !call.IsLinkOpen());
  });
  const bool is_confirmed = calls_.empty();
  co_return is_confirmed;
}

void ReleaseConfirmation::Call::SendRequest() {
  GetClient().Send(data_protocol::ConfirmRelease{GetRequestId(), aborted_id_});
}

// The locks of a prepared or provisional transaction outlive its link.
void ReleaseConfirmation::Call::HandleFailure(const Status& /*status*/) {
  has_lost_link_ = true;
  Start();
}

void ReleaseConfirmation::Call::MarkDone() {
  Finish();
  is_done_ = true;
  progress_.NotifyAll();
}

}  // namespace snapshard::coordinator
