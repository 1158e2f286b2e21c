#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "files/file_system.h"

namespace snapshard::migrate {

// The file that `assess` writes and the user edits. It has no password.
struct Plan {
  struct Distribution {
    std::string clause;  // What follows DISTRIBUTE BY.
    std::string reason;
  };
  struct UnsupportedStatement {
    std::string error;
    std::optional<std::string> replacement;  // An empty one omits the statement.
    size_t index = 0;  // The file lists them in this order, in which they run.
  };

  std::string source_url;
  std::vector<std::string> target_urls;
  // How the source's server reaches the target, for the reverse stream. Empty if there is none.
  std::string reverse_connection_string;
  std::map<std::string, Distribution> distributions;                   // By qualified table name.
  std::map<std::string, UnsupportedStatement> unsupported_statements;  // By their text.
};

// Fails if a URL is missing, is invalid or has a password.
Status CheckConnectionStrings(const Plan& plan);

Result<Plan> ReadPlan(const Path& file);
Status WritePlan(const Plan& plan, const Path& file);

}  // namespace snapshard::migrate
