#include "migrate/batch_statements.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "backup/client.h"

namespace snapshard::migrate {
namespace {

using Tuples = std::vector<const Tuple*>;

// The relation `v` of a statement, with one array parameter for each of its columns.
class InputRelation {
 public:
  explicit InputRelation(const Table& table) : table_(table) {}

  // Returns an expression for the column at `index` of `tuples`.
  std::string AddValues(const Tuples& tuples, size_t index) {
    TextArray& array = parameters_.emplace_back();
    for (const Tuple* tuple : tuples) array.Append((*tuple)[index].text);
    return fmt::format("v.c{}::{}", parameters_.size(), table_.columns[index].type);
  }

  std::string AddRows(const Tuples& tuples) {
    std::vector<std::string> values;
    values.reserve(table_.columns.size());
    for (size_t index = 0; index < table_.columns.size(); ++index)
      values.push_back(AddValues(tuples, index));
    return fmt::to_string(fmt::join(values, ", "));
  }

  // Returns a condition for whether that column is unchanged.
  std::string AddUnchangedFlags(const Tuples& tuples, size_t index) {
    TextArray& array = parameters_.emplace_back();
    for (const Tuple* tuple : tuples) array.Append((*tuple)[index].is_unchanged ? "t" : "f");
    return fmt::format("v.c{} = 't'", parameters_.size());
  }

  // Returns the condition that joins it to the table `t`.
  std::string AddKeys(const Tuples& tuples) {
    std::vector<std::string> conditions;
    conditions.reserve(table_.key_indexes.size());
    for (const size_t index : table_.key_indexes) {
      conditions.push_back(fmt::format("t.{} = {}", QuoteName(table_.columns[index].name),
                                       AddValues(tuples, index)));
    }
    return fmt::to_string(fmt::join(conditions, " AND "));
  }

  std::string Format(bool has_row_number = false) const {
    std::vector<std::string> calls;
    std::vector<std::string> names;
    for (size_t number = 1; number <= parameters_.size(); ++number) {
      calls.push_back(fmt::format("unnest(${})", number));
      names.push_back(fmt::format("c{}", number));
    }
    if (has_row_number) names.emplace_back("row_number");
    return fmt::format("ROWS FROM ({}){} AS v ({})", fmt::join(calls, ", "),
                       has_row_number ? " WITH ORDINALITY" : "", fmt::join(names, ", "));
  }

  Result<Connection::Response> Send(Connection& target, const std::string& sql) const {
    return target.Send(sql, parameters_);
  }

 private:
  const Table& table_;
  std::vector<TextArray> parameters_;
};

Status CheckRowCount(const Result<Connection::Response>& response, size_t expected_count) {
  RETURN_IF_ERROR(response.GetStatus());
  if (response->affected_row_count == expected_count) return {};
  return MakeError(sql_state::kDataCorrupted,
                   "the target differs from the source: it has {} of {} changed rows",
                   response->affected_row_count, expected_count);
}

Status InsertRows(Connection& target, const Table& table, const Tuples& rows) {
  if (rows.empty()) return {};
  InputRelation input(table);
  const std::string values = input.AddRows(rows);
  return CheckRowCount(
      input.Send(target, fmt::format("INSERT INTO {} ({}) SELECT {} FROM {}", table.name,
                                     table.FormatColumnNames(), values, input.Format())),
      rows.size());
}

// One statement, at whose end the unique keys are checked, so that rows can exchange their values.
Status UpdateRows(Connection& target, const TableChanges& changes, const Tuples& old_rows,
                  const Tuples& new_rows) {
  if (old_rows.empty()) return {};
  const Table& table = changes.GetTable();
  const bool assigns_keys =
      changes.ChangesKeys() || table.key_indexes.size() == table.columns.size();
  InputRelation input(table);
  const std::string condition = input.AddKeys(old_rows);
  std::vector<std::string> assignments;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (!assigns_keys && std::ranges::count(table.key_indexes, index) > 0) continue;
    const std::string name = QuoteName(table.columns[index].name);
    std::string value = input.AddValues(new_rows, index);
    if (std::ranges::any_of(new_rows,
                            [&](const Tuple* row) { return (*row)[index].is_unchanged; })) {
      value = fmt::format("CASE WHEN {} THEN t.{} ELSE {} END",
                          input.AddUnchangedFlags(new_rows, index), name, value);
    }
    assignments.push_back(fmt::format("{} = {}", name, value));
  }
  return CheckRowCount(
      input.Send(target, fmt::format("UPDATE {} AS t SET {} FROM {} WHERE {}", table.name,
                                     fmt::join(assignments, ", "), input.Format(), condition)),
      old_rows.size());
}

// No condition tells equal rows apart, so this deletes them all, and adds the surplus to
// `surplus_rows`. Rows are compared as text, because a type can lack equality or ignore a
// difference.
Status DeleteRowsWithoutKey(Connection& target, const TableChanges& changes, const Tuples& rows,
                            Tuples& surplus_rows) {
  const Table& table = changes.GetTable();
  Tuples distinct_rows;
  std::vector<size_t> remaining_counts;
  StringMap<size_t> indexes_by_key;
  for (const Tuple* row : rows) {
    const auto [entry, is_new] =
        indexes_by_key.try_emplace(changes.EncodeKey(*row), distinct_rows.size());
    if (is_new) {
      distinct_rows.push_back(row);
      remaining_counts.push_back(0);
    }
    ++remaining_counts[entry->second];
  }
  std::vector<std::string> names;
  names.reserve(table.columns.size());
  for (const Column& column : table.columns) names.push_back("t." + QuoteName(column.name));
  InputRelation input(table);
  const std::string values = input.AddRows(distinct_rows);
  ASSIGN_OR_RETURN(
      Connection::Response response,
      input.Send(target,
                 fmt::format("DELETE FROM {} AS t USING {} WHERE ROW({})::text = "
                             "ROW({})::text RETURNING v.row_number",
                             table.name, input.Format(true), fmt::join(names, ", "), values)));
  for (const auto& row : response.rows) {
    const size_t index = ParseInteger(row[0]) - 1;
    if (remaining_counts.at(index) > 0) {
      --remaining_counts[index];
    } else {
      surplus_rows.push_back(distinct_rows[index]);
      --response.affected_row_count;
    }
  }
  return CheckRowCount(std::move(response), rows.size());
}

Status DeleteRows(Connection& target, const TableChanges& changes, const Tuples& rows,
                  Tuples& surplus_rows) {
  if (rows.empty()) return {};
  const Table& table = changes.GetTable();
  if (table.key_indexes.empty()) return DeleteRowsWithoutKey(target, changes, rows, surplus_rows);
  InputRelation input(table);
  const std::string condition = input.AddKeys(rows);
  return CheckRowCount(input.Send(target, fmt::format("DELETE FROM {} AS t USING {} WHERE {}",
                                                      table.name, input.Format(), condition)),
                       rows.size());
}

Status WriteTableRows(Connection& target, const TableChanges& changes,
                      const RowFilter& is_selected) {
  Tuples deleted_rows;
  Tuples old_rows;
  Tuples new_rows;
  Tuples inserted_rows;
  for (const RowChange& row : changes.GetRows()) {
    if ((row.old_row.empty() && row.new_row.empty()) || !is_selected(changes, row)) continue;
    if (row.new_row.empty()) {
      deleted_rows.push_back(&row.old_row);
    } else if (row.old_row.empty()) {
      inserted_rows.push_back(&row.new_row);
    } else {
      old_rows.push_back(&row.old_row);
      new_rows.push_back(&row.new_row);
    }
  }
  RETURN_IF_ERROR(DeleteRows(target, changes, deleted_rows, inserted_rows));
  RETURN_IF_ERROR(UpdateRows(target, changes, old_rows, new_rows));
  return InsertRows(target, changes.GetTable(), inserted_rows);
}

}  // namespace

Status WriteTruncations(Connection& target, const ChangeBatch& batch) {
  std::vector<std::string_view> names;
  for (const auto& [id, changes] : batch.tables) {
    if (changes.GetTruncation() == TableChanges::Truncation::kTruncate)
      names.push_back(changes.GetTable().name);
    if (changes.GetTruncation() == TableChanges::Truncation::kDeleteAll)
      RETURN_IF_ERROR(target.Execute("DELETE FROM " + changes.GetTable().name));
  }
  if (names.empty()) return {};
  // The source has truncated each referencing table too, but it names only the partitions of one.
  return target.Execute(fmt::format("TRUNCATE {} CASCADE", fmt::join(names, ", ")));
}

Status WriteRows(Connection& target, const ChangeBatch& batch, const RowFilter& is_selected) {
  for (const auto& [id, changes] : batch.tables) {
    const Status status = WriteTableRows(target, changes, is_selected);
    if (!status.IsOk()) return backup::AddContext(status, "table " + changes.GetTable().name);
  }
  return {};
}

}  // namespace snapshard::migrate
