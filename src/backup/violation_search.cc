#include "backup/violation_search.h"

#include <absl/strings/escaping.h>

namespace snapshard::backup {
namespace {

// The server is silent until the query has read its tables.
constexpr Duration kTimeout = std::chrono::hours(24);
constexpr int kPartitionGrowthFactor = 4;
constexpr int kMaxPartitionCount = 1024;

Result<std::string> SearchPartitions(Client& client, int partition_count) {
  for (int index = 0; index < partition_count; ++index) {
    ASSIGN_OR_RETURN(
        const auto rows,
        client.ReadRows(fmt::format("EXECUTE violation_query ({}, {})", partition_count, index),
                        2));
    if (rows.empty()) return MakeError(sql_state::kProtocolViolation, "the query returned no row");
    if (rows[0][0] != "0")
      return fmt::format("key ({}) violates it", absl::Utf8SafeCHexEscape(rows[0][1]));
  }
  return std::string();
}

bool IsResourceError(const Status& status) {
  return status.HasCode(sql_state::kDiskFull) || status.HasCode(sql_state::kOutOfMemory) ||
         status.HasCode(sql_state::kConfigurationLimitExceeded);
}

// More partitions need less memory and smaller temporary files, but each one scans the tables.
Result<std::string> SearchWithinLimits(Client& client, const std::string& query) {
  const Status status =
      client.Query("PREPARE violation_query (bigint, bigint) AS " + query).GetStatus();
  // No query can contain an index expression that is itself at the limit on nesting.
  if (status.HasCode(sql_state::kStatementTooComplex)) return std::string();
  RETURN_IF_ERROR(status);
  for (int partition_count = 1;; partition_count *= kPartitionGrowthFactor) {
    Result<std::string> violation = SearchPartitions(client, partition_count);
    if (!IsResourceError(violation.GetStatus()) || partition_count == kMaxPartitionCount)
      return violation;
    RETURN_IF_ERROR(client.Query("ROLLBACK TO violation_search").GetStatus());
  }
}

}  // namespace

Result<std::string> FindViolation(Client& client, const std::string& query) {
  client.SetTimeout(kTimeout);
  RETURN_IF_ERROR(client.Query("DEALLOCATE ALL; SAVEPOINT violation_search").GetStatus());
  Result<std::string> violation = SearchWithinLimits(client, query);
  RETURN_IF_ERROR(
      client.Query("ROLLBACK TO violation_search; RELEASE violation_search").GetStatus());
  return violation;
}

}  // namespace snapshard::backup
