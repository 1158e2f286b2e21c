#include "coordinator/session/state/lock_releases.h"

#include <chrono>

namespace snapshard {
namespace {

// It covers a failover of the manager or of a group.
constexpr std::chrono::seconds kLockReleaseTimeout{5};

}  // namespace

Task<Status> ConfirmLockReleases(SessionState& session, Status outcome) {
  if (!session.connection.IsOpen()) co_return Status();
  const auto wait_for_releases = [&] {
    return session.block.WaitForLockReleases(session.GetLockClientId(), kLockReleaseTimeout);
  };
  const TimePoint deadline = session.host.GetLoop().GetTime() + kLockReleaseTimeout;
  if (co_await wait_for_releases()) co_return Status();
  // Every group has answered, but a lost link may not have delivered a rollback to a savepoint.
  if (session.host.GetLoop().GetTime() < deadline) {
    Status status = session.block.AbortIfStateIsLost();
    if (!status.IsOk() && co_await wait_for_releases())
      co_return outcome.IsOk() ? status : Status();
  }
  Error error = MakeError(sql_state::kAdminShutdown,
                          "terminating connection because the manager or a data group has not "
                          "confirmed the release of its locks");
  if (!outcome.IsOk()) error.detail = "The statement has failed with " + outcome.ToString();
  session.Terminate(error);
  co_return error;
}

}  // namespace snapshard
