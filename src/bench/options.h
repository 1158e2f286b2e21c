#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/dataset.h"
#include "pgclient/connection_url.h"

namespace snapshard::bench {

enum class Profile : uint8_t {
  kA,  // No pauses; skewed accounts; reads in autocommit mode.
  kB,  // Every transaction is explicit and pauses after its first statement; uniform accounts.
};

enum class Isolation : uint8_t { kRepeatableRead, kReadCommitted, kSerializable };
enum class ReportMode : uint8_t { kNone, kRepeat, kHeld };

// What must be equal in runs whose results are merged.
struct Scenario {
  Dataset dataset;
  Profile profile = Profile::kA;
  bool is_pipelined = false;
  Isolation isolation = Isolation::kRepeatableRead;  // Not of the reports.
  uint32_t transfer_account_count = 2;
  uint32_t fee_account_count = 0;
  uint32_t shared_account_count = 0;
  double zipf_exponent = 0;  // 0: the profile's own distribution.
  double hot_set_drift = 0;  // Hot accounts replaced per second.
  double mean_pause_ms = 333;
  uint32_t warmup_s = 5;
  uint32_t duration_s = 20;
  int64_t start_time_ms = 0;  // Unix time of the start of the warm-up; 0 for "when connected".

  bool operator==(const Scenario&) const = default;
  SNAPSHARD_FIELDS(dataset, profile, is_pipelined, isolation, transfer_account_count,
                   fee_account_count, shared_account_count, zipf_exponent, hot_set_drift,
                   mean_pause_ms, warmup_s, duration_s, start_time_ms)
};

// command.cc describes each member.
struct Options {
  std::vector<pgclient::ConnectionUrl> urls;
  // If set, the clients use the other URLs only after a failure of this one.
  std::optional<uint32_t> preferred_url_index;
  Scenario scenario;
  double rate = 0;
  uint32_t hot_account_count = 1000;
  uint32_t connection_count = 64;
  uint32_t thread_count = 4;
  uint32_t process_count = 0;
  double merchant_rate = 0;
  uint32_t merchant_payout_percent = 0;
  uint32_t merchant_connection_count = 16;
  ReportMode report_mode = ReportMode::kRepeat;
  double report_interval_s = 0;
  double response_timeout_s = 10;
  double transaction_timeout_s = 60;
  uint32_t load_connection_count = 8;
  bool is_quiet = false;
};

}  // namespace snapshard::bench
