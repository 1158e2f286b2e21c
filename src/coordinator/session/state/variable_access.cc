#include "coordinator/session/state/variable_access.h"

#include <algorithm>

#include "coordinator/session/state/latest_privileges.h"
#include "sql/functions/missing_names.h"
#include "sql/parser/parser.h"
#include "txn/standby_marker.h"

namespace snapshard {
namespace {

constexpr std::string_view kIsolationName = "transaction_isolation";
constexpr std::string_view kReadOnlyName = "transaction_read_only";
constexpr std::string_view kDeferrableName = "transaction_deferrable";

bool IsTransactionMode(std::string_view name) {
  return name == kIsolationName || name == kReadOnlyName || name == kDeferrableName;
}

// Release 0.5.0 accepted any value of a name with a dot, and ignored it.
bool IsIgnoredLegacyValue(std::string_view name, std::string_view text) {
  return name.find('.') != std::string_view::npos && FindVariableDefinition(name) != nullptr &&
         !VariableValues().SetText(name, text).IsOk();
}

bool IsOnStandby(const SessionState& session) {
  const auto& catalog = session.host.GetTransactionService().GetCachedCatalog();
  return catalog != nullptr && IsStandby(*catalog);
}

sql::AccessContext MakeAccessContext(SessionState& session, std::string_view role) {
  return {.role = std::string(role), .is_administrator = role == session.GetAdministratorName()};
}

Status AuthorizeSetRole(SessionState& session, const sql::Catalog& catalog, std::string_view role) {
  if (role == "none") return {};
  if (role != session.GetAdministratorName() && catalog.FindRole(role) == nullptr) {
    RETURN_IF_ERROR(sql::CheckNotPredefinedRole(role));
    return MakeError(sql_state::kInvalidParameterValue, R"(role "{}" does not exist)", role);
  }
  if (sql::HasRole(catalog, MakeAccessContext(session, session.identity.user), role)) return {};
  return MakeError(sql_state::kInsufficientPrivilege, R"(permission denied to set role "{}")",
                   role);
}

Status CheckPrivilegedChange(SessionState& session, const sql::Catalog& catalog,
                             std::string_view name, std::string_view text) {
  if (name == "role") return AuthorizeSetRole(session, catalog, text);
  if (name == "session_authorization") {
    if (text == session.identity.user) return {};
    return Error{.code = sql_state::kFeatureNotSupported,
                 .message = "SET SESSION AUTHORIZATION to another role is not supported",
                 .hint = "Use SET ROLE."};
  }
  if (sql::IsSuperuser(catalog, session.GetAccessContext())) return {};
  return MakeError(sql_state::kInsufficientPrivilege, R"(permission denied to set parameter "{}")",
                   name);
}

// The change can outlast the transaction, so the latest catalog must permit it too.
Task<Status> AuthorizeChange(SessionState& session, std::string_view name, std::string_view text) {
  if (session.block.NeedsSnapshot()) CO_RETURN_IF_ERROR(co_await session.block.TakeSnapshot());
  CO_RETURN_IF_ERROR(CheckPrivilegedChange(session, session.GetCatalog(), name, text));
  CO_ASSIGN_OR_RETURN(const LatestPrivileges latest, co_await LoadLatestPrivileges(session));
  co_return CheckPrivilegedChange(session, *latest.catalog, name, text);
}

}  // namespace

Result<std::string_view> GetVariable(const SessionState& session, std::string_view name) {
  const std::string lower_case_name = ToLowerCase(name);
  const TransactionBlock::Modes& modes = session.block.GetModes();
  if (lower_case_name == kIsolationName) return GetIsolationLevelName(modes.isolation_level);
  if (lower_case_name == kReadOnlyName)
    return modes.is_read_only || IsOnStandby(session) ? "on" : "off";
  if (lower_case_name == kDeferrableName) return modes.is_deferrable ? "on" : "off";
  if (lower_case_name == kStandbyVariableName) return IsOnStandby(session) ? "on" : "off";
  return session.variables.GetText(name);
}

std::vector<std::pair<std::string_view, std::string_view>> ListVariables(
    const SessionState& session) {
  std::vector<std::pair<std::string_view, std::string_view>> variables;
  const auto add = [&](std::string_view name) {
    variables.emplace_back(name, *GetVariable(session, name));
  };
  for (const VariableDefinition& definition : GetVariableDefinitions()) add(definition.name);
  add(kIsolationName);
  add(kReadOnlyName);
  add(kDeferrableName);
  std::ranges::sort(variables, {},
                    [](const auto& variable) { return ToLowerCase(variable.first); });
  return variables;
}

void ReportVariableChanges(SessionState& session, std::string& output) {
  session.variables.ReportChanges(output, IsOnStandby(session));
}

bool IsPrivilegedChange(std::string_view name, std::string_view text) {
  const std::string lower_case_name = ToLowerCase(name);
  if (lower_case_name == sql::kReplicationRoleName && text == "origin") return false;
  return lower_case_name == "role" || lower_case_name == "session_authorization" ||
         sql::IsSuperuserSetting(lower_case_name);
}

Task<Status> SetVariable(SessionState& session, std::string_view name,
                         std::optional<std::string_view> text, bool is_local) {
  const std::string lower_case_name = ToLowerCase(name);
  if (text && !session.GetAccessContext().is_strict && IsIgnoredLegacyValue(name, *text))
    co_return Status();
  if (IsTransactionMode(lower_case_name)) {
    const std::string value(text.value_or(*GetVariable(session, "default_" + lower_case_name)));
    if (lower_case_name == kIsolationName) {
      co_return session.block.SetModes({.isolation_level = ToLowerCase(value)});
    }
    CO_ASSIGN_OR_RETURN(const bool is_on, ParseBooleanOption(name, value));
    if (lower_case_name == kDeferrableName)
      co_return session.block.SetModes({.is_deferrable = is_on});
    co_return session.block.SetModes({.is_read_only = is_on});
  }
  if (session.definer_role != nullptr &&
      (lower_case_name == "role" || lower_case_name == "session_authorization")) {
    co_return MakeError(sql_state::kInsufficientPrivilege,
                        R"(cannot set parameter "{}" within security-definer function)", name);
  }
  if (text && IsPrivilegedChange(name, *text)) {
    CO_RETURN_IF_ERROR(co_await AuthorizeChange(session, lower_case_name, *text));
  }
  if (lower_case_name == "session_authorization") {
    co_return session.variables.Set("role", std::nullopt, is_local);
  }
  std::optional<bool> is_superuser;
  if (lower_case_name == "role" && text && *text != "none") {
    if (const auto* role = session.GetCatalog().FindRole(*text)) session.roles.RecordSetRole(*role);
    is_superuser = sql::IsSuperuser(session.GetCatalog(), MakeAccessContext(session, *text));
  }
  co_return session.variables.Set(name, text, is_local, is_superuser);
}

Status CheckStoredSetting(const sql::ast::SetVariable& change, bool is_strict) {
  if (change.kind != sql::ast::SetVariable::Kind::kSet) return {};
  const std::string name = ToLowerCase(change.name);
  if (name == kDeferrableName && !is_strict) return {};
  if (name == "role" || name == "session_authorization" || IsTransactionMode(name))
    return MakeError(sql_state::kFeatureNotSupported, R"(storing parameter "{}" is not supported)",
                     name);
  ASSIGN_OR_RETURN(const std::string text, sql::JoinVariableItems(name, change.values));
  if (!is_strict && IsIgnoredLegacyValue(name, text)) return {};
  return VariableValues(*VariableValues::GetDefaults()).SetText(name, text);
}

}  // namespace snapshard
