#pragma once

// The statements that a session runs itself, as written.

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/parser/ast_query.h"

namespace snapshard::sql::ast {

struct Statement;
// Shared, so that a prepared statement or a cursor can keep the inner statement.
using StatementPointer = std::shared_ptr<const Statement>;

// The parser accepts every isolation level and DEFERRABLE; the session decides.
struct TransactionModes {
  std::optional<std::string> isolation_level;  // In lower case: "repeatable read".
  std::optional<bool> is_read_only;
  std::optional<bool> is_deferrable;
};

struct TransactionControl {
  enum class Kind : uint8_t {
    kBegin,
    kStart,  // START TRANSACTION, which differs from BEGIN in its command tag.
    kCommit,
    kRollback,
    kSavepoint,
    kRelease,
    kRollbackTo
  };
  Kind kind = Kind::kBegin;
  TransactionModes modes;
  std::string savepoint_name;
  bool is_chained = false;
};

// SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION.
struct SetTransaction {
  TransactionModes modes;
  bool is_session_default = false;
  std::optional<std::string> snapshot_identifier;  // SET TRANSACTION SNAPSHOT, which has no modes.
};

// SET and RESET. Special forms use their variable: SET TIME ZONE sets "timezone", SET SCHEMA
// "search_path", SET NAMES "client_encoding", SET ROLE "role".
struct SetVariable {
  enum class Kind : uint8_t { kSet, kSetDefault, kReset, kResetAll };
  Kind kind = Kind::kSet;
  std::string name;
  std::vector<std::string> values;  // For kSet: the comma-separated items, unquoted.
  bool is_local = false;
};

struct ShowVariable {
  std::string name;  // "all" for SHOW ALL.
};

struct Discard {
  enum class Kind : uint8_t { kAll, kPlans, kSequences, kTemporary };
  Kind kind = Kind::kAll;
};

struct Prepare {
  std::string name;
  std::vector<TypeName> parameter_types;
  StatementPointer statement;  // A Query.
};

struct Execute {
  std::string name;
  ExpressionList arguments;
};

struct Deallocate {
  std::optional<std::string> name;  // Nothing for ALL.
};

struct DeclareCursor {
  std::string name;
  bool is_binary = false;
  bool is_scroll = false;
  bool is_no_scroll = false;
  bool is_with_hold = false;
  StatementPointer statement;  // A Query.
};

// CALL snapshard_run_job(...).
struct RunJob {
  // A Query that selects the job's name, its table, its statement and its batch size.
  StatementPointer arguments;
};

// FETCH and MOVE. NEXT is FORWARD 1, PRIOR is BACKWARD 1, FIRST is ABSOLUTE 1, LAST is ABSOLUTE -1.
struct Fetch {
  enum class Direction : uint8_t { kForward, kBackward, kAbsolute, kRelative };
  static constexpr int64_t kAllRows = std::numeric_limits<int64_t>::max();

  std::string cursor_name;
  Direction direction = Direction::kForward;
  int64_t row_count = 1;
  bool is_move = false;
};

struct CloseCursor {
  std::optional<std::string> name;  // Nothing for ALL.
};

// An option of COPY, EXPLAIN or DDL. The legacy syntax is normalized: `CSV HEADER` is
// {"format", "csv"}, {"header", "true"}. The consumer validates names and values.
struct Option {
  std::string name;
  std::optional<std::string> value;  // "*" for FORCE_QUOTE *.
  NameList list;                     // For a parenthesized list of names.
  Position position = 0;
};

// COPY ... FROM STDIN or TO STDOUT. The parser refuses files and programs.
struct Copy {
  bool is_from = false;
  QualifiedName table;
  NameList columns;    // Empty for all columns.
  QueryPointer query;  // Instead of `table`, in COPY (query) TO.
  ExpressionPointer where;
  std::vector<Option> options;
  bool is_backup = false;  // `options` has BACKUP.
};

struct Explain {
  std::vector<Option> options;
  StatementPointer statement;  // A Query or an Execute.
};

// VACUUM, ANALYZE and CHECKPOINT.
struct Maintenance {
  std::string command_tag;
  std::vector<QualifiedName> tables;
  std::vector<NameList> column_lists;  // One for each table.
  std::vector<Option> options;
};

struct ChannelCommand {
  enum class Kind : uint8_t { kListen, kUnlisten, kNotify };
  Kind kind = Kind::kListen;
  std::string channel;  // Empty for UNLISTEN *.
  std::string payload;
};

struct SetConstraints {
  std::vector<QualifiedName> names;  // Empty for ALL.
  bool is_deferred = false;
};

struct LockTables {
  std::vector<QualifiedName> tables;
  uint8_t mode_index = 0;  // From 0 for ACCESS SHARE to 7 for ACCESS EXCLUSIVE.
  bool is_nowait = false;
};

}  // namespace snapshard::sql::ast
