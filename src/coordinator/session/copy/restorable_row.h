#pragma once

#include <span>

#include "pgwire/copy_writer.h"
#include "sql/catalog/definitions.h"
#include "sql/types/value_io.h"

namespace snapshard {

// Determines whether COPY FROM would load the rows of a COPY TO unchanged.
class RestorableRowChecker {
 public:
  // `format` names columns of `table`.
  RestorableRowChecker(std::shared_ptr<const sql::TableDefinition> table,
                       const pgwire::CopyFormat& format, sql::SessionSettings settings);

  // COPY TO has formatted `row` as `fields`, and written those in `output_size` bytes.
  Status CheckRow(sql::RowView row, std::span<const pgwire::CopyWriter::Field> fields,
                  size_t output_size) const;

 private:
  Status CheckValue(const sql::Type& type, const sql::Value& value, std::string_view field) const;
  size_t ComputeStoredSize(sql::RowView row) const;

  std::shared_ptr<const sql::TableDefinition> table_;
  std::vector<sql::ColumnPosition> positions_;  // Of each field.
  bool is_binary_;
  sql::SessionSettings settings_;
};

}  // namespace snapshard
