#pragma once

#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "sql/types/value_io.h"

namespace snapshard {

// Formats a stored key of `table` or of one of its indexes as "(id, day)=(7, 2027-01-08)". `key`
// follows `storage_id`, and may be truncated. What cannot be decoded is shown in hexadecimal.
std::string DescribeKey(const sql::TableDefinition& table, StorageId storage_id,
                        std::string_view key, const sql::SessionSettings& settings);

}  // namespace snapshard
