#pragma once

#include "simulation/sql/wire_connection.h"

namespace snapshard::simulation {

// Changes its temporary tables at random, and compares their rows with the expected ones. Its
// errors are added to the violations of `history`.
class TemporaryTableClient {
 public:
  // `loop` is not affected by faults.
  TemporaryTableClient(SqlCluster& cluster, EventLoop& loop, History& history)
      : cluster_(cluster),
        loop_(loop),
        history_(history),
        random_(cluster.simulation.GetRandom()) {}

  Task<> RunTransaction();
  uint64_t GetCheckCount() const { return check_count_; }

 private:
  Task<> Connect();
  // Returns statements for `row_count` rows in the table `kept`, and updates it. Without a value,
  // the tables do not exist.
  std::string GenerateChange(std::optional<uint64_t>& row_count);
  // Returns whether `text` has succeeded. It disconnects unless the session's state is known.
  Task<bool> RunQuery(std::string text);

  SqlCluster& cluster_;
  EventLoop& loop_;
  History& history_;
  Random& random_;
  std::unique_ptr<WireConnection> connection_;
  std::optional<uint64_t> row_count_;
  uint64_t check_count_ = 0;
};

}  // namespace snapshard::simulation
