#include "backup/transaction_ids.h"

#include <re2/re2.h>

#include <thread>

namespace snapshard::backup {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr int kPollCountPerMessage = 100;

// The IDs that coordinators hold ahead of use are in flight too.
Status WaitForXmin(Client& client, const std::string& min_xmin) {
  const std::string sql =
      fmt::format("SELECT 1 WHERE pg_snapshot_xmin(pg_current_snapshot()) >= '{}'", min_xmin);
  for (int poll_count = 1;; ++poll_count) {
    ASSIGN_OR_RETURN(const uint64_t row_count, client.Query(sql));
    if (row_count > 0) return {};
    if (poll_count % kPollCountPerMessage == 0) {
      fmt::print(stderr,
                 "restore: waiting for the end of earlier transactions; see snapshard_snapshots\n");
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

Status SkipSourceTransactionIds(Client& client, const std::string& snapshot) {
  uint64_t xmax = 0;
  if (!RE2::PartialMatch(snapshot, R"(^\d+:(\d+):)", &xmax)) {
    return MakeError(sql_state::kDataCorrupted, "the manifest has an invalid snapshot");
  }
  return RunWithRetries([&]() -> Status {
    ASSIGN_OR_RETURN(
        const auto rows,
        client.ReadRows(fmt::format("SELECT snapshard_skip_transaction_ids('{}')", xmax), 1));
    if (rows.empty()) return MakeError(sql_state::kProtocolViolation, "no IDs were skipped");
    return WaitForXmin(client, rows[0][0]);
  });
}

}  // namespace snapshard::backup
