#pragma once

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "bench/histogram.h"
#include "bench/options.h"
#include "bench/workload.h"
#include "common/status.h"

namespace snapshard::bench {

struct TransactionMeasurements {
  // From the scheduled send time. Failed and unsent transactions are included, up to the time at
  // which they were given up.
  Histogram latency_us;
  uint64_t commit_count = 0;
  uint64_t retry_count = 0;
  uint64_t conflict_count = 0;  // Transactions with at least one conflict.
  uint64_t declined_count = 0;  // For an insufficient balance.
  uint64_t failed_count = 0;
  uint64_t unsent_count = 0;

  void Merge(const TransactionMeasurements& other);
  SNAPSHARD_FIELDS(latency_us, commit_count, retry_count, conflict_count, declined_count,
                   failed_count, unsent_count)
};

// The performance of an interval. Those of the warm-up are not part of the result.
struct Measurements {
  std::array<TransactionMeasurements, kTransactionTypeNames.size()> types;
  Histogram report_latency_us;
  Histogram in_flight_count;

  TransactionMeasurements& Get(TransactionType type) { return types[static_cast<size_t>(type)]; }
  const TransactionMeasurements& Get(TransactionType type) const {
    return types[static_cast<size_t>(type)];
  }
  // These leave out the merchant's transfers, which are reported apart.
  TransactionMeasurements SumMix() const;
  uint64_t CountWriteCommits() const;

  void Merge(const Measurements& other);
  SNAPSHARD_FIELDS(types, report_latency_us, in_flight_count)
};

// A count and an order-independent checksum of ledger entries or holds.
struct RowDigest {
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  void AddRow(std::string_view account_key, uint64_t id, int64_t amount);
  bool operator==(const RowDigest&) const = default;
  SNAPSHARD_FIELDS(row_count, checksum)
};

// The rows that the database must hold with IDs from `first_id` up to `first_id` + `id_count`.
struct WriteDigest {
  uint64_t first_id = 0;
  uint64_t id_count = 0;
  RowDigest ledger_entries;
  RowDigest holds;
  std::set<uint64_t> unsettled_ids;  // Their outcome is unknown: their rows may exist or not.

  SNAPSHARD_FIELDS(first_id, id_count, ledger_entries, holds, unsettled_ids)
};

enum class CheckType : uint8_t {
  kResponses,
  kReportTotals,
  kHeldSnapshot,
  kFinalTotal,
  kLedger,
  kAcknowledgedWrites,
};

inline constexpr std::array<std::string_view, 6> kCheckNames = {
    "responses", "report_totals", "held_snapshot", "final_total", "ledger", "acknowledged_writes"};

struct CheckResult {
  uint64_t checked_count = 0;
  uint64_t failure_count = 0;
  std::string first_failure;

  void RecordFailure(std::string_view description);
  // Counts one check, and a failure unless `status` is OK.
  void Record(const Status& status);
  SNAPSHARD_FIELDS(checked_count, failure_count, first_failure)
};

// What the verdict rests on. It covers the warm-up too.
struct VerificationData {
  std::array<CheckResult, kCheckNames.size()> checks;
  std::vector<WriteDigest> write_digests;
  uint64_t reconnect_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t report_interruption_count = 0;

  CheckResult& Get(CheckType type) { return checks[static_cast<size_t>(type)]; }
  bool HasFailure() const;
  void Merge(const VerificationData& other);
  SNAPSHARD_FIELDS(checks, write_digests, reconnect_count, unknown_outcome_count,
                   report_interruption_count)
};

// The transactions of the mix that ended in one second.
struct SecondSample {
  TransactionMeasurements mix;
  uint64_t write_commit_count = 0;
  Histogram transfer_latency_us;

  SNAPSHARD_FIELDS(mix, write_commit_count, transfer_latency_us)
};

struct RunResult {
  Scenario scenario;
  double rate = 0;
  uint64_t connection_count = 0;
  // Everything that ended after the warm-up, except that commits after the end of the measured
  // duration add only their latency.
  Measurements measurements;
  std::vector<SecondSample> series;  // From the start of the warm-up until the last transaction.
  VerificationData verification;
  bool is_verified = false;  // Whether the stored data has been checked.

  // Adds the measurements of the next second.
  void AppendSecond(Measurements second);
  // Adds a run that took place at the same time. Neither may have been verified.
  Status Merge(const RunResult& other);

  SNAPSHARD_FIELDS(scenario, rate, connection_count, measurements, series, verification)
};

// Creates or empties the file.
Status ClearResultFile(const std::string& path);
Status WriteResultFile(const std::string& path, const RunResult& result);
Result<RunResult> ReadResultFile(const std::string& path);

}  // namespace snapshard::bench
