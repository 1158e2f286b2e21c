#pragma once

// libpq URLs for the superuser, one for each coordinator.

#include <string>
#include <vector>

#include "cluster/config.h"

namespace snapshard::cluster {

// The URLs contain the password. Each makes its client verify the server, unless that is on
// loopback.
Result<std::vector<std::string>> BuildUrlsWithPassword(const Config& config);

// Updates the file `pgpass` beside the configuration, which the URLs name in place of the password.
// Each makes its client verify the server.
Result<std::vector<std::string>> BuildUrlsWithPasswordFile(const Config& config);

}  // namespace snapshard::cluster
