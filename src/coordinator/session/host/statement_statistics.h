#pragma once

// The counters behind pg_stat_statements.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "common/fields.h"
#include "common/hash_map.h"
#include "coordinator/session/cache/statement_cache.h"
#include "sql/executor/access_counts.h"
#include "txn/identifiers.h"

namespace snapshard {

// The executions of one normalized statement by one login role in one database.
struct StatementTotals {
  using Key = std::tuple<ObjectId, ObjectId, uint64_t>;

  Key GetKey() const { return {database_id, role_id, query_id}; }
  // Requires: other.GetKey() == GetKey().
  void Add(const StatementTotals& other);

  ObjectId database_id = 0;
  ObjectId role_id = 0;  // 0 for the administrator.
  uint64_t query_id = 0;
  std::string text;
  uint64_t call_count = 0;
  uint64_t row_count = 0;
  double total_ms = 0;
  double total_squared_ms = 0;
  double min_ms = 0;
  double max_ms = 0;
  uint64_t read_row_count = 0;
  uint64_t asked_group_count = 0;

  SNAPSHARD_FIELDS(database_id, role_id, query_id, text, call_count, row_count, total_ms,
                   total_squared_ms, min_ms, max_ms)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(read_row_count), AddedIn<6>(asked_group_count))
};

// Adds `addition` to `totals`, which then has one element for each key, in the order of the keys.
void MergeStatementTotals(std::vector<StatementTotals> addition,
                          std::vector<StatementTotals>& totals);

// The totals of one event loop. At either limit, it evicts the quarter with the least total time.
class StatementStatistics {
 public:
  static constexpr size_t kMaxEntryCount = 2000;
  static constexpr size_t kMaxTotalTextSize = size_t{1} << 20;

  void RecordCall(ObjectId database_id, ObjectId role_id,
                  const std::shared_ptr<ParsedStatement>& statement,
                  std::chrono::microseconds duration, uint64_t row_count,
                  const sql::StatementMeter& meter);
  std::vector<StatementTotals> ListTotals() const;
  void Reset() { *this = {}; }

 private:
  struct Fingerprint {
    std::weak_ptr<ParsedStatement> statement;
    uint64_t query_id = 0;
  };

  void EvictEntries();

  std::vector<Fingerprint> fingerprints_{1021};  // A direct-mapped cache, by address.
  HashMap<StatementTotals::Key, StatementTotals> entries_;
  size_t total_text_size_ = 0;
};

}  // namespace snapshard
