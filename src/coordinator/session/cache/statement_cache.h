#pragma once

// The parsed statements and plans that the sessions of one loop share.

#include <cstddef>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/cluster_version.h"
#include "common/hash_map.h"
#include "common/query_memory.h"
#include "pgwire/backend_messages.h"
#include "sql/binder/binder.h"
#include "sql/executor/request_pattern.h"
#include "sql/planner/row_counts.h"
#include "sql/planner/table_sample.h"
#include "sql/planner/value_tests.h"

namespace snapshard {

namespace sql {
struct Specialization;
}

// The columns of a statement that returns rows.
struct ResultDescription {
  static std::shared_ptr<const ResultDescription> Create(
      std::span<const sql::ResultColumn> columns);

  bool HasSameNamesAndTypes(const ResultDescription& other) const;

  std::vector<sql::Type> types;
  std::vector<ObjectId> domain_ids;        // As in sql::ResultColumn.
  std::vector<size_t> ascii_only_indexes;  // The columns with ResultColumn::is_ascii_only.
  std::vector<pgwire::FieldDescription> fields;
};

// Everything besides the text on which a plan depends.
struct PlanningInputs {
  const std::shared_ptr<const sql::Catalog>& catalog;
  const sql::AccessContext& access;
  std::span<const sql::Type> declared_types;
  sql::TimeZone time_zone;
  bool allows_parameters = true;
};

// Accounts for a plan until it is destroyed. A large one is cached only while all such plans of the
// process stay within a limit, and otherwise counts as query memory.
class PlanMemory {
 public:
  // The numbers of cache entries and of prepared statements bound the smaller plans.
  static constexpr int64_t kMinSize = int64_t{32} << 10;

  // `uncharged_size` is the part of the plan's `size` that nothing else has charged.
  PlanMemory(int64_t size, int64_t uncharged_size, bool is_text_cached);
  PlanMemory(const PlanMemory&) = delete;
  ~PlanMemory();

  bool IsCacheable() const { return cached_size_ > 0; }

 private:
  int64_t cached_size_ = 0;
  MemoryCharge charge_;
};

struct PlannedStatement;

// See query/plan_variants.h.
struct PlanVariant {
  sql::ValueTests tests;
  uint32_t min_parallel_row_count = 0;
  std::shared_ptr<const PlannedStatement> planned;  // Null if the generic plan must run.
};

struct PlanVariants {
  std::vector<std::weak_ptr<const sql::TableSample>> samples;  // One for each scanned table.
  std::vector<PlanVariant> entries;                            // The most recently used is first.
};

struct PlannedStatement {
  bool IsValidFor(const std::shared_ptr<const sql::Catalog>& current_catalog,
                  const sql::AccessContext& current_access) const {
    return !catalog.owner_before(current_catalog) && !current_catalog.owner_before(catalog) &&
           access == current_access && cluster_version == GetActiveClusterVersion();
  }
  // Whether it needs no snapshot of its own in a one-shot READ COMMITTED transaction.
  bool KeepsOneShot() const {
    return (locks_all_reads || request_pattern.locks_reads_beside_sequences) && !has_ordered_locks;
  }

  // Compared by identity. It is weak so that cached plans do not keep old catalogs allocated.
  std::weak_ptr<const sql::Catalog> catalog;
  sql::AccessContext access;
  ClusterVersion cluster_version = GetActiveClusterVersion();  // It selects plan options.
  std::vector<sql::Type> declared_types;
  std::optional<sql::TimeZone>
      time_zone;  // If it is set, a Parse in another zone needs another plan.

  std::shared_ptr<const sql::ExecutablePlan> plan;
  std::vector<sql::Type> parameter_types;
  // Null if no rows are returned. For COPY, the copied columns.
  std::shared_ptr<const ResultDescription> result;
  sql::CommandKind command = sql::CommandKind::kSelect;
  bool acquires_locks = false;
  bool locks_all_reads = false;
  bool has_ordered_locks = false;  // It may wait for the locks of several rows, and has ORDER BY.
  bool has_non_waiting_lock = false;
  bool is_delegable = false;             // It is a query of a routine, and can run on a data node.
  bool may_have_audited_access = false;  // See sql/catalog/audited_tables.h.
  sql::RequestPattern request_pattern;
  // It reads a table with a partial or an expression index, which only literals can match.
  bool benefits_from_literals = false;
  bool has_unknown_domains = false;  // As in sql::BindResult.
  sql::RoutineUse routine_use = sql::RoutineUse::kNone;
  std::vector<size_t> output_argument_indexes;  // As in sql::BindResult.
  std::vector<ObjectId> view_ids;
  std::vector<ObjectId> domain_ids;
  std::vector<ObjectId> function_grant_ids;
  std::vector<ObjectId> expanded_routine_ids;
  std::vector<sql::RelationUse> relation_uses;
  sql::RowCounts row_counts;            // It is replaced when one of them changes, but stays valid.
  uint32_t min_parallel_row_count = 0;  // The same, unless `row_counts` is empty.
  std::vector<sql::ScannedTable> scanned_tables;  // Without samples. Empty in a variant.
  mutable PlanVariants variants;                  // Used only on the loop.
  std::unique_ptr<const PlanMemory> memory;       // Null below PlanMemory::kMinSize.
};

// Suspends a statement's provisional reads for a number of executions that doubles with each
// consecutive one that has had to be repeated.
class ProvisionalReadHistory {
 public:
  bool AdmitExecution() {
    return std::exchange(remaining_count_, std::max(remaining_count_ - 1, 0)) == 0;
  }
  void RecordOutcome(bool is_accepted) {
    remaining_count_ = is_accepted ? 0 : next_suspended_count_;
    next_suspended_count_ =
        is_accepted ? 0 : std::min(2 * remaining_count_ + 1, kMaxSuspendedCount);
  }

 private:
  static constexpr int kMaxSuspendedCount = 255;

  int remaining_count_ = 0;
  int next_suspended_count_ = 0;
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

  // The statement that PREPARE contains. It shares the text and its charge.
  std::shared_ptr<ParsedStatement> CreateInnerStatement(sql::ast::StatementPointer node) const {
    return std::make_shared<ParsedStatement>(text_, std::move(node), memory_charge_);
  }

  // For a statement of a routine. Requires: it has no plan yet.
  void SetVariableNames(sql::VariableNames names) {
    variable_names_ = std::make_unique<sql::VariableNames>(std::move(names));
  }

  // Null outside a routine.
  const sql::VariableNames* GetVariableNames() const { return variable_names_.get(); }

  ProvisionalReadHistory& GetProvisionalReadHistory() { return provisional_read_history_; }

  // The estimated size of the tree and of one plan.
  int64_t GetMemorySize();
  // Charges GetMemorySize() once for all prepared statements that hold the result.
  std::shared_ptr<const MemoryCharge> AcquireMemoryCharge();

  // Returns null if no stored plan fits `inputs`.
  std::shared_ptr<const PlannedStatement> FindPlan(const PlanningInputs& inputs);
  // Has no effect if the text is too large, and does not keep a large plan allocated.
  void StorePlan(std::shared_ptr<const PlannedStatement> plan);
  // Thread-safe. Requires: the statement has a query or is a COPY, and the caller is a job of
  // stoppable_job.h.
  Result<std::shared_ptr<const PlannedStatement>> CreatePlan(
      const PlanningInputs& inputs, const sql::RowCounts& row_counts,
      const sql::PlannerOptions& options, sql::Specialization* specialization = nullptr) const;

 private:
  std::shared_ptr<const std::string> text_;
  sql::ast::StatementPointer node_;
  std::unique_ptr<const sql::VariableNames> variable_names_;
  std::shared_ptr<const MemoryCharge> memory_charge_;  // For all statements of a large text.
  std::weak_ptr<const MemoryCharge> prepared_charge_;  // Only without `memory_charge_`.
  int64_t memory_size_ = 0;                            // Until it is estimated.
  std::vector<std::shared_ptr<const PlannedStatement>> plans_;
  // Sessions share these while any of them has one prepared.
  std::vector<std::weak_ptr<const PlannedStatement>> uncached_plans_;
  ProvisionalReadHistory provisional_read_history_;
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

  Result<std::shared_ptr<const ParsedText>> Parse(std::string_view text);

 private:
  using Entries = std::list<std::shared_ptr<const ParsedText>>;

  Entries entries_;  // The most recently used one is first.
  HashMap<std::string_view, Entries::iterator, StringHash> entries_by_text_;
  size_t total_text_size_ = 0;
};

}  // namespace snapshard
