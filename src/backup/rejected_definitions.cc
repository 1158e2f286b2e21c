#include "backup/rejected_definitions.h"

#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>

#include "backup/existing_roles.h"

namespace snapshard::backup {
namespace {

// Lists what can reject a row for the COPY target {0}: a statement that drops it, and one that
// creates it again. A generated column without saved values has a description instead, and comes
// last. Dropping a primary key rewrites the table, so it is listed only if it has the name {1}. So
// is the check of a domain that the table uses only in a cast. What a partition inherits is listed
// for its parent.
constexpr std::string_view kDefinitionQuery = R"(
    WITH relations AS (
      SELECT c.oid AS id, format('%I.%I', nspname, relname) AS name, relispartition
      FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace),
    target AS (SELECT id FROM relations WHERE starts_with({0}, name || ' ')),
    t AS (
      SELECT * FROM relations WHERE id IN (
        TABLE target UNION SELECT inhparent FROM target JOIN pg_catalog.pg_inherits ON inhrelid = id)),
    constraints AS (
      SELECT c.oid, conname, conindid, 'TABLE ' || name AS owner
      FROM t JOIN pg_catalog.pg_constraint c ON conrelid = id
      WHERE conislocal AND (contype <> 'p' OR conname = {1} OR conindid IN (
        SELECT inhparent FROM pg_catalog.pg_inherits JOIN pg_catalog.pg_class k ON k.oid = inhrelid
        WHERE k.relname = {1}))
      UNION SELECT c.oid, conname, conindid, format('DOMAIN %s', contypid::regtype)
      FROM pg_catalog.pg_constraint c WHERE contypid <> 0 AND (conname = {1} OR contypid IN (
        SELECT atttypid FROM t JOIN pg_catalog.pg_attribute ON attrelid = id)))
    SELECT format('ALTER %s DROP CONSTRAINT %I', owner, conname),
           format('ALTER %s ADD CONSTRAINT %I %s', owner, conname, pg_get_constraintdef(oid)), ''
    FROM constraints
    UNION ALL SELECT format('ALTER DOMAIN %s DROP NOT NULL', oid::regtype),
           format('ALTER DOMAIN %s SET NOT NULL', oid::regtype), ''
    FROM pg_catalog.pg_type WHERE typnotnull AND {1} = ''
    UNION ALL SELECT format('DROP INDEX %s', indexrelid::regclass),
           replace(pg_get_indexdef(indexrelid), ' ON ONLY ' || name, ' ON ' || name), ''
    FROM t JOIN pg_catalog.pg_index ON indrelid = id
    WHERE NOT indisprimary AND indexrelid NOT IN (
      SELECT conindid FROM constraints UNION SELECT inhrelid FROM pg_catalog.pg_inherits)
    UNION ALL SELECT format('ALTER TABLE %s DROP COLUMN %I CASCADE', name, attname), '',
           format('generated column %s.%I and all that depends on it', name, attname)
    FROM t JOIN pg_catalog.pg_attribute ON attrelid = id
    WHERE NOT relispartition AND attnum > 0 AND NOT attisdropped AND strpos(
      translate({0}, '()', ' ,'), translate(format(' %I,', attname), '()', ' ,')) = 0
    ORDER BY 3, 1)";

std::string QuoteLiteral(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

// Returns a dumped CREATE TABLE with ordinary columns in place of the generated ones.
std::string RemoveGenerationClauses(std::string_view statement) {
  constexpr std::string_view kPrefix = " GENERATED ALWAYS AS (";
  constexpr std::string_view kSuffix = ") STORED";
  std::string result;
  char quote = 0;
  for (bool is_in_clause = false; !statement.empty();) {
    const std::string_view delimiter = is_in_clause ? kSuffix : kPrefix;
    if (quote == 0 && statement.starts_with(delimiter)) {
      statement.remove_prefix(delimiter.size());
      is_in_clause = !is_in_clause;
      continue;
    }
    const char byte = statement.front();
    statement.remove_prefix(1);
    if (!is_in_clause) result.push_back(byte);
    if (byte == quote) {
      quote = 0;
    } else if (quote == 0 && (byte == '\'' || byte == '"')) {
      quote = byte;
    }
  }
  return result;
}

// Whether a restore that continued after this rejection would give a role the administrator's
// rights: through a schema that the role has created, or a routine or view that lacks its owner.
bool IsUnsafeToOmit(const std::string& statement, const Status& status) {
  if (status.HasCode(sql_state::kDuplicateSchema)) return true;
  const bool is_object_missing = status.HasCode(sql_state::kUndefinedFunction) ||
                                 status.HasCode(sql_state::kUndefinedTable) ||
                                 status.HasCode(sql_state::kInvalidSchemaName) ||
                                 (status.HasCode(sql_state::kUndefinedObject) &&
                                  !status.GetError().message.starts_with("role "));
  return !is_object_missing &&
         (statement.starts_with("ALTER ROUTINE ") || statement.starts_with("ALTER VIEW ") ||
          statement.starts_with("ALTER MATERIALIZED VIEW ") ||
          statement.starts_with("REVOKE EXECUTE "));
}

void PrintWarning(const Error& notice) {
  if (notice.code == sql_state::kWarning) fmt::print(stderr, "restore: {}\n", notice.message);
}

}  // namespace

bool IsRejection(const Status& status) {
  static constexpr std::string_view kErrorClasses[] = {"0A", "0L", "22", "23",
                                                       "2B", "3F", "42", "54"};
  if (status.IsOk()) return false;
  return status.HasCode(sql_state::kObjectNotInPrerequisiteState) ||
         std::ranges::count(kErrorClasses, status.GetError().code.GetText().substr(0, 2)) > 0;
}

std::string DescribeStatement(std::string_view statement) {
  constexpr size_t kMaxSize = 10'000;
  if (statement.starts_with("CREATE ROLE "))
    statement = statement.substr(0, statement.find(" PASSWORD "));
  return fmt::format("{}{}", statement.substr(0, kMaxSize),
                     statement.size() > kMaxSize ? "..." : "");
}

Status RejectedDefinitions::RunStatements(const std::vector<std::string>& statements) {
  const auto run_statement = [&](const std::string& statement) {
    return RunWithRetries(
        [&] { return client_.Query(statement, {.handle_notice = PrintWarning}).GetStatus(); });
  };
  for (const std::string& statement : statements) {
    const Status status = run_statement(statement);
    if (statement.find("snapshard_saved_call(") != std::string::npos)
      saved_call_statements_.push_back(statement);
    if (!IsRejection(status) || IsUnsafeToOmit(statement, status)) {
      RETURN_IF_ERROR(status);
      continue;
    }
    if (statement.starts_with("CREATE TABLE ")) {
      const Status plain = run_statement(RemoveGenerationClauses(statement));
      if (!IsRejection(plain)) RETURN_IF_ERROR(plain);
      RecordOmission((plain.IsOk() ? "the generation expressions of " : "") + statement,
                     status.GetError());
      continue;
    }
    const bool adds_constraint =
        statement.starts_with("ALTER ") && statement.find(" ADD CONSTRAINT ") != std::string::npos;
    Status unvalidated = adds_constraint ? run_statement(statement + " NOT VALID") : status;
    if (IsRejection(unvalidated)) {
      RecordOmission(statement, status.GetError());
    } else if (!unvalidated.IsOk()) {
      return unvalidated;
    } else if (statement.find(" FOREIGN KEY (") != std::string::npos) {
      RecordOmission("the validation of " + statement, status.GetError());
    } else {
      // A check can depend on the time or the session, so the source's rows may violate it too.
      fmt::print(stderr, "restore: some rows violate this check: {} NOT VALID\n",
                 DescribeStatement(statement));
    }
  }
  return {};
}

Result<bool> RejectedDefinitions::DropViolatedDefinition(const Chunk& chunk, const Error& error,
                                                         const std::function<Status()>& copy_row) {
  ASSIGN_OR_RETURN(
      const auto definitions,
      client_.ReadRows(fmt::format(kDefinitionQuery, QuoteLiteral(chunk.copy_target + " "),
                                   QuoteLiteral(error.constraint_name)),
                       3));
  // An error of an expression names no definition, so they are dropped until the outcome changes.
  std::string removals = "BEGIN";
  for (const std::vector<std::string>& definition : definitions) {
    bool is_dropped = false;
    const Status status = RunWithRetries([&]() -> Status {
      Status outcome = client_.Query(removals + ";" + definition[0]).GetStatus();
      is_dropped = outcome.IsOk();
      if (is_dropped) outcome = copy_row();
      RETURN_IF_ERROR(client_.Query("ROLLBACK").GetStatus());
      return outcome;
    });
    if (!is_dropped && IsRejection(status)) continue;
    removals += ";" + definition[0];
    if (status.HasCode(error.code) && status.GetError().message == error.message) continue;
    if (!IsRejection(status)) RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(RunWithRetries([&] { return client_.Query(definition[0]).GetStatus(); }));
    if (definition[1].empty()) {
      RecordOmission(definition[2], error);
    } else {
      dropped_statements_.push_back(FindOriginalStatement(definition[1]));
    }
    return true;
  }
  return false;
}

void RejectedDefinitions::RecordOmittedRows(const Chunk& chunk, size_t first_line, size_t row_count,
                                            const Error& error) {
  fmt::print(stderr, "restore: omitted {} rows of {}, from line {} of {}: {}\n", row_count,
             chunk.copy_target, first_line, chunk.file_name, error.message);
  omitted_row_count_ += row_count;
}

Status RejectedDefinitions::GetStatus() const {
  if (omitted_row_count_ > 0) {
    return MakeError(sql_state::kInvalidObjectDefinition,
                     "the {} rows and {} statements above were omitted; the rest was restored",
                     omitted_row_count_, omitted_statement_count_);
  }
  if (omitted_statement_count_ == 0) return {};
  return MakeError(sql_state::kInvalidObjectDefinition,
                   "all rows were restored, but the {} statements above were omitted; correct and "
                   "run them",
                   omitted_statement_count_);
}

std::string RejectedDefinitions::FindOriginalStatement(const std::string& statement) const {
  // It ends after the names of the table and of the check or the index.
  const size_t end = statement.find(statement.starts_with("ALTER ") ? " CHECK (" : " USING ");
  if (end == std::string::npos) return statement;
  static const RE2 kOnlyPattern(
      fmt::format("^(CREATE (?:UNIQUE )?INDEX {} ON) ONLY", kDumpedNamePattern), RE2::Latin1);
  for (std::string original : saved_call_statements_) {
    RE2::Replace(&original, kOnlyPattern, R"(\1)");
    if (original.starts_with(std::string_view(statement).substr(0, end + 1))) return original;
  }
  return statement;
}

void RejectedDefinitions::RecordOmission(std::string_view statement, const Error& error) {
  fmt::print(stderr, "restore: omitted {}: {}\n", DescribeStatement(statement), error.message);
  ++omitted_statement_count_;
}

}  // namespace snapshard::backup
