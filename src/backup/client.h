#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backup/backup.h"
#include "pgclient/cluster_identity.h"
#include "pgclient/connector.h"

namespace snapshard::backup {

// A blocking connection with its own event loop, so that each job can have its own thread.
class Client {
 public:
  // A request fails after `timeout` without any progress. The search path is empty, so that no
  // unqualified name denotes a role's function.
  static Result<Client> Connect(const pgclient::ConnectionUrl& url, Duration timeout,
                                pgclient::ClusterIdentity& identity);
  Result<Client> ConnectToDatabase(const std::string& name, Duration timeout) const;
  // Each row has one name.
  Result<std::vector<std::vector<std::string>>> ListOtherDatabases();

  void SetTimeout(Duration timeout) { connection_->SetTimeout(timeout); }
  // Returns the number of affected rows.
  Result<uint64_t> Query(std::string_view sql, pgclient::ResponseHandler handler = {});
  // NULL becomes an empty string.
  Result<std::vector<std::vector<std::string>>> ReadRows(std::string_view sql, size_t column_count);

 private:
  pgclient::ConnectionUrl url_;
  std::unique_ptr<SystemEventLoop> loop_ = SystemEventLoop::Create();
  std::unique_ptr<pgclient::Connection> connection_;
};

// Fails unless all URLs that answer lead to one cluster, even those that no job needs.
Result<std::vector<Client>> ConnectJobs(const Options& options, Duration timeout);

// Prefixes the message of an error with `context`.
Status AddContext(const Status& status, std::string_view context);

// Repeats `run` after the errors of a failover or a deadlock that prove that it has not committed.
Status RunWithRetries(const std::function<Status()>& run);

}  // namespace snapshard::backup
