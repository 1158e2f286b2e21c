#pragma once

// The run-time parameters of SET and SHOW. A parameter that could change a result accepts only the
// values that are implemented; any other gives 0A000.

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "pgwire/backend_messages.h"
#include "sql/catalog/access.h"
#include "sql/types/value_io.h"

namespace snapshard {

// The level that a client has requested. The first two behave alike.
enum class IsolationLevel : uint8_t {
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable
};

Result<IsolationLevel> ParseIsolationLevel(std::string_view text);
std::string_view GetIsolationLevelName(IsolationLevel level);
// Accepts PostgreSQL's spellings. `name` appears in the error.
Result<bool> ParseBooleanOption(std::string_view name, std::string_view text);
std::string ToLowerCase(std::string_view text);

// Its value is a state of the cluster, so VariableValues has only its default.
inline constexpr std::string_view kStandbyVariableName = "in_hot_standby";

// The values of all variables. Timeouts of 0 are disabled.
struct VariableValues {
  // Returns the defaults, which all sessions share until they set a variable.
  static const std::shared_ptr<const VariableValues>& GetDefaults();

  // Names are case-insensitive. Fails with 42704 for an unknown one.
  Result<std::string_view> GetText(std::string_view name) const;
  // Validates `text`, and stores its canonical form. A name with a dot defines a new variable.
  Status SetText(std::string_view name, std::string_view text);

  // By lower-case name; only those that were set.
  std::map<std::string, std::string, std::less<>> texts;
  sql::TimeZone time_zone;
  sql::IntervalStyle interval_style = sql::IntervalStyle::kPostgres;
  sql::DateOrder date_order = sql::DateOrder::kMonthFirst;
  std::vector<std::string> search_path;
  std::chrono::milliseconds statement_timeout{};
  std::chrono::milliseconds lock_timeout{};
  std::chrono::milliseconds idle_in_transaction_timeout{};
  std::chrono::milliseconds idle_session_timeout{};
  std::chrono::milliseconds wal_sender_timeout{};
  std::chrono::milliseconds slow_statement_duration{};  // Negative if disabled.
  size_t work_memory_bytes = 0;
  // The limits of a role, or 0. They also bound `statement_timeout` and `work_memory_bytes`.
  std::chrono::milliseconds max_statement_time{};
  int64_t max_query_memory_bytes = 0;
  uint32_t max_concurrent_transaction_count = 0;
  uint32_t min_parallel_row_count = 0;
  pgwire::Severity min_notice_severity = pgwire::Severity::kNotice;
  IsolationLevel default_isolation_level = IsolationLevel::kRepeatableRead;
  bool is_read_only_by_default = false;
  bool is_deferrable_by_default = false;
  bool checks_assertions = true;
  bool delegates_calls = true;
  sql::ExtraChecks extra_errors;
};

struct VariableDefinition {
  // Returns the canonical form of `text`, and updates the decoded members of `values`.
  using Parser = Result<std::string> (*)(const VariableDefinition& definition,
                                         std::string_view text, VariableValues& values);

  std::string_view name;
  std::string_view default_text;
  Parser parse = nullptr;    // Null if the variable cannot be set.
  bool is_reported = false;  // By ParameterStatus.
};

std::span<const VariableDefinition> GetVariableDefinitions();
const VariableDefinition* FindVariableDefinition(std::string_view name);

// The variables of one session. Changes are transactional.
class SessionVariables {
 public:
  struct State {
    std::shared_ptr<const VariableValues> current;
    std::shared_ptr<const VariableValues> after_commit;  // Without the SET LOCAL changes.
  };

  // `initial_values` are those that RESET restores.
  explicit SessionVariables(const std::shared_ptr<const VariableValues>& initial_values)
      : initial_(initial_values), committed_(initial_), state_{initial_, initial_} {}

  const VariableValues& GetValues() const { return *state_.current; }
  const VariableValues& GetCommittedValues() const { return *committed_; }
  const State& GetState() const { return state_; }
  void RestoreState(State state) { state_ = std::move(state); }

  // As GetValues().GetText(), but a custom variable that has ever been set stays defined.
  Result<std::string_view> GetText(std::string_view name) const;
  // std::nullopt as `text` restores the initial value. If `name` is "role", `is_superuser`
  // describes the new role, and std::nullopt the login role.
  Status Set(std::string_view name, std::optional<std::string_view> text, bool is_local,
             std::optional<bool> is_superuser = std::nullopt);
  // Keeps the role, as PostgreSQL does.
  void ResetAll();
  void EndTransaction(bool is_committed);

  // Writes a ParameterStatus for each reported variable that has changed since the last call.
  // `is_standby` is the value of kStandbyVariableName.
  void ReportChanges(std::string& output, bool is_standby);

 private:
  std::shared_ptr<const VariableValues> initial_;
  std::shared_ptr<const VariableValues> committed_;
  std::shared_ptr<const VariableValues> reported_;
  std::optional<bool> reported_is_standby_;
  State state_;
  std::set<std::string> custom_names_;  // In lower case.
};

}  // namespace snapshard
