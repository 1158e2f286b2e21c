#pragma once

// The encoding of stored rows: the encoded values in order of position, with no header. A column
// keeps its position for the life of its table. A dropped column is written as NULL, and a row
// written before a column was added ends before that position.

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"
#include "txn/shard_access.h"

namespace snapshard::sql {

void AppendRow(RowView row, std::string& output);

// Removes `row.size()` values from the front of `input`, for rows that follow each other in a
// buffer. Fails with XX001.
Status ReadRow(std::string_view& input, std::span<Value> row);

struct StoredColumn {
  uint32_t position = 0;
  Value missing_value;  // The value in rows that end before `position`.

  SNAPSHARD_FIELDS(position, missing_value)
};

// Decodes a subset of the columns, and skips the others without constructing them.
class RowDecoder {
 public:
  // `columns` may be in any order, and may repeat a position.
  explicit RowDecoder(std::span<const StoredColumn> columns);

  // Sets output[i] to columns[i]. Fails with XX001. Requires: output.size() >= columns.size().
  Status Decode(std::string_view bytes, std::span<Value> output) const;
  // The same for the value of each entry. `output` has a row of `column_count` values for each.
  Status DecodeRows(std::span<const KeyValue> entries, Value* output, size_t column_count) const;

 private:
  bool TryDecode(std::string_view bytes, Value* output) const;

  struct Step {
    StoredColumn column;
    uint32_t output_index = 0;
    uint32_t advance_count = 0;  // Its position minus that of the previous step.
  };

  std::vector<Step> steps_;  // In order of position.
};

}  // namespace snapshard::sql
