#pragma once

// The schema and the statements of the SQL workload. A statement has its text for the server, and
// its meaning for the history checker.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard::simulation {

// Identifies one write of one row. The row stores it, so a read tells which write it saw.
using Token = int64_t;

inline constexpr int64_t kAccountCount = 12;
inline constexpr int64_t kInitialBalance = 100;
// A restart of the sequence sets it to this multiple of the restart's token.
inline constexpr int64_t kSequenceStride = 1'000'000;

// The tables from kEntries to kDependents have the columns of Row, with `id` as the primary key.
enum class Table : uint8_t {
  kAccounts,    // Has a balance that cannot be negative, and the tokens of all updates of the row.
  kEntries,     // Its rows are never deleted.
  kHolds,       // Is truncated, and replaced by copies.
  kBatches,     // Ranges of keys are inserted and deleted.
  kAliases,     // `reference` is a global unique key.
  kParents,     // `id` equals `token`.
  kChildren,    // `reference` is a foreign key to kParents.
  kDependents,  // The same with ON DELETE CASCADE.
  kSchemaObjects,  // A view of the indexes, constraints and columns that the workload has added.
  kSequence,
};

inline constexpr std::array kRowTables = {Table::kEntries,   Table::kHolds,   Table::kBatches,
                                          Table::kAliases,   Table::kParents, Table::kChildren,
                                          Table::kDependents};

struct Row {
  int64_t id = 0;
  int64_t reference = 0;  // In an update of an account, the amount that is added to its balance.
  Token token = 0;

  bool operator==(const Row&) const = default;
};

// The rows whose `column` is between `low` and `high` inclusive, or all rows if it is null.
struct Filter {
  bool Matches(const Row& row) const {
    return column == nullptr || (low <= row.*column && row.*column <= high);
  }

  int64_t Row::* column = nullptr;
  int64_t low = 0;
  int64_t high = low;
};

enum class StatementType : uint8_t {
  kOther,  // Changes no row, and its result is not checked.
  kBegin,
  kCommit,
  kRollBack,
  kSavepoint,
  kRollBackToSavepoint,
  kReleaseSavepoint,
  // These return id, balance and tokens.
  kReadAccounts,
  kLockAccountShared,
  kLockAccountExclusive,
  kUpdateAccounts,  // May return nothing.
  kRead,            // Returns the columns of the rows that match the filter.
  kInsert,
  kInsertIfAbsent,
  kDelete,          // Returns the tokens of the rows that match the filter.
  kReplace,         // A kDelete that inserts its row if it has deleted one.
  kDrop,            // A kDelete of one token that returns nothing, and fails if that is absent.
  kFindViolations,  // Returns the rows that violate a constraint.
  kDrawValues,
  kRestartSequence,
};

struct Statement {
  // Returns the text with its parameters as literals.
  std::string FormatText() const;

  std::string text;
  std::vector<int64_t> parameters;
  StatementType type = StatementType::kOther;
  Table table = Table::kAccounts;
  Filter filter;
  std::vector<Row> written_rows;
  std::string copy_data;
  // Its result starts with the rows that the preceding FETCH has returned.
  bool continues_fetch = false;
  // The next statement discards what it has read, so under READ COMMITTED it needs a table lock.
  bool precedes_truncation = false;
};

using Statements = std::vector<Statement>;

std::string_view GetTableName(Table table);
Statements MakeSchemaCreation();
Statement MakeSchemaRemoval();

Statement MakeAccountRead(Filter filter, StatementType type = StatementType::kReadAccounts);
Statement MakeAccountUpdate(Row update, bool returns_row);
Statement MakeTransfer(Row debit, Row credit);

Statement MakeRead(Table table, Filter filter = {});
// Reads through a cursor with a name that contains `cursor_number`, in two fetches.
Statements MakeCursorRead(const Statement& read, int64_t cursor_number, uint64_t first_row_count);
Statement MakeInsert(Table table, Row row);
Statement MakeInsertIfAbsent(Table table, Row row);
// Inserts rows with consecutive IDs and tokens.
Statement MakeBatchInsert(Table table, Row first_row, int64_t row_count, bool uses_copy);
Statement MakeDelete(Table table, Filter filter);
// Requires: `filter` matches at most one row.
Statement MakeReplace(Table table, Filter filter, Row row);
// Copies the rows to a table that is not checked, and truncates `table`.
Statements MakeTruncation(Table table);
Statements MakeViolationQueries();

// Each account has a counter in a reservable column, which equals the sum of its `counter_changes`.
Statements MakeCounterCreation();
Statement MakeCounterRemoval();
inline constexpr uint64_t kIncrementFormCount = 3;
// `change` is as the update of an account.
Statements MakeCounterIncrement(Row change, uint64_t form);
Statement MakeCounterAudit();
Statements ListCounterSchemaChanges();

Statement MakeSequenceDraw(int64_t value_count);
Statement MakeSequenceRestart(Token token);

// Stores the same rows in new storage.
Statement MakeRewrite(Table table);
// Renames kHolds, creates it again and copies the rows.
Statements MakeHoldsReplacement(bool drops_original);

struct SchemaObject {
  enum class Type : uint8_t { kIndex, kUniqueIndex, kCheck, kColumn };
  static constexpr uint64_t kTypeCount = 4;

  Statement MakeCreate() const;
  Statement MakeDrop() const;

  Type type = Type::kIndex;
  Table table = Table::kAccounts;
  Token token = 0;
};

}  // namespace snapshard::simulation
