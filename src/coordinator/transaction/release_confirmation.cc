#include "coordinator/transaction/release_confirmation.h"

#include <algorithm>

namespace snapshard::coordinator {

ReleaseConfirmation::ReleaseConfirmation(const ClusterAccess& cluster,
                                         const std::map<GroupId, TransactionId>& aborted_ids)
    : loop_(cluster.loop) {
  for (const auto& [group, aborted_id] : aborted_ids)
    calls_.emplace_back(*cluster.groups.at(group), aborted_id, progress_);
}

Task<> ReleaseConfirmation::WaitForGroups(std::chrono::milliseconds timeout) {
  const Duration remaining_time = std::min<Duration>(timeout, deadline_ - loop_.GetTime());
  if (remaining_time <= Duration::zero()) co_return;
  bool is_timed_out = false;
  const auto timer = loop_.CreateTimer([&] {
    is_timed_out = true;
    progress_.NotifyAll();
  });
  timer->Start(remaining_time);
  while (!is_timed_out && !std::ranges::all_of(calls_, &Call::IsDone)) co_await progress_.Wait();
}

void ReleaseConfirmation::Call::SendRequest() {
  GetClient().Send(data_protocol::ConfirmRelease{GetRequestId(), aborted_id_});
}

// The locks of a prepared or provisional transaction outlive its link.
void ReleaseConfirmation::Call::HandleFailure(const Status& status) {
  if (status.HasCode(sql_state::kSerializationFailure)) return Start();
  MarkDone();
}

void ReleaseConfirmation::Call::MarkDone() {
  Finish();
  is_done_ = true;
  progress_.NotifyAll();
}

}  // namespace snapshard::coordinator
