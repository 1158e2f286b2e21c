#include "backup/rejected_definitions.h"

#include <absl/strings/str_replace.h>

namespace snapshard::backup {
namespace {

// Each returns the statements that drop and create the member {1} of the table of a COPY target
// {0}.
constexpr std::string_view kCheckQuery = R"(
    SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
           format('ALTER TABLE %s ADD CONSTRAINT %I %s NOT VALID', conrelid::regclass, conname,
                  pg_get_constraintdef(oid))
    FROM pg_catalog.pg_constraint WHERE conrelid = ({0}) AND conname = {1} AND contype = 'c')";
constexpr std::string_view kIndexQuery = R"(
    SELECT format('DROP INDEX %s', oid::regclass), pg_get_indexdef(oid)
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON oid = indexrelid
    WHERE indrelid = ({0}) AND relname = {1} AND (indexprs IS NOT NULL OR indpred IS NOT NULL))";
constexpr std::string_view kTableQuery = R"(
    SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    WHERE starts_with({}, format('%I.%I ', nspname, relname)))";

std::string QuoteLiteral(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

}  // namespace

bool RejectedDefinitions::OmitStatement(const std::string& statement, const Error& error) {
  const std::string_view error_class(error.code.characters.data(), 2);
  const bool is_omitted = statement.starts_with("CREATE VIEW ")
                              ? error_class == "0A" || error_class == "22" || error_class == "42"
                              : omitted_count_ > 0 && error.code == sql_state::kUndefinedTable;
  if (is_omitted) RecordOmission(statement, error);
  return is_omitted;
}

Status RejectedDefinitions::DropViolatedDefinition(Client& client, const Chunk& chunk,
                                                   const Error& error) {
  const bool is_check = error.code == sql_state::kCheckViolation;
  const std::string query =
      fmt::format(fmt::runtime(is_check ? kCheckQuery : kIndexQuery),
                  fmt::format(kTableQuery, QuoteLiteral(chunk.copy_target + " ")),
                  QuoteLiteral(error.constraint_name));
  ASSIGN_OR_RETURN(const auto rows, client.ReadRows(query, 2));
  if (rows.empty()) return error;
  const std::string& creation = rows[0][1];
  if (is_check) {
    fmt::print(stderr, "restore: some rows violate this check: {}\n", creation);
    check_statements_.push_back(creation);
  } else {
    RecordOmission(creation, error);
  }
  return client.Query(rows[0][0]).GetStatus();
}

Status RejectedDefinitions::GetStatus() const {
  if (omitted_count_ == 0) return {};
  return MakeError(sql_state::kInvalidObjectDefinition,
                   "all rows were restored, but the {} statements above were omitted; correct and "
                   "run them",
                   omitted_count_);
}

void RejectedDefinitions::RecordOmission(const std::string& statement, const Error& error) {
  fmt::print(stderr, "restore: omitted {}: {}\n", statement, error.message);
  ++omitted_count_;
}

}  // namespace snapshard::backup
