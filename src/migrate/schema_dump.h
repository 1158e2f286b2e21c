#pragma once

#include <string>
#include <vector>

#include "migrate/migration.h"

namespace snapshard::migrate {

// The source's roles that the target lacks, without their passwords, and the stored settings. Each
// attribute is a statement of its own, so that the plan can replace it.
Result<std::vector<std::string>> DumpRoles(Migration& migration);
// A script that gives those roles their SCRAM verifiers. It must not be printed or stored.
Result<std::string> DumpPasswords(Migration& migration);
// The statements of pg_dump --schema-only, and those that fill the materialized views.
Result<std::vector<std::string>> DumpDefinitions(Migration& migration);

}  // namespace snapshard::migrate
