#include "bench/summary.h"

#include <boost/json.hpp>

#include <iterator>
#include <ranges>

namespace snapshard::bench {
namespace {

namespace json = boost::json;

constexpr std::array<std::pair<std::string_view, double>, 4> kQuantiles = {
    {{"p50", 0.5}, {"p99", 0.99}, {"p99.9", 0.999}, {"max", 1}}};

template <typename... Arguments>
void Append(std::string& text, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::format_to(std::back_inserter(text), format, std::forward<Arguments>(arguments)...);
}

double Divide(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }

double GetRate(const RunResult& result, uint64_t count) {
  return Divide(count, result.scenario.duration_s);
}

double GetConflictRate(const TransactionMeasurements& measurements) {
  return Divide(
      measurements.conflict_count,
      measurements.commit_count + measurements.declined_count + measurements.failed_count);
}

std::string_view GetVerdict(const RunResult& result) {
  if (result.verification.HasFailure()) return "fail";
  return result.is_verified ? "pass" : "unverified";
}

std::string_view GetCheckState(const CheckResult& check) {
  if (check.failure_count > 0) return "fail";
  return check.checked_count > 0 ? "pass" : "skipped";
}

std::string_view GetPhase(const Scenario& scenario, size_t second) {
  if (second < scenario.warmup_s) return "warm-up";
  return second < scenario.warmup_s + scenario.duration_s ? "measured" : "drain";
}

uint64_t CountUnsettled(const VerificationData& verification) {
  uint64_t count = 0;
  for (const WriteDigest& digest : verification.write_digests) count += digest.unsettled_ids.size();
  return count;
}

bool IsEmpty(const TransactionMeasurements& measurements) {
  return measurements.latency_us.GetCount() + measurements.conflict_count == 0;
}

std::string FormatMilliseconds(const Histogram& latency_us, double fraction) {
  if (latency_us.GetCount() == 0) return "-";
  return fmt::format("{:.2f}", latency_us.GetQuantile(fraction) / 1000.0);
}

void AppendRow(std::string& text, const RunResult& result, std::string_view name,
               const TransactionMeasurements& row) {
  Append(text, "{:<10}{:>10.0f}", name, GetRate(result, row.commit_count));
  for (const auto& [label, fraction] : kQuantiles) {
    Append(text, "{:>10}", FormatMilliseconds(row.latency_us, fraction));
  }
  Append(text, "{:>9}{:>10.2f}%{:>8}{:>9}\n", row.retry_count, 100 * GetConflictRate(row),
         row.failed_count, row.unsent_count);
}

void AppendTable(std::string& text, const RunResult& result) {
  const Scenario& scenario = result.scenario;
  Append(text, "load {}, {} accounts, {} {} connections, {}, {} s after {} s of warm-up\n\n",
         scenario.profile == Profile::kA ? "A" : "B", scenario.dataset.account_count,
         result.connection_count, scenario.is_pipelined ? "pipelined" : "interactive",
         result.rate > 0 ? fmt::format("open loop at {:.0f}/s", result.rate) : "closed loop",
         scenario.duration_s, scenario.warmup_s);
  Append(text, "{:<10}{:>10}", "type", "tps");
  for (const auto& [label, fraction] : kQuantiles) Append(text, "{:>7} ms", label);
  Append(text, "{:>9}{:>11}{:>8}{:>9}\n", "retries", "conflicts", "failed", "unsent");
  const Measurements& measurements = result.measurements;
  for (size_t index = 0; index < measurements.types.size(); ++index) {
    if (index == static_cast<size_t>(TransactionType::kMerchant)) {
      AppendRow(text, result, "all", measurements.SumMix());
      if (IsEmpty(measurements.types[index])) continue;
    }
    AppendRow(text, result, kTransactionTypeNames[index], measurements.types[index]);
  }
  text += '\n';
}

void AppendNotes(std::string& text, const RunResult& result) {
  const Measurements& measurements = result.measurements;
  const VerificationData& verification = result.verification;
  if (result.scenario.profile == Profile::kB) {
    const Histogram& in_flight = measurements.in_flight_count;
    Append(text, "latency excludes the pause and committed transactions that met a conflict\n");
    Append(text, "in-flight list: min {}, median {}, max {}\n", in_flight.GetQuantile(0),
           in_flight.GetQuantile(0.5), in_flight.GetMaximum());
  }
  for (size_t index = 0; index < measurements.types.size(); ++index) {
    if (const uint64_t count = measurements.types[index].declined_count; count > 0) {
      Append(text, "{}: {} declined for an insufficient balance\n", kTransactionTypeNames[index],
             count);
    }
  }
  Append(text, "reports: {} completed, median {} ms, {} interrupted\n",
         measurements.report_latency_us.GetCount(),
         FormatMilliseconds(measurements.report_latency_us, 0.5),
         verification.report_interruption_count);
  Append(text, "reconnects: {}; unknown outcomes: {}, of which {} are unsettled\n\n",
         verification.reconnect_count, verification.unknown_outcome_count,
         CountUnsettled(verification));
}

// Returns one line for each way in which the server did not carry the load.
std::vector<std::string> ListWarnings(const RunResult& result) {
  std::vector<std::string> warnings;
  const auto add_counts = [&](const TransactionMeasurements& row, std::string_view subject) {
    const uint64_t total_count =
        row.commit_count + row.declined_count + row.failed_count + row.unsent_count;
    if (row.failed_count > 0) {
      warnings.push_back(
          fmt::format("{} of {} {} FAILED: they reached --transaction-timeout or got an "
                      "unexpected error",
                      row.failed_count, total_count, subject));
    }
    if (row.unsent_count > 0) {
      warnings.push_back(fmt::format("{} of {} {} were UNSENT: the rate was not sustained",
                                     row.unsent_count, total_count, subject));
    }
  };
  add_counts(result.measurements.SumMix(), "transactions");
  add_counts(result.measurements.Get(TransactionType::kMerchant), "merchant transfers");

  uint64_t warmup_failed_count = 0;
  for (const SecondSample& sample : result.series | std::views::take(result.scenario.warmup_s)) {
    warmup_failed_count += sample.mix.failed_count;
  }
  if (warmup_failed_count > 0) {
    warnings.push_back(fmt::format("{} transactions FAILED in the warm-up", warmup_failed_count));
  }
  if (const uint64_t count = result.verification.reconnect_count; count > 0) {
    warnings.push_back(
        fmt::format("{} RECONNECTS: a connection closed or reached --response-timeout", count));
  }
  return warnings;
}

void AppendChecks(std::string& text, const VerificationData& verification) {
  for (size_t index = 0; index < verification.checks.size(); ++index) {
    const CheckResult& check = verification.checks[index];
    if (check.checked_count + check.failure_count == 0) continue;
    Append(text, "{:<21}{}  {} checked", kCheckNames[index], GetCheckState(check),
           check.checked_count);
    if (check.failure_count > 0) {
      Append(text, ", {} wrong: {}", check.failure_count, check.first_failure);
    }
    text += '\n';
  }
}

json::value ConvertMilliseconds(const Histogram& latency_us, double fraction) {
  if (latency_us.GetCount() == 0) return nullptr;
  return latency_us.GetQuantile(fraction) / 1000.0;
}

json::object ConvertLatency(const Histogram& latency_us) {
  json::object object;
  for (const auto& [label, fraction] : kQuantiles) {
    object[label] = ConvertMilliseconds(latency_us, fraction);
  }
  return object;
}

json::object ConvertTransactions(const RunResult& result, const TransactionMeasurements& row) {
  return {{"tps", GetRate(result, row.commit_count)},
          {"commits", row.commit_count},
          {"latency_ms", ConvertLatency(row.latency_us)},
          {"retries", row.retry_count},
          {"conflict_rate", GetConflictRate(row)},
          {"declined", row.declined_count},
          {"failed", row.failed_count},
          {"unsent", row.unsent_count}};
}

json::object ConvertSettings(const RunResult& result) {
  const Scenario& scenario = result.scenario;
  return {{"profile", scenario.profile == Profile::kA ? "A" : "B"},
          {"accounts", scenario.dataset.account_count},
          {"connections", result.connection_count},
          {"rate", result.rate},
          {"pipeline", scenario.is_pipelined},
          {"read_committed", scenario.isolation == Isolation::kReadCommitted},
          {"serializable", scenario.isolation == Isolation::kSerializable},
          {"warmup_s", scenario.warmup_s},
          {"duration_s", scenario.duration_s},
          {"start_time_ms", scenario.start_time_ms}};
}

json::object ConvertChecks(const VerificationData& verification) {
  json::object checks;
  for (size_t index = 0; index < verification.checks.size(); ++index) {
    const CheckResult& check = verification.checks[index];
    checks[kCheckNames[index]] = {{"state", GetCheckState(check)},
                                  {"checked", check.checked_count},
                                  {"wrong", check.failure_count},
                                  {"first_failure", check.first_failure}};
  }
  return checks;
}

json::array ConvertSeries(const RunResult& result) {
  json::array series;
  for (const SecondSample& sample : result.series) {
    series.push_back({{"second", series.size()},
                      {"phase", GetPhase(result.scenario, series.size())},
                      {"tps", sample.mix.commit_count},
                      {"write_tps", sample.write_commit_count},
                      {"p99_ms", ConvertMilliseconds(sample.mix.latency_us, 0.99)},
                      {"transfer_p99_ms", ConvertMilliseconds(sample.transfer_latency_us, 0.99)},
                      {"transfer_p50_ms", ConvertMilliseconds(sample.transfer_latency_us, 0.5)},
                      {"max_ms", ConvertMilliseconds(sample.mix.latency_us, 1)},
                      {"over_1_s", sample.mix.latency_us.CountAbove(1'000'000)},
                      {"over_2_s", sample.mix.latency_us.CountAbove(2'000'000)},
                      {"retries", sample.mix.retry_count},
                      {"failed", sample.mix.failed_count}});
  }
  return series;
}

// Merges the transfers of the `minute_count` measured minutes that end with `last_minute`, from 1.
json::object ConvertWindow(const RunResult& result, size_t last_minute, size_t minute_count) {
  Histogram latency_us;
  const size_t end = result.scenario.warmup_s + 60 * last_minute;
  for (size_t second = end - 60 * std::min(minute_count, last_minute);
       second < std::min(end, result.series.size()); ++second) {
    latency_us.Merge(result.series[second].transfer_latency_us);
  }
  return ConvertLatency(latency_us);
}

json::array ConvertMinutes(const RunResult& result) {
  json::array minutes;
  for (size_t minute = 1; minute <= result.scenario.duration_s / 60; ++minute) {
    minutes.push_back({{"transfer_latency_ms", ConvertWindow(result, minute, 1)},
                       {"five_minute_transfer_latency_ms", ConvertWindow(result, minute, 5)}});
  }
  return minutes;
}

}  // namespace

std::string FormatProgress(const RunResult& result) {
  const SecondSample& sample = result.series.back();
  return fmt::format(
      "{:>5} s {:<8} {:>7} tps  p99 {:>7} ms  transfer p99 {:>7} ms  {} retries  {} failed{}",
      result.series.size(), GetPhase(result.scenario, result.series.size() - 1),
      sample.mix.commit_count, FormatMilliseconds(sample.mix.latency_us, 0.99),
      FormatMilliseconds(sample.transfer_latency_us, 0.99), sample.mix.retry_count,
      sample.mix.failed_count, result.verification.HasFailure() ? "  A CHECK HAS FAILED" : "");
}

std::string FormatWarnings(const RunResult& result) {
  std::string text;
  for (const std::string& warning : ListWarnings(result)) Append(text, "WARNING: {}\n", warning);
  return text;
}

std::string FormatText(const RunResult& result) {
  std::string text;
  const bool has_run = result.scenario.duration_s > 0;
  if (has_run) {
    AppendTable(text, result);
    AppendNotes(text, result);
  }
  AppendChecks(text, result.verification);
  text += '\n' + FormatWarnings(result);
  if (has_run) {
    const Measurements& measurements = result.measurements;
    const TransactionMeasurements mix = measurements.SumMix();
    Append(text, "{:.0f} tps, {:.0f} write tps, transfer p99 {} ms, {} failed, {} unsent, ",
           GetRate(result, mix.commit_count), GetRate(result, measurements.CountWriteCommits()),
           FormatMilliseconds(measurements.Get(TransactionType::kTransfer).latency_us, 0.99),
           mix.failed_count, mix.unsent_count);
  }
  Append(text, "verdict: {}", GetVerdict(result));
  return text;
}

std::string FormatJson(const RunResult& result) {
  const Measurements& measurements = result.measurements;
  const VerificationData& verification = result.verification;
  json::object object = ConvertTransactions(result, measurements.SumMix());
  object["write_tps"] = GetRate(result, measurements.CountWriteCommits());
  object["verdict"] = GetVerdict(result);
  object["warnings"] = json::value_from(ListWarnings(result));
  object["settings"] = ConvertSettings(result);
  json::object& types = object["types"].emplace_object();
  for (size_t index = 0; index < measurements.types.size(); ++index) {
    types[kTransactionTypeNames[index]] = ConvertTransactions(result, measurements.types[index]);
  }
  object["reports"] = {{"completed", measurements.report_latency_us.GetCount()},
                       {"interrupted", verification.report_interruption_count},
                       {"latency_ms", ConvertLatency(measurements.report_latency_us)}};
  object["in_flight"] = {{"samples", measurements.in_flight_count.GetCount()},
                         {"min", measurements.in_flight_count.GetQuantile(0)},
                         {"median", measurements.in_flight_count.GetQuantile(0.5)},
                         {"max", measurements.in_flight_count.GetMaximum()}};
  object["reconnects"] = verification.reconnect_count;
  object["unknown_outcomes"] = verification.unknown_outcome_count;
  object["unsettled_outcomes"] = CountUnsettled(verification);
  object["checks"] = ConvertChecks(verification);
  object["series"] = ConvertSeries(result);
  object["minutes"] = ConvertMinutes(result);
  return json::serialize(object);
}

}  // namespace snapshard::bench
