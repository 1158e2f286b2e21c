#pragma once

// Lets a statement run SQL in transactions of its own, with its session's role and settings.

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>
#include <vector>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// Runs `body` in a one-shot transaction, and commits. It repeats `body` after a conflict, an outage
// or an unknown outcome, so `body` must detect its own earlier commit.
//
// Before and after the call, the session is in an implicit transaction without a snapshot, and
// cannot rewind its input.
Task<Status> RunNestedTransaction(SessionState& session, absl::FunctionRef<Task<Status>()> body);

// Fails with 42601 unless `text` is one statement.
Task<Result<std::shared_ptr<PreparedStatement>>> PrepareNestedStatement(
    SessionState& session, std::string_view text, std::vector<sql::Type> parameter_types);

// Runs the statement to its end, and returns the row count of its command tag. Appends its rows to
// `rows` unless that is null.
Task<Result<uint64_t>> RunNestedStatement(SessionState& session, std::string_view text,
                                          std::vector<sql::Type> parameter_types,
                                          sql::Row parameters,
                                          std::vector<sql::Row>* rows = nullptr);

// Appends the remaining rows of a started portal to `rows`.
Task<Status> ReadPortalRows(Portal& portal, std::vector<sql::Row>& rows);

}  // namespace snapshard
