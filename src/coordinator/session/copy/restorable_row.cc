#include "coordinator/session/copy/restorable_row.h"

#include <algorithm>

#include "coordinator/session/query/wide_rows.h"
#include "pgwire/copy_reader.h"
#include "sql/types/key_encoding.h"
#include "sql/types/row_encoding.h"
#include "txn/row_size_limits.h"

namespace snapshard {
namespace {

constexpr size_t kMaxKeyOverhead = 64;  // Bytes of a storage ID and a row ID.

Status CheckSize(std::string_view form, size_t size, size_t max_size) {
  if (size <= max_size) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "{} row of {} bytes exceeds the limit of {} bytes", form, size, max_size);
}

}  // namespace

RestorableRowChecker::RestorableRowChecker(std::shared_ptr<const sql::TableDefinition> table,
                                           const pgwire::CopyFormat& format,
                                           sql::SessionSettings settings)
    : table_(std::move(table)),
      is_binary_(format.kind == pgwire::CopyFormat::Kind::kBinary),
      settings_(settings) {
  for (const auto& column : format.columns) positions_.push_back(*table_->FindColumn(column.name));
}

Status RestorableRowChecker::CheckRow(sql::RowView row,
                                      std::span<const pgwire::CopyWriter::Field> fields,
                                      size_t output_size) const {
  RETURN_IF_ERROR(CheckSize("COPY", output_size, pgwire::CopyReader::kMaxRowSize));
  if (IsWideRow(row))
    RETURN_IF_ERROR(CheckSize("stored", ComputeStoredSize(row), kMaxRestoredRowSize));
  for (size_t index = 0; index < row.size(); ++index) {
    if (!fields[index]) continue;
    const sql::ColumnDefinition& column = table_->columns[positions_[index]];
    if (const Status status = CheckValue(column.type, row[index], *fields[index]); !status.IsOk()) {
      return MakeError(status.GetError().code, R"(column "{}": {:.200})", column.name,
                       status.GetError().message);
    }
  }
  return {};
}

Status RestorableRowChecker::CheckValue(const sql::Type& type, const sql::Value& value,
                                        std::string_view field) const {
  ASSIGN_OR_RETURN(const sql::Value parsed, is_binary_ ? sql::ParseBinary(type, field)
                                                       : sql::ParseText(type, field, settings_));
  if (!type.IsComparable() || sql::CompareValues(parsed, value) == 0) return {};
  return MakeError(sql_state::kInvalidTextRepresentation, "input as type {} changes the value",
                   type.ToString());
}

// The restored table may be clustered by its primary key even if this one is not.
size_t RestorableRowChecker::ComputeStoredSize(sql::RowView row) const {
  std::string bytes;
  sql::AppendRow(row, bytes);
  const sql::IndexDefinition* key = table_->FindPrimaryKey();
  for (size_t index = 0; index < row.size() && key != nullptr; ++index) {
    if (std::ranges::count(key->keys, positions_[index], &sql::IndexKey::GetColumn) > 0)
      sql::AppendKey(row[index], bytes);
  }
  return kMaxKeyOverhead + bytes.size();
}

}  // namespace snapshard
