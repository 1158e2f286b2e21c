#pragma once

// The steps of a statement, which the simple and the extended protocol share.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "coordinator/session/query/query_execution.h"

namespace snapshard {

// The content of CommandComplete.
struct Completion {
  std::string tag;
  std::optional<uint64_t> row_count;
  std::shared_ptr<ParsedStatement> statement;
  std::shared_ptr<sql::StatementMeter> early_meter;  // As in Portal.
};

// Returns null if the statement returns no rows.
std::shared_ptr<const ResultDescription> DescribeResult(const SessionState& session,
                                                        const PreparedStatement& prepared);

// Starts a query, or runs any other statement. Requires: !portal.is_started.
Task<Status> StartPortal(SessionState& session, Portal& portal, StatementPosition position);

// Sends up to `row_limit` rows of a started portal. Returns nullopt if it reaches the limit.
Task<Result<std::optional<Completion>>> RunPortal(SessionState& session, Portal& portal,
                                                  uint64_t row_limit);

}  // namespace snapshard
