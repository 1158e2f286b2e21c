#include "coordinator/session/state/lock_releases.h"

#include <chrono>

namespace snapshard {
namespace {

// It covers a failover of the manager or of a group.
constexpr std::chrono::seconds kLockReleaseTimeout{5};

}  // namespace

Task<Status> ConfirmLockReleases(SessionState& session, Status outcome) {
  if (!session.connection.IsOpen()) co_return Status();
  if (co_await session.block.WaitForLockReleases(session.GetLockClientId(), kLockReleaseTimeout))
    co_return Status();
  Error error = MakeError(sql_state::kAdminShutdown,
                          "terminating connection because the manager or a data group has not "
                          "confirmed the release of its locks");
  if (!outcome.IsOk()) error.detail = "The statement has failed with " + outcome.ToString();
  session.Terminate(error);
  co_return error;
}

}  // namespace snapshard
