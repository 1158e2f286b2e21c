#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "coordinator/session/cache/statement_cache.h"
#include "coordinator/session/state/quota.h"

namespace snapshard {

class UndoLog;

// A statement whose parameter and result types are fixed, because the client may have seen them.
struct PreparedStatement {
  std::shared_ptr<ParsedStatement> statement;  // Null for an empty query.
  std::vector<sql::Type> parameter_types;
  std::shared_ptr<const PlannedStatement> plan;  // The last one used, if the statement has a query.
  // These three are set if it has a name.
  Quota::Charge charge;
  Quota::Charge memory_share;
  std::shared_ptr<const MemoryCharge> memory_charge;

  struct TypeInference {
    std::vector<sql::Type> declared_types;
    std::shared_ptr<const PlannedStatement> plan;
    int64_t transaction_timestamp = 0;
  };
  // The origin of `parameter_types`, until the first execution of a query that has no name.
  std::optional<TypeInference> inference;
  // For a query of a stable routine: that of its snapshot. Null for the transaction's.
  std::shared_ptr<const sql::Catalog> pinned_catalog;
  bool accepts_other_result = false;  // A new plan may return other columns.
};

// The prepared statements of a session. The unnamed one has the empty name.
class PreparedStatements {
 public:
  // Returns null if there is none.
  const std::shared_ptr<PreparedStatement>* Find(std::string_view name) const;
  // Fails with 26000 if there is none.
  Result<std::shared_ptr<PreparedStatement>> Get(std::string_view name) const;
  // Fails with 42P05 if a named statement exists, with 54000 beyond kLimits, and with 53200 if the
  // named statements exceed the session's share of the query memory.
  Status Add(std::string_view name, std::shared_ptr<PreparedStatement> statement);
  void Remove(std::string_view name);
  void RemoveNamedStatements();

  // A retry replays Parse and Close messages, so `undo_log` records each change. Precedes them all.
  void SetUndoLog(UndoLog& undo_log) { undo_log_ = &undo_log; }

 private:
  // The size is that of the names and texts.
  static constexpr Quota::Limits kLimits{"prepared statements", 16384, size_t{16} << 20};
  // The size is that of the trees and plans, which only the query memory limits.
  static constexpr Quota::Limits kMemoryLimits{kLimits.object_names, SIZE_MAX, SIZE_MAX};

  // Returns the previous statement. A null `statement` removes the name.
  std::shared_ptr<PreparedStatement> Exchange(std::string_view name,
                                              std::shared_ptr<PreparedStatement> statement);
  void Replace(std::string_view name, std::shared_ptr<PreparedStatement> statement);

  Quota quota_{kLimits};
  Quota memory_quota_{kMemoryLimits};
  StringMap<std::shared_ptr<PreparedStatement>> statements_;
  UndoLog* undo_log_ = nullptr;
};

}  // namespace snapshard
