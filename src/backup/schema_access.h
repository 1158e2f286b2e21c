#pragma once

// Until its last statements, a restore keeps every schema accessible only to superusers. Another
// role could otherwise call a function that the administrator still owns, or replace a table by one
// whose trigger runs as the administrator.

#include <string>
#include <vector>

namespace snapshard::backup {

inline constexpr const char* kRestrictPublicSchemaSql =
    "ALTER SCHEMA public OWNER TO CURRENT_USER; REVOKE USAGE ON SCHEMA public FROM PUBLIC";

// Whether a dumped statement sets the owner of the schema "public", or restricts its use. Neither
// makes a database non-empty.
bool IsInitialSchemaStatement(const std::string& statement);

// Removes each owner and privilege of a schema from the statements of a backup. Returns the
// statements that set them, after kRestrictPublicSchemaSql. The schema "public" keeps its owner in
// `target_statements` unless the backup has one.
std::vector<std::string> ExtractSchemaAccess(std::vector<std::string>& statements_before_data,
                                             std::vector<std::string>& statements_after_data,
                                             const std::vector<std::string>& target_statements);

}  // namespace snapshard::backup
