#pragma once

// The parsed statements and plans that the sessions of one loop share.

#include <cstddef>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "common/query_memory.h"
#include "pgwire/backend_messages.h"
#include "sql/binder/binder.h"
#include "sql/executor/plan_properties.h"
#include "sql/planner/row_counts.h"

namespace snapshard {

// The columns of a statement that returns rows.
struct ResultDescription {
  static std::shared_ptr<const ResultDescription> Create(
      std::span<const sql::ResultColumn> columns);

  bool HasSameNamesAndTypes(const ResultDescription& other) const;

  std::vector<sql::Type> types;
  std::vector<pgwire::FieldDescription> fields;
};

// Everything besides the text on which a plan depends.
struct PlanningInputs {
  const std::shared_ptr<const sql::Catalog>& catalog;
  const sql::AccessContext& access;
  std::span<const sql::Type> declared_types;
  const sql::RowCounts& row_counts;
  bool allows_parameters = true;
};

// Accounts for a plan until it is destroyed. A large one is cached only while all such plans of the
// process stay within a limit, and otherwise counts as query memory.
class PlanMemory {
 public:
  PlanMemory() = default;
  PlanMemory(const PlanMemory&) = delete;
  ~PlanMemory();

  // `charged_size` bytes of the plan's `size` are charged already.
  void SetSize(int64_t size, int64_t charged_size, bool is_text_cached);
  bool IsCacheable() const { return is_cacheable_; }

 private:
  int64_t cached_size_ = 0;
  MemoryCharge charge_;
  bool is_cacheable_ = false;
};

struct PlannedStatement {
  bool IsValidFor(const std::shared_ptr<const sql::Catalog>& current_catalog,
                  const sql::AccessContext& current_access) const {
    return !catalog.owner_before(current_catalog) && !current_catalog.owner_before(catalog) &&
           access == current_access;
  }

  // Otherwise it is still correct, but a new plan may be faster.
  bool HasRowCounts(const sql::RowCounts& row_counts) const;
  // Whether it can run before its snapshot is confirmed, as far as the plan alone tells.
  bool MayLockFirst() const {
    return properties.is_independent_of_session && properties.locks_other_reads &&
           (acquires_locks || (properties.can_overlap && !properties.unlocked_table_ids.empty()));
  }

  // Compared by identity. It is weak so that cached plans do not keep old catalogs allocated.
  std::weak_ptr<const sql::Catalog> catalog;
  sql::AccessContext access;
  std::vector<sql::Type> declared_types;

  std::shared_ptr<const sql::ExecutablePlan> plan;
  std::vector<sql::Type> parameter_types;
  // Null if no rows are returned. For COPY, the copied columns.
  std::shared_ptr<const ResultDescription> result;
  sql::CommandKind command = sql::CommandKind::kSelect;
  bool acquires_locks = false;
  sql::PlanProperties properties;
  // It reads a table with a partial or an expression index, which only literals can match.
  bool benefits_from_literals = false;
  bool follows_row_counts = false;
  PlanMemory memory;
};

// What the statements that differ only in literals, comments and white space have in common.
struct StatementFingerprint {
  static constexpr size_t kMaxHashedSize = size_t{32} << 10;
  static constexpr size_t kMaxTextSize = 4096;

  uint64_t query_id = 0;  // The same on all coordinators.
  std::string text;
};

// One statement and its most recently used plans.
class ParsedStatement {
 public:
  // `text` is the whole text to which the positions in `node` refer.
  ParsedStatement(std::shared_ptr<const std::string> text, sql::ast::StatementPointer node,
                  std::shared_ptr<const MemoryCharge> memory_charge = nullptr)
      : text_(std::move(text)), node_(std::move(node)), memory_charge_(std::move(memory_charge)) {}

  const std::shared_ptr<const std::string>& GetText() const { return text_; }
  const sql::ast::Statement& GetNode() const { return *node_; }
  // The query of the statement itself, or the one in EXPLAIN or DECLARE; otherwise null.
  const sql::ast::Query* FindQuery() const;

  // Computed on first use.
  const StatementFingerprint& GetFingerprint();

  // Returns a stored plan, or null.
  std::shared_ptr<const PlannedStatement> FindPlan(const PlanningInputs& inputs);
  // Stores `plan`, unless it is too large.
  void AddPlan(std::shared_ptr<const PlannedStatement> plan);
  // Thread-safe. Requires: the statement has a query, or is a COPY.
  Result<std::shared_ptr<const PlannedStatement>> CreatePlan(const PlanningInputs& inputs) const;

 private:
  std::shared_ptr<const std::string> text_;
  sql::ast::StatementPointer node_;
  std::shared_ptr<const MemoryCharge> memory_charge_;  // For all statements of a large text.
  std::vector<std::shared_ptr<const PlannedStatement>> plans_;
  std::optional<StatementFingerprint> fingerprint_;
};

struct ParsedText {
  // Thread-safe. Fails with 53200 if the node has no memory for a large text.
  static Result<std::shared_ptr<const ParsedText>> Create(std::shared_ptr<const std::string> text);
  std::shared_ptr<const std::string> text;
  std::vector<std::shared_ptr<ParsedStatement>> statements;
};

// Maps texts to their statements, and evicts the least recently used ones.
class StatementCache {
 public:
  static constexpr size_t kMaxEntryCount = 2048;
  // An AST and its plans take about 100 times the size of their text.
  static constexpr size_t kMaxTotalTextSize = size_t{512} << 10;
  static constexpr size_t kMaxTextSize = size_t{32} << 10;

  // Returns null if `text` is not cached.
  std::shared_ptr<const ParsedText> Find(std::string_view text);
  // Has no effect if the text is cached already, or too long.
  void Add(const std::shared_ptr<const ParsedText>& parsed);
  // Finds or adds a text that is known to be cheap to parse.
  Result<std::shared_ptr<const ParsedText>> Parse(std::string_view text);

 private:
  using Entries = std::list<std::shared_ptr<const ParsedText>>;

  Entries entries_;  // The most recently used one is first.
  HashMap<std::string_view, Entries::iterator, StringHash> entries_by_text_;
  size_t total_text_size_ = 0;
};

}  // namespace snapshard
