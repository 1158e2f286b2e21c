#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/session/state/portal_rows.h"
#include "coordinator/session/state/prepared_statements.h"

namespace snapshard {

// A statement with its parameter values, and the state of its run. A cursor is a named portal.
struct Portal {
  static constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

  // What follows `command_tag` in CommandComplete.
  enum class TagCount : uint8_t { kNone, kSentRows, kAffectedRows };

  // The input of an enum parameter. Only the catalog of the execution says what its labels mean.
  struct EnumInput {
    size_t parameter_index = 0;
    std::string bytes;
    pgwire::Format format = pgwire::Format::kText;
  };

  // The state of the transaction before its first write or DDL since the Bind of a locking query.
  struct BindVisibility {
    CommandId command_id = 0;
    std::shared_ptr<const sql::Catalog> catalog;
  };

  // Whether its execution began before its turn, which has not come yet.
  bool IsStartedEarly() const { return !is_started && rows != nullptr; }
  // False if its statement returns no rows, has not started, or has failed to start.
  bool HasReadableResult() const { return result != nullptr && rows != nullptr; }

  std::shared_ptr<PreparedStatement> prepared;
  std::vector<sql::Value> parameters;
  std::vector<EnumInput> enum_inputs;
  std::shared_ptr<const sql::Catalog> catalog_before_wait;  // Null unless it has waited for DDL.
  std::optional<BindVisibility> bind_visibility;  // Set if a write or DDL has preceded its start.
  size_t bind_message_size = 0;
  std::vector<pgwire::Format> result_formats;
  std::shared_ptr<const ResultDescription> result;  // Null if it returns no rows.

  bool is_started = false;
  // Set if it has started early. Its work then overlaps that of the session's current statement.
  std::shared_ptr<sql::StatementMeter> early_meter;
  // Null if there is nothing to read. A FETCH shares it with its cursor.
  std::shared_ptr<PortalRows> rows;
  uint64_t remaining_row_limit = kNoLimit;  // The count of a FETCH.
  std::string command_tag;
  TagCount tag_count = TagCount::kNone;
  uint64_t ddl_row_count = 0;  // See sql::DdlResult::row_count.

  bool is_with_hold = false;
  bool is_held = false;  // WITH HOLD, and its transaction has committed.
  uint64_t serial_number = 0;
  Quota::Charge charge;  // If it has a name.
};

// The portals of a session. Closing a portal ends its execution even if it is still referenced.
class Portals {
 public:
  // Fails with 34000. `kind` is "portal" or "cursor".
  Result<std::shared_ptr<Portal>> Get(std::string_view name, std::string_view kind) const;
  // Replaces the unnamed portal. Fails with 42P03 if a named one exists, and with 54000 beyond
  // kLimits.
  Status Add(std::string_view name, std::shared_ptr<Portal> portal);
  void Close(std::string_view name);
  void CloseNamedPortals();
  const auto& GetNamedPortals() const { return named_portals_; }
  bool HasNamedPortals() const { return !named_portals_.empty(); }
  // Whether a named portal belongs to the current transaction.
  bool HasUnheldNamedPortals() const;
  bool HasUnheldPortals() const { return unnamed_portal_ != nullptr || HasUnheldNamedPortals(); }

  // Calls `visit` with each portal that is bound and has not started.
  void VisitUnstartedPortals(absl::FunctionRef<void(Portal&)> visit);

  // Returns the serial number of a new savepoint, from the same sequence as those of the portals.
  uint64_t RecordSavepoint();
  // Closes the portals from `serial_number` on that are not held, and calls
  // PortalRows::RollBackTo() for the others.
  void RollBackTo(uint64_t serial_number);
  // Reads the rest of the transaction's WITH HOLD cursors.
  Task<Status> MaterializeCursors(size_t memory_budget_bytes);
  void CloseUnlessWithHold();
  // After the commit: marks the remaining portals as held.
  void HoldCursors();

 private:
  // An unfinished query holds about 300 kB on each primary. The size is that of the names, texts
  // and parameters.
  static constexpr Quota::Limits kLimits{"open cursors and portals", 256, size_t{16} << 20};
  // Beyond this, the rows of a WITH HOLD cursor go to a spill file.
  static constexpr size_t kMaxHeldCursorMemorySize = size_t{1} << 20;

  template <typename Predicate>
  void CloseIf(Predicate predicate);
  template <typename Visitor>
  void VisitRows(Visitor visit);

  Quota quota_{kLimits};
  std::shared_ptr<Portal> unnamed_portal_;
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> named_portals_;
  uint64_t next_serial_number_ = 0;
};

}  // namespace snapshard
