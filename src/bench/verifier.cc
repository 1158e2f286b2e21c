#include "bench/verifier.h"

#include <xxhash.h>

#include <algorithm>
#include <map>

#include "bench/coroutines.h"
#include "bench/server_list.h"

namespace snapshard::bench {
namespace {

// An account's discrepancy is its balance, minus the initial balance, minus its ledger entries. A
// bucket holds the sum of its accounts' discrepancies, each times an odd hash of the key, modulo
// 2^64. One wrong account always makes that nonzero; several cancel with probability near 2^-48.
constexpr int kBucketBitCount = 16;

uint64_t HashKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()) | 1; }
size_t GetBucketIndex(uint64_t hash) { return hash >> (64 - kBucketBitCount); }

struct StoredRow {
  std::string_view account_key;
  int64_t id = 0;
  int64_t amount = 0;
};

using RowVisitor = Function<void(const StoredRow&)>;

// Each has the columns of a StoredRow.
constexpr std::string_view kAccounts = "accounts (id, region, balance)";
constexpr std::string_view kLedgerEntries = "ledger_entries (account_id, transfer_id, amount)";
constexpr std::string_view kHolds = "holds (account_id, hold_id, amount)";

std::optional<StoredRow> ParseCopyLine(const Dataset& dataset, std::string_view line) {
  const size_t first_tab = line.find('\t');
  const size_t last_tab = line.rfind('\t');
  if (first_tab == last_tab || !line.ends_with('\n')) return std::nullopt;
  const auto id = ParseInteger(line.substr(first_tab + 1, last_tab - first_tab - 1));
  const auto amount = dataset.ParseAmount(line.substr(last_tab + 1, line.size() - last_tab - 2));
  if (!id || !amount) return std::nullopt;
  return StoredRow{line.substr(0, first_tab), *id, *amount};
}

// One attempt at the verification.
class Verifier {
 public:
  Verifier(pgclient::Connection& connection, const RunResult& result)
      : connection_(connection), dataset_(result.scenario.dataset) {
    for (const WriteDigest& digest : result.verification.write_digests) {
      writers_[digest.first_id].acknowledged = &digest;
    }
  }

  Task<Result<VerificationData>> Run() {
    CO_RETURN_IF_ERROR((co_await connection_.Query(kBeginSnapshotSql)).GetStatus());
    CO_RETURN_IF_ERROR(co_await Scan(kAccounts, [this](const StoredRow& row) {
      total_ += row.amount;
      ++account_count_;
      if (row.amount < 0) {
        verification_.Get(CheckType::kFinalTotal)
            .RecordFailure(
                fmt::format("account {} has the negative balance {}", row.account_key, row.amount));
      }
      AddDiscrepancy(row.account_key, static_cast<uint64_t>(row.amount) - kInitialBalance);
    }));
    CO_RETURN_IF_ERROR(co_await Scan(kLedgerEntries, [this](const StoredRow& row) {
      AddDiscrepancy(row.account_key, -static_cast<uint64_t>(row.amount));
      AddWrittenRow(row, &WriteDigest::ledger_entries);
    }));
    CO_RETURN_IF_ERROR(co_await Scan(
        kHolds, [this](const StoredRow& row) { AddWrittenRow(row, &WriteDigest::holds); }));
    verification_.Get(CheckType::kFinalTotal).Record(CheckTotal(dataset_, total_, account_count_));
    CompareDigests("ledger entries", &WriteDigest::ledger_entries);
    CompareDigests("holds", &WriteDigest::holds);
    CO_RETURN_IF_ERROR(co_await CheckLedger());
    CO_RETURN_IF_ERROR((co_await connection_.Query("COMMIT")).GetStatus());
    co_return verification_;
  }

 private:
  struct Writer {
    const WriteDigest* acknowledged = nullptr;
    WriteDigest stored;
  };

  Task<Status> Scan(std::string_view table, RowVisitor visit_row) {
    Status row_status;
    const auto handle_line = [&](std::string_view line) {
      if (const auto row = ParseCopyLine(dataset_, line)) return visit_row(*row);
      if (!row_status.IsOk()) return;
      row_status = MakeError(sql_state::kDataCorrupted,
                             "cannot parse the row {:?} of {}; check --amount-type", line, table);
    };
    const std::string sql = fmt::format("COPY {} TO STDOUT", table);
    const auto result = co_await connection_.Query(sql, {.handle_copy_data = handle_line});
    co_return result.IsOk() ? row_status : result.GetStatus();
  }

  void AddDiscrepancy(std::string_view account_key, uint64_t amount) {
    const uint64_t hash = HashKey(account_key);
    buckets_[GetBucketIndex(hash)] += hash * amount;
  }

  // Rows of other runs lie outside every writer's ID range.
  void AddWrittenRow(const StoredRow& row, RowDigest WriteDigest::* table) {
    const auto next_writer = writers_.upper_bound(row.id);
    if (next_writer == writers_.begin()) return;
    auto& [acknowledged, stored] = std::prev(next_writer)->second;
    if (row.id - acknowledged->first_id >= acknowledged->id_count) return;
    if (acknowledged->unsettled_ids.contains(row.id)) return;
    (stored.*table).AddRow(row.account_key, row.id, row.amount);
  }

  void CompareDigests(std::string_view row_name, RowDigest WriteDigest::* table) {
    CheckResult& check = verification_.Get(CheckType::kAcknowledgedWrites);
    for (const auto& [first_id, writer] : writers_) {
      const RowDigest& acknowledged = writer.acknowledged->*table;
      const RowDigest& stored = writer.stored.*table;
      check.checked_count += acknowledged.row_count;
      if (stored == acknowledged) continue;
      check.RecordFailure(fmt::format(
          "{} {} with IDs {} to {} were acknowledged, and {} are stored{}", acknowledged.row_count,
          row_name, first_id, first_id + writer.acknowledged->id_count - 1, stored.row_count,
          stored.row_count == acknowledged.row_count ? " with other values" : ""));
    }
  }

  // After a mismatch, scans again for the accounts of one bucket, to name a wrong one.
  Task<Status> CheckLedger() {
    CheckResult& check = verification_.Get(CheckType::kLedger);
    check.checked_count = account_count_;
    const auto is_wrong = [](uint64_t sum) { return sum != 0; };
    check.failure_count = std::ranges::count_if(buckets_, is_wrong);
    if (check.failure_count == 0) co_return Status();

    const size_t bucket_index = std::ranges::find_if(buckets_, is_wrong) - buckets_.begin();
    std::map<std::string, uint64_t> discrepancies;
    const auto add_discrepancy = [&](std::string_view key, uint64_t amount) {
      if (GetBucketIndex(HashKey(key)) == bucket_index) discrepancies[std::string(key)] += amount;
    };
    CO_RETURN_IF_ERROR(co_await Scan(kAccounts, [&](const StoredRow& row) {
      add_discrepancy(row.account_key, static_cast<uint64_t>(row.amount) - kInitialBalance);
    }));
    CO_RETURN_IF_ERROR(co_await Scan(kLedgerEntries, [&](const StoredRow& row) {
      add_discrepancy(row.account_key, -static_cast<uint64_t>(row.amount));
    }));
    check.first_failure = "two scans under one snapshot returned different rows";
    for (const auto& [key, discrepancy] : discrepancies) {
      if (discrepancy == 0) continue;
      check.first_failure = fmt::format("the balance of account {} differs from its ledger by {}",
                                        key, static_cast<int64_t>(discrepancy));
    }
    co_return Status();
  }

  pgclient::Connection& connection_;
  const Dataset& dataset_;
  std::map<uint64_t, Writer> writers_;  // By first ID.
  std::vector<uint64_t> buckets_ = std::vector<uint64_t>(size_t{1} << kBucketBitCount);
  uint64_t total_ = 0;
  uint64_t account_count_ = 0;
  VerificationData verification_;
};

Task<Result<VerificationData>> VerifyOnServer(ServerList& servers, size_t server_index,
                                              const Options& options, const RunResult& result) {
  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await servers.Connect(server_index, ConvertSeconds(options.response_timeout_s)));
  connection->SetTimeout(GetScanTimeout(options));
  Verifier verifier(*connection, result);
  co_return co_await verifier.Run();
}

Task<Result<VerificationData>> VerifyWithRetries(SystemEventLoop& loop, const Options& options,
                                                 const RunResult& result) {
  ServerList servers(loop, options.urls);
  const TimePoint deadline = Clock::now() + ConvertSeconds(options.transaction_timeout_s);
  for (uint32_t attempt = 0;; ++attempt) {
    Result<VerificationData> verification =
        co_await VerifyOnServer(servers, attempt, options, result);
    const Status& status = verification.GetStatus();
    if (!IsUnavailable(status) && !IsConflict(status)) co_return verification;
    if (Clock::now() >= deadline) co_return verification;
    co_await servers.BackOff(attempt);
  }
}

}  // namespace

Status CheckTotal(const Dataset& dataset, uint64_t total, uint64_t account_count) {
  const uint64_t expected_total = dataset.account_count * kInitialBalance;
  if (total == expected_total && account_count == dataset.account_count) return {};
  return MakeError(sql_state::kDataCorrupted, "{} accounts hold {}; expected {} accounts with {}",
                   account_count, static_cast<int64_t>(total), dataset.account_count,
                   expected_total);
}

void VerifyStoredData(const Options& options, RunResult& result) {
  const auto loop = SystemEventLoop::Create();
  const Result<VerificationData> verification =
      RunUntilDone(*loop, VerifyWithRetries(*loop, options, result));
  result.is_verified = true;
  if (verification.IsOk()) return result.verification.Merge(*verification);
  using enum CheckType;
  for (const CheckType type : {kFinalTotal, kLedger, kAcknowledgedWrites}) {
    result.verification.Get(type).RecordFailure("cannot read the tables: " +
                                                verification.GetStatus().ToString());
  }
}

}  // namespace snapshard::bench
