#pragma once

#include <optional>
#include <span>

#include "common/node_id.h"
#include "pgwire/backend_messages.h"
#include "pgwire/copy_format.h"
#include "sql/parser/ast.h"

namespace snapshard {

// Validates the options of `copy` as PostgreSQL does. `columns` are the copied columns.
Result<pgwire::CopyFormat> ParseCopyOptions(const sql::ast::Copy& copy,
                                            std::span<const pgwire::FieldDescription> columns);

// The option SHARD n of COPY table TO, which copies only the rows that group n holds.
Result<std::optional<GroupId>> ParseShardOption(const sql::ast::Copy& copy, GroupId group_count);

}  // namespace snapshard
