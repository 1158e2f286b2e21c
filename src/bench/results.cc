#include "bench/results.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <sstream>
#include <system_error>

#include "common/codec.h"

namespace snapshard::bench {
namespace {

// A result file is this header, then the checksum and the encoding of a RunResult.
constexpr std::string_view kFileHeader = "snapshard bench result 2\n";

Error MakeFileError(std::string_view action, const std::string& path) {
  return MakeError(sql_state::kIoError, "cannot {} result file {}: {}", action, path,
                   std::system_category().message(errno));
}

std::string FormatFilePrefix(std::string_view payload) {
  return fmt::format("{}{:016x}", kFileHeader, XXH3_64bits(payload.data(), payload.size()));
}

}  // namespace

void TransactionMeasurements::Merge(const TransactionMeasurements& other) {
  latency_us.Merge(other.latency_us);
  commit_count += other.commit_count;
  retry_count += other.retry_count;
  conflict_count += other.conflict_count;
  declined_count += other.declined_count;
  failed_count += other.failed_count;
  unsent_count += other.unsent_count;
}

TransactionMeasurements Measurements::SumMix() const {
  using enum TransactionType;
  TransactionMeasurements sum;
  for (const TransactionType type : {kTransfer, kHold, kBalance, kStatement}) sum.Merge(Get(type));
  return sum;
}

uint64_t Measurements::CountWriteCommits() const {
  return Get(TransactionType::kTransfer).commit_count + Get(TransactionType::kHold).commit_count;
}

void Measurements::Merge(const Measurements& other) {
  for (size_t index = 0; index < types.size(); ++index) types[index].Merge(other.types[index]);
  report_latency_us.Merge(other.report_latency_us);
  in_flight_count.Merge(other.in_flight_count);
}

void RowDigest::AddRow(std::string_view account_key, uint64_t id, int64_t amount) {
  ++row_count;
  checksum +=
      XXH3_64bits_withSeed(account_key.data(), account_key.size(), HashInteger(id) + amount);
}

void CheckResult::RecordFailure(std::string_view description) {
  if (failure_count++ == 0) first_failure = description;
}

void CheckResult::Record(const Status& status) {
  ++checked_count;
  if (!status.IsOk()) RecordFailure(status.ToString());
}

bool VerificationData::HasFailure() const {
  return std::ranges::any_of(checks, [](const auto& check) { return check.failure_count > 0; });
}

void VerificationData::Merge(const VerificationData& other) {
  for (size_t index = 0; index < checks.size(); ++index) {
    CheckResult& check = checks[index];
    if (check.failure_count == 0) check.first_failure = other.checks[index].first_failure;
    check.checked_count += other.checks[index].checked_count;
    check.failure_count += other.checks[index].failure_count;
  }
  write_digests.insert(write_digests.end(), other.write_digests.begin(), other.write_digests.end());
  reconnect_count += other.reconnect_count;
  unknown_outcome_count += other.unknown_outcome_count;
  report_interruption_count += other.report_interruption_count;
}

void RunResult::AppendSecond(Measurements second) {
  const size_t index = series.size();
  series.push_back({.mix = second.SumMix(),
                    .write_commit_count = second.CountWriteCommits(),
                    .transfer_latency_us = second.Get(TransactionType::kTransfer).latency_us});
  if (index < scenario.warmup_s) return;
  if (index >= scenario.warmup_s + scenario.duration_s) {
    for (auto& type : second.types) type.commit_count = 0;
  }
  measurements.Merge(second);
}

Status RunResult::Merge(const RunResult& other) {
  if (scenario != other.scenario || (rate == 0) != (other.rate == 0)) {
    return MakeError(sql_state::kInvalidParameterValue,
                     "the runs differ in --start-at, --warmup, --duration or the workload");
  }
  for (const WriteDigest& digest : other.verification.write_digests) {
    if (std::ranges::count(verification.write_digests, digest.first_id, &WriteDigest::first_id) >
        0) {
      return MakeError(sql_state::kInvalidParameterValue, "the same run is given twice");
    }
  }
  rate += other.rate;
  connection_count += other.connection_count;
  measurements.Merge(other.measurements);
  series.resize(std::max(series.size(), other.series.size()));
  for (size_t index = 0; index < other.series.size(); ++index) {
    series[index].mix.Merge(other.series[index].mix);
    series[index].write_commit_count += other.series[index].write_commit_count;
    series[index].transfer_latency_us.Merge(other.series[index].transfer_latency_us);
  }
  verification.Merge(other.verification);
  return {};
}

Status ClearResultFile(const std::string& path) {
  if (!std::ofstream(path)) return MakeFileError("write", path);
  return {};
}

Status WriteResultFile(const std::string& path, const RunResult& result) {
  const std::string payload = Encode(result);
  std::ofstream file(path, std::ios::binary);
  if (!(file << FormatFilePrefix(payload) << payload).flush()) return MakeFileError("write", path);
  return {};
}

Result<RunResult> ReadResultFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeFileError("read", path);
  std::ostringstream content;
  content << file.rdbuf();
  const std::string_view bytes = content.view();
  const std::string_view payload =
      bytes.substr(std::min(FormatFilePrefix("").size(), bytes.size()));
  if (!bytes.starts_with(FormatFilePrefix(payload))) {
    return MakeError(sql_state::kDataCorrupted, "{} is damaged or is not a result file", path);
  }
  return Decode<RunResult>(payload);
}

}  // namespace snapshard::bench
