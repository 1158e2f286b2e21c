#pragma once

#include <optional>
#include <string>

#include "net/address.h"
#include "pgclient/connection.h"

namespace snapshard::pgclient {

// Checks that all connections of a tool lead to one database of one cluster. Servers that lack the
// parameter cluster_id, such as PostgreSQL, differ only by the name of their database.
class ClusterIdentity {
 public:
  // Fails if `connection` leads elsewhere than that of the first call. `address` is its server's.
  Task<Status> CheckConnection(Connection& connection, Address address);

 private:
  std::optional<std::string> description_;
  Address first_address_;
};

}  // namespace snapshard::pgclient
