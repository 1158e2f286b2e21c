#pragma once

#include <functional>

#include "common/status.h"
#include "sql/catalog/definitions.h"
#include "sql/parser/ast_ddl.h"

namespace snapshard::sql {

// Checks the database, the parameter and the value of a statement, and that the current role may
// change that parameter. The result has a text only for SET. The session knows the parameters.
using SettingResolver = std::function<Result<StoredSetting>(const ast::AlterSetting&)>;

}  // namespace snapshard::sql
