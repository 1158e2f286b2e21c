#pragma once

#include <span>

#include "pgwire/backend_messages.h"
#include "pgwire/copy_format.h"
#include "sql/parser/ast.h"

namespace snapshard {

// Validates the options of `copy` as PostgreSQL does. `columns` are the copied columns.
Result<pgwire::CopyFormat> ParseCopyOptions(const sql::ast::Copy& copy,
                                            std::span<const pgwire::FieldDescription> columns);

}  // namespace snapshard
