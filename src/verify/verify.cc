#include "verify/verify.h"

#include <absl/strings/escaping.h>

#include <thread>

#include "cluster/config_file.h"
#include "cluster/launcher.h"
#include "cluster/resizing.h"
#include "cluster/secrets.h"
#include "cluster/superuser_urls.h"
#include "pgclient/connector.h"
#include "runtime/concurrent_tasks.h"
#include "verify/table_verifier.h"

namespace snapshard::verify {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(10);
// The query of a foreign key returns nothing until it has read both tables.
constexpr Duration kQueryTimeout = std::chrono::hours(24);
constexpr Duration kResizePollInterval = std::chrono::milliseconds(500);

// A transaction that keeps the plan's snapshot retained.
struct Session {
  std::unique_ptr<pgclient::Connection> connection;
  sql::VerificationPlan plan;
  std::vector<std::string> other_database_names;
};

Task<Result<std::vector<std::string>>> ReadRow(pgclient::Connection& connection, std::string query,
                                               size_t column_count) {
  std::vector<std::string> values;
  const auto handle_row = [&](pgclient::Row row) {
    for (const auto& value : row) values.emplace_back(value.value_or(""));
  };
  CO_RETURN_IF_ERROR((co_await connection.Query(query, {.handle_row = handle_row})).GetStatus());
  if (values.size() == column_count) co_return values;
  co_return MakeError(sql_state::kProtocolViolation, "received {} values, expected {}: {}",
                      values.size(), column_count, query);
}

Task<Result<Session>> OpenSession(SystemEventLoop& loop, pgclient::ConnectionUrl url) {
  pgclient::Connector connector(loop, std::move(url));
  Session session;
  CO_ASSIGN_OR_RETURN(session.connection, co_await connector.Connect(kConnectTimeout));
  session.connection->SetTimeout(kConnectTimeout);
  CO_ASSIGN_OR_RETURN(
      const auto values,
      co_await ReadRow(
          *session.connection,
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET statement_timeout = 0; "
          "SET search_path = pg_catalog; "  // The database's owner can store another one.
          "SET idle_in_transaction_session_timeout = 0; SELECT snapshard_plan_verification()",
          1));
  const auto add_name = [&](pgclient::Row row) {
    for (const auto& name : row) session.other_database_names.emplace_back(name.value_or(""));
  };
  const Result<uint64_t> listing = co_await session.connection->Query(
      "SELECT datname FROM pg_database WHERE datname <> current_database() ORDER BY 1",
      {.handle_row = add_name});
  CO_RETURN_IF_ERROR(listing.GetStatus());
  session.connection->SetTimeout(kQueryTimeout);
  CO_ASSIGN_OR_RETURN(const sql::Value bytes, sql::ParseText(sql::TypeId::kBytea, values[0], {}));
  CO_ASSIGN_OR_RETURN(session.plan, Decode<sql::VerificationPlan>(bytes.AsString()));
  co_return session;
}

Result<Session> OpenSessionOnAnyCoordinator(SystemEventLoop& loop, const cluster::Config& config,
                                            const std::string& database_name, Duration timeout) {
  ASSIGN_OR_RETURN(const auto url_texts, BuildUrlsWithPassword(config));
  std::vector<pgclient::ConnectionUrl> urls;
  for (const std::string& text : url_texts) {
    ASSIGN_OR_RETURN(urls.emplace_back(), pgclient::ConnectionUrl::Parse(text));
    urls.back().database = database_name;
  }
  Result<Session> session = Session();
  RETURN_IF_ERROR(cluster::PollUntilOk(timeout, [&] {
    for (const pgclient::ConnectionUrl& url : urls) {
      session = RunUntilDone(loop, OpenSession(loop, url));
      if (session.IsOk() || session.GetStatus().HasCode(sql_state::kInvalidCatalogName))
        return Status();
    }
    return session.GetStatus();
  }));
  return session;
}

Task<Status> AddGroup(VerificationState& state, GroupId group) {
  if (const Status status = co_await state.scanner.FindPreparedIndex(group); !status.IsOk()) {
    co_return MakeError(sql_state::kCannotConnectNow, "group {} could not be checked: {}", group,
                        status.GetError().message);
  }
  for (const NodeId member : cluster::GetGroupMembers({NodeRole::kData, group}))
    state.members.insert(member);
  co_return Status();
}

// A report has `violation_text` between the number of violations and the example.
Task<Status> CheckConstraints(VerificationState& state, Session& session,
                              std::span<const sql::VerificationPlan::Constraint> constraints,
                              std::string_view violation_text) {
  for (const auto& [description, query] : constraints) {
    const auto values = co_await ReadRow(*session.connection, query, 2);
    if (!values.IsOk()) {
      state.ReportProblem(description + " could not be checked");
      co_return values.GetStatus();
    }
    if (values->front() == "0") continue;
    state.ReportProblem(fmt::format("{}: {} {} ({})", description, values->front(), violation_text,
                                    absl::Utf8SafeCHexEscape(values->back())));
  }
  co_return Status();
}

Task<Status> RunChecks(VerificationState& state, Session& session, GroupId group_count) {
  CO_RETURN_IF_ERROR(co_await RunConcurrently(state.loop, group_count, [&](size_t group) {
    return AddGroup(state, static_cast<GroupId>(group));
  }));
  for (const auto& table : session.plan.tables) {
    TableVerifier verifier(state, table);
    CO_RETURN_IF_ERROR(co_await verifier.RunChecks());
    for (const std::string& description : table.definition_defects)
      state.ReportProblem(description);
    CO_RETURN_IF_ERROR(
        co_await CheckConstraints(state, session, table.checks, "rows violate it\n  example: row"));
  }
  for (const std::string& description : session.plan.stale_indexes)
    state.ReportProblem(description + ": its rebuild after an upgrade has not finished");
  CO_RETURN_IF_ERROR(co_await CheckConstraints(state, session, session.plan.deferrable_keys,
                                               "keys are duplicated\n  example: key"));
  CO_RETURN_IF_ERROR(
      co_await CheckConstraints(state, session, session.plan.enum_columns,
                                "rows have a label that the enum lacks\n  example: value"));
  co_return co_await CheckConstraints(state, session, session.plan.foreign_keys,
                                      "rows reference no row\n  missing: key");
}

struct DatabaseResult {
  uint64_t problem_count = 0;
  std::vector<std::string> other_database_names;
};

struct SettledCluster {
  cluster::Config config;
  GroupId group_count = 0;  // Of the groups with buckets. `config` can list further ones.
};

// Reads the file of `initial_config` again, because a resize may have changed its groups.
Result<SettledCluster> ReadSettledCluster(const cluster::Config& initial_config, Duration timeout) {
  ASSIGN_OR_RETURN(const ResizeStatus status,
                   cluster::ResizeClient(initial_config, timeout).SendRequest({}));
  if (status.layout.resize) {
    return MakeError(sql_state::kObjectInUse,
                     "groups are being added or removed: repeat the command after the resize");
  }
  ASSIGN_OR_RETURN(cluster::Config config, cluster::LoadConfig(initial_config.file));
  const GroupId group_count = status.layout.map.group_count;
  if (group_count <= config.GetGroupCount()) return SettledCluster{std::move(config), group_count};
  return MakeError(sql_state::kObjectNotInPrerequisiteState,
                   "{} has {} groups, but {} have buckets: copy the current file to this host",
                   config.file.string(), config.GetGroupCount(), group_count);
}

Result<DatabaseResult> VerifyNewSnapshot(const cluster::Config& config, const std::string& name,
                                         Duration timeout) {
  ASSIGN_OR_RETURN(const std::string cluster_key, ReadClusterKey(config));
  const auto loop = SystemEventLoop::Create();
  ASSIGN_OR_RETURN(Session session, OpenSessionOnAnyCoordinator(*loop, config, name, timeout));
  ASSIGN_OR_RETURN(const SettledCluster settled, ReadSettledCluster(config, timeout));
  if (!session.other_database_names.empty())
    fmt::print("Database \"{}\":\n", absl::Utf8SafeCHexEscape(name));
  MemberScanner scanner(*loop, settled.config, cluster_key, session.plan.snapshot, timeout);
  VerificationState state{.loop = *loop, .scanner = scanner};
  RETURN_IF_ERROR(RunUntilDone(*loop, RunChecks(state, session, settled.group_count)));
  fmt::print(
      "Checked {} tables with {} rows and {} index entries on {} replicas, and {} foreign keys\n",
      session.plan.tables.size(), state.row_count, state.entry_count, state.members.size(),
      session.plan.foreign_keys.size());
  return DatabaseResult{state.problem_count, std::move(session.other_database_names)};
}

// Waits up to `timeout` for the end of a resize, and holds no snapshot between two attempts.
Result<DatabaseResult> VerifyDatabase(const cluster::Config& config, const std::string& name,
                                      Duration timeout) {
  Result<DatabaseResult> result = VerifyNewSnapshot(config, name, timeout);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (IsRefusedForResize(result.GetStatus()) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kResizePollInterval);
    result = VerifyNewSnapshot(config, name, timeout);
  }
  return result;
}

}  // namespace

Status VerifyCluster(const cluster::Config& config, Duration timeout) {
  ASSIGN_OR_RETURN(const DatabaseResult configured,
                   VerifyDatabase(config, config.database_name, timeout));
  uint64_t problem_count = configured.problem_count;
  for (const std::string& name : configured.other_database_names) {
    const Result<DatabaseResult> result = VerifyDatabase(config, name, timeout);
    if (result.GetStatus().HasCode(sql_state::kInvalidCatalogName)) {
      fmt::print("Database \"{}\" was dropped before its check\n", absl::Utf8SafeCHexEscape(name));
      continue;
    }
    RETURN_IF_ERROR(result.GetStatus());
    problem_count += result->problem_count;
  }
  if (problem_count == 0) return {};
  return MakeError(sql_state::kDataCorrupted, "{} checks failed", problem_count);
}

}  // namespace snapshard::verify
