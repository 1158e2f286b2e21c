#include <algorithm>

#include "bench/coroutines.h"
#include "bench/driver.h"
#include "bench/verifier.h"

namespace snapshard::bench {
namespace {

// The text of each result row.
using ReportRows = std::vector<std::vector<std::string>>;

constexpr std::string_view kTotalSql = "SELECT sum(balance), count(*) FROM accounts";
// Every consistent snapshot has the same total, but the regional totals identify one snapshot.
constexpr std::string_view kRegionalSql =
    "SELECT sum(balance), count(*), region FROM accounts GROUP BY region ORDER BY region";

// A driver with one connection, which it replaces when the server becomes unavailable.
class ObservingDriver : public Driver {
 public:
  ObservingDriver(DriverContext& context, Duration timeout) : context(context), timeout_(timeout) {}

  Task<Status> Connect() override {
    CO_ASSIGN_OR_RETURN(connection_,
                        co_await context.servers.Connect(
                            server_index_, ConvertSeconds(context.options.response_timeout_s)));
    connection_->SetTimeout(timeout_);
    co_return Status();
  }

 protected:
  // After an error, the next query runs on a new connection.
  Task<Result<ReportRows>> Query(std::string_view sql) {
    if (connection_ == nullptr) {
      co_await context.servers.BackOff(failure_count_++);
      server_index_ = context.servers.ChooseOtherServer(server_index_);
      CO_RETURN_IF_ERROR(co_await Connect());
    }
    ReportRows rows;
    const auto append_row = [&rows](pgclient::Row row) {
      rows.emplace_back();
      for (const auto& value : row) rows.back().emplace_back(value.value_or("NULL"));
    };
    const Result<uint64_t> result = co_await connection_->Query(sql, {.handle_row = append_row});
    if (!result.IsOk()) {
      connection_.reset();
      co_return result.GetStatus();
    }
    co_return rows;
  }

  DriverContext& context;

 private:
  Duration timeout_;
  std::unique_ptr<pgclient::Connection> connection_;
  size_t server_index_ = 0;
  uint32_t failure_count_ = 0;
};

class ReportDriver final : public ObservingDriver {
 public:
  explicit ReportDriver(DriverContext& context)
      : ObservingDriver(context, GetScanTimeout(context.options)),
        is_held_(context.options.report_mode == ReportMode::kHeld) {}

  Task<> Run(RunPeriod period) override {
    const Duration interval = ConvertSeconds(context.options.report_interval_s);
    co_await SleepUntil(context.loop, period.start);
    bool has_result = false;
    // A held snapshot is read once more after the end, when it is oldest.
    for (bool is_last = false; !is_last;) {
      const TimePoint start = Clock::now();
      const Status status = co_await RunReport();
      if (status.IsOk()) {
        has_result = true;
        context.measurements.report_latency_us.Record(CountMicroseconds(Clock::now() - start));
      } else {
        RecordInterruption(status);
      }
      co_await SleepUntil(context.loop, std::min(Clock::now() + interval, period.end));
      is_last = (is_held_ ? start : Clock::now()) >= period.end;
    }
    if (!has_result) GetCheck(CheckType::kReportTotals).RecordFailure("no report completed");
  }

 private:
  CheckResult& GetCheck(CheckType type) { return context.verification.Get(type); }

  Task<Status> RunReport() {
    if (!held_rows_) CO_RETURN_IF_ERROR((co_await Query(kBeginSnapshotSql)).GetStatus());
    CO_ASSIGN_OR_RETURN(ReportRows rows, co_await Query(is_held_ ? kRegionalSql : kTotalSql));
    GetCheck(CheckType::kReportTotals).Record(CheckRows(rows));
    if (!is_held_) co_return (co_await Query("COMMIT")).GetStatus();
    if (!held_rows_) {
      held_rows_ = std::move(rows);
      co_return Status();
    }
    CheckResult& check = GetCheck(CheckType::kHeldSnapshot);
    ++check.checked_count;
    if (rows != *held_rows_) check.RecordFailure("the regional totals changed within one snapshot");
    co_return Status();
  }

  Status CheckRows(const ReportRows& rows) const {
    const Dataset& dataset = context.options.scenario.dataset;
    uint64_t total = 0;
    uint64_t account_count = 0;
    for (const auto& row : rows) {
      if (row.size() < 2 || !dataset.ParseAmount(row[0]) || !ParseInteger(row[1])) {
        return MakeError(sql_state::kDataCorrupted, "the report returned ({}); check --amount-type",
                         fmt::join(row, ", "));
      }
      total += *dataset.ParseAmount(row[0]);
      account_count += *ParseInteger(row[1]);
    }
    return CheckTotal(dataset, total, account_count);
  }

  void RecordInterruption(const Status& status) {
    ++context.verification.report_interruption_count;
    if (!IsUnavailable(status) && !IsConflict(status)) {
      GetCheck(CheckType::kReportTotals).Record(status);
    }
    if (std::exchange(held_rows_, std::nullopt)) GetCheck(CheckType::kHeldSnapshot).Record(status);
  }

  bool is_held_;
  std::optional<ReportRows> held_rows_;  // The first result under the held snapshot.
};

class InFlightSampler final : public ObservingDriver {
 public:
  explicit InFlightSampler(DriverContext& context)
      : ObservingDriver(context, ConvertSeconds(context.options.response_timeout_s)) {}

  Task<> Run(RunPeriod period) override {
    using std::chrono_literals::operator""ms;
    for (TimePoint time = period.start + 500ms; time < period.end; time += 1000ms) {
      if (time < Clock::now()) continue;
      co_await SleepUntil(context.loop, time);
      const Result<ReportRows> rows = co_await Query("SELECT pg_current_snapshot()");
      if (rows.IsOk() && rows->size() == 1 && rows->front().size() == 1) {
        // The format is xmin:xmax:id,id,...
        const std::string& text = rows->front().front();
        context.measurements.in_flight_count.Record(std::ranges::count(text, ',') +
                                                    (text.ends_with(':') ? 0 : 1));
      } else if (!IsUnavailable(rows.GetStatus())) {
        context.verification.Get(CheckType::kResponses)
            .RecordFailure("pg_current_snapshot() returned no value: " +
                           rows.GetStatus().ToString());
      }
    }
  }
};

}  // namespace

std::unique_ptr<Driver> CreateReportDriver(DriverContext& context) {
  return std::make_unique<ReportDriver>(context);
}

std::unique_ptr<Driver> CreateInFlightSampler(DriverContext& context) {
  return std::make_unique<InFlightSampler>(context);
}

}  // namespace snapshard::bench
