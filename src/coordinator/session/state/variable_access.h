#pragma once

// SET, SHOW and their function forms: the session's variables together with the transaction's
// modes, and the privilege checks.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

// The view is valid until the next change.
Result<std::string_view> GetVariable(const SessionState& session, std::string_view name);
// Returns the names and values of the built-in variables, in order of name.
std::vector<std::pair<std::string_view, std::string_view>> ListVariables(
    const SessionState& session);

// Writes a ParameterStatus for each reported variable that has changed since the last call.
void ReportVariableChanges(SessionState& session, std::string& output);

// Whether SetVariable() checks privileges for it. Such a variable cannot be set at start-up.
bool IsPrivilegedChange(std::string_view name, std::string_view text);
// std::nullopt as `text` restores the initial value.
Task<Status> SetVariable(SessionState& session, std::string_view name,
                         std::optional<std::string_view> text, bool is_local);
// Checks the parameter and the value of ALTER ROLE or ALTER DATABASE.
Status CheckStoredSetting(const sql::ast::SetVariable& change, bool is_strict);

}  // namespace snapshard
