#include "bench/loader.h"

#include <unistd.h>

#include <algorithm>

#include "bench/coroutines.h"
#include "bench/server_list.h"

namespace snapshard::bench {
namespace {

constexpr uint64_t kMaxRowsPerTransaction = 50'000;
constexpr uint32_t kMaxChunkRetryCount = 10;
constexpr size_t kCopyMessageSize = 64 << 10;
constexpr uint64_t kRegionCount = 16;
constexpr Duration kLoadTimeout = std::chrono::minutes(30);

class Loader {
 public:
  Loader(SystemEventLoop& loop, const Options& options)
      : loop_(loop),
        options_(options),
        dataset_(options.scenario.dataset),
        servers_(loop, options.urls) {}

  Task<Status> Load() {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await Connect(0));
    for (const std::string& sql : dataset_.GetSchemaStatements()) {
      CO_RETURN_IF_ERROR((co_await connection->Query(sql)).GetStatus());
    }
    CO_RETURN_IF_ERROR(co_await RunConcurrently(
        loop_, options_.load_connection_count, [this](size_t index) { return CopyChunks(index); }));
    co_return (co_await connection->Query("VACUUM ANALYZE accounts")).GetStatus();
  }

  Task<Result<uint64_t>> Count() {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await Connect(0));
    uint64_t account_count = 0;
    const auto read_count = [&account_count](pgclient::Row row) {
      if (!row.empty()) account_count = ParseInteger(row[0].value_or("")).value_or(0);
    };
    const auto result =
        co_await connection->Query("SELECT count(*) FROM accounts", {.handle_row = read_count});
    CO_RETURN_IF_ERROR(result.GetStatus());
    co_return account_count;
  }

 private:
  Task<Result<std::unique_ptr<pgclient::Connection>>> Connect(size_t index) {
    CO_ASSIGN_OR_RETURN(auto connection, co_await servers_.Connect(
                                             index, ConvertSeconds(options_.response_timeout_s)));
    connection->SetTimeout(kLoadTimeout);
    co_return std::move(connection);
  }

  Task<Status> CopyChunks(size_t connection_index) {
    CO_ASSIGN_OR_RETURN(const auto connection, co_await Connect(connection_index));
    while (assigned_count_ < dataset_.account_count) {
      const uint64_t first_account = assigned_count_ + 1;
      assigned_count_ = std::min(assigned_count_ + kMaxRowsPerTransaction, dataset_.account_count);
      CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                          co_await CopyChunk(*connection, first_account, assigned_count_));
      loaded_count_ += row_count;
      if (!options_.is_quiet) PrintProgress();
    }
    co_return Status();
  }

  // A chunk writes to every group, so the handover of any primary aborts it.
  Task<Result<uint64_t>> CopyChunk(pgclient::Connection& connection, uint64_t first_account,
                                   uint64_t last_account) {
    for (uint32_t attempt = 0;; ++attempt) {
      uint64_t next_account = first_account;
      const auto produce_rows = [&](std::string& data) {
        while (next_account <= last_account && data.size() < kCopyMessageSize) {
          AppendRow(data, next_account++);
        }
        return Status();
      };
      Result<uint64_t> row_count = co_await connection.Query("COPY accounts FROM STDIN",
                                                             {.produce_copy_data = produce_rows});
      if (!IsConflict(row_count.GetStatus()) || attempt == kMaxChunkRetryCount) co_return row_count;
      co_await servers_.BackOff(attempt);
    }
  }

  void AppendRow(std::string& data, uint64_t account_number) const {
    dataset_.AppendKey(data, account_number);
    data.push_back('\t');
    dataset_.AppendAmount(data, kInitialBalance);
    data.push_back('\t');
    AppendDecimal(data, account_number % kRegionCount);
    data.append("\tactive\n");
  }

  // A terminal gets one line that is overwritten; a log gets a line per second.
  void PrintProgress() {
    const TimePoint now = Clock::now();
    const bool is_done = loaded_count_ == dataset_.account_count;
    const bool is_terminal = isatty(STDERR_FILENO) == 1;
    if (!is_done && !is_terminal && now < last_progress_time_ + std::chrono::seconds(1)) return;
    last_progress_time_ = now;
    const double elapsed_s = std::chrono::duration<double>(now - start_time_).count();
    fmt::print(stderr, "loaded {} of {} accounts ({}%) in {:.1f} s, {:8.0f} rows/s{}",
               loaded_count_, dataset_.account_count, 100 * loaded_count_ / dataset_.account_count,
               elapsed_s, loaded_count_ / elapsed_s, is_terminal && !is_done ? '\r' : '\n');
  }

  SystemEventLoop& loop_;
  const Options& options_;
  const Dataset& dataset_;
  ServerList servers_;
  uint64_t assigned_count_ = 0;
  uint64_t loaded_count_ = 0;
  TimePoint start_time_ = Clock::now();
  TimePoint last_progress_time_ = start_time_;
};

}  // namespace

Status LoadAccounts(const Options& options) {
  const auto loop = SystemEventLoop::Create();
  Loader loader(*loop, options);
  return RunUntilDone(*loop, loader.Load());
}

Result<uint64_t> CountAccounts(const Options& options) {
  const auto loop = SystemEventLoop::Create();
  Loader loader(*loop, options);
  return RunUntilDone(*loop, loader.Count());
}

}  // namespace snapshard::bench
