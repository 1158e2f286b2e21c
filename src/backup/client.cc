#include "backup/client.h"

#include <chrono>
#include <optional>
#include <thread>

namespace snapshard::backup {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(30);
constexpr int kMaxAttemptCount = 10;
// During a long outage, 57P03 comes without a wait, so a count of attempts would not span it.
constexpr Duration kOutageTimeout = std::chrono::minutes(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);

bool IsUnavailable(const Error& error) {
  return error.code.GetText().starts_with("08") || error.code.GetText().starts_with("57P");
}

}  // namespace

Result<Client> Client::Connect(const pgclient::ConnectionUrl& url, Duration timeout,
                               pgclient::ClusterIdentity& identity) {
  Client client;
  client.url_ = url;
  pgclient::Connector connector(*client.loop_, url);
  ASSIGN_OR_RETURN(client.connection_,
                   RunUntilDone(*client.loop_, connector.Connect(kConnectTimeout)));
  RETURN_IF_ERROR(
      RunUntilDone(*client.loop_, identity.CheckConnection(*client.connection_, url.address)));
  client.connection_->SetTimeout(timeout);
  RETURN_IF_ERROR(
      client
          .Query("SET timezone = 'UTC'; SET statement_timeout = 0;"
                 "SET check_function_bodies = off; SET snapshard.legacy_letter_case = on;"
                 "SET lock_timeout = 0; SET idle_session_timeout = 0; SET IntervalStyle = postgres;"
                 "SET search_path = ''; SET DateStyle = 'ISO, MDY'; SET "
                 "default_transaction_read_only = off;"
                 "SET default_transaction_isolation = 'repeatable read';"
                 "SET idle_in_transaction_session_timeout = 0")
          .GetStatus());
  return client;
}

Result<Client> Client::ConnectToDatabase(const std::string& name, Duration timeout) const {
  pgclient::ConnectionUrl url = url_;
  url.database = name;
  pgclient::ClusterIdentity identity;
  return Connect(url, timeout, identity);
}

Result<std::vector<std::vector<std::string>>> Client::ListOtherDatabases() {
  return ReadRows("SELECT datname FROM pg_database WHERE datname <> current_database()", 1);
}

Result<uint64_t> Client::Query(std::string_view sql, pgclient::ResponseHandler handler) {
  return RunUntilDone(*loop_, connection_->Query(sql, std::move(handler)));
}

Result<std::vector<std::vector<std::string>>> Client::ReadRows(std::string_view sql,
                                                               size_t column_count) {
  std::vector<std::vector<std::string>> rows;
  const auto add_row = [&](pgclient::Row row) {
    rows.emplace_back();
    for (const auto& value : row) rows.back().emplace_back(value.value_or(""));
    rows.back().resize(column_count);
  };
  RETURN_IF_ERROR(Query(sql, {.handle_row = add_row}).GetStatus());
  return rows;
}

Result<std::vector<Client>> ConnectJobs(const Options& options, Duration timeout) {
  std::vector<Client> clients;
  std::vector<std::string> urls = options.urls;
  pgclient::ClusterIdentity identity;
  while (clients.size() < std::max(options.job_count, urls.size())) {
    const std::string url = urls[clients.size() % urls.size()];
    ASSIGN_OR_RETURN(auto parsed_url, pgclient::ConnectionUrl::Parse(url));
    parsed_url.database = options.database.value_or(parsed_url.database);
    Result<Client> client = Client::Connect(parsed_url, timeout, identity);
    if (client.IsOk()) {
      clients.push_back(*std::move(client));
      continue;
    }
    std::erase(urls, url);
    if (urls.empty() || !IsUnavailable(client.GetStatus().GetError())) return client.GetStatus();
    fmt::print(stderr, "skipping a coordinator: {}\n", client.GetStatus().GetError().message);
  }
  clients.resize(options.job_count);
  return clients;
}

Status AddContext(const Status& status, std::string_view context) {
  if (status.IsOk()) return {};
  Error error = status.GetError();
  error.message = fmt::format("{}: {}", context, error.message);
  return error;
}

Status RunWithRetries(const std::function<Status()>& run) {
  using Clock = std::chrono::steady_clock;
  std::optional<Clock::time_point> outage_start_time;
  for (int conflict_count = 0;;) {
    Status status = run();
    if (status.HasCode(sql_state::kCannotConnectNow)) {
      if (!outage_start_time) outage_start_time = Clock::now();
      if (Clock::now() - *outage_start_time >= kOutageTimeout) return status;
    } else {
      const bool is_retryable = status.HasCode(sql_state::kSerializationFailure) ||
                                status.HasCode(sql_state::kDeadlockDetected);
      if (!is_retryable || ++conflict_count == kMaxAttemptCount) return status;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace snapshard::backup
