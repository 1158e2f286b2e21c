#include "pgclient/cluster_identity.h"

namespace snapshard::pgclient {

Task<Status> ClusterIdentity::CheckConnection(Connection& connection, Address address) {
  std::string description;
  const auto describe_row = [&](Row row) {
    if (row.size() != 2) return;
    description = fmt::format(R"(database "{}" of cluster {})", row[0].value_or(""),
                              row[1].value_or("without an ID"));
  };
  const Result<uint64_t> result = co_await connection.Query(
      "SELECT pg_catalog.current_database(), pg_catalog.current_setting('cluster_id', true)",
      {.handle_row = describe_row});
  CO_RETURN_IF_ERROR(result.GetStatus());
  if (!description_) {
    description_ = description;
    first_address_ = address;
  }
  if (description == *description_) co_return Status();
  co_return MakeError(sql_state::kInvalidParameterValue,
                      "the URLs lead to different databases: {} has {}, and {} has {}",
                      first_address_.ToString(), *description_, address.ToString(), description);
}

}  // namespace snapshard::pgclient
