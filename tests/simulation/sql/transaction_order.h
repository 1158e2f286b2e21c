#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "common/hash_map.h"
#include "simulation/sql/write_index.h"

namespace snapshard::simulation {

// A history keeps promises P1 to P4 if each snapshot and each commit can be given an instant
// between its request and its response, such that a snapshot contains exactly the commits before
// it. A READ COMMITTED transaction has one snapshot for each statement, in their order. Under
// snapshot isolation, DDL before the first query has its own if that can have been renewed
// (docs/locks.md).
//
// This class collects the orders of those instants that the reads imply, and keeps the earliest
// possible time of each. A Require method fails if its order contradicts the earlier ones or real
// time; the error shows the chain of orders, with the `token` that implied each.
class TransactionOrder {
 public:
  TransactionOrder(const History& history, const WriteIndex& writes);

  // These require that `writer`, `first` and `second` have committed. They have no effect if both
  // transactions are the same.
  Status RequireVisibility(const StatementRecord& reader, const TransactionRecord& writer,
                           bool is_visible, Token token);
  Status RequireCommitOrder(const TransactionRecord& first, const TransactionRecord& second,
                            Token token);
  Status RequireCommitBefore(const TransactionRecord& writer, EventNumber event);
  Status RequireSnapshotBefore(const StatementRecord& reader, EventNumber event);

  // Whether the snapshot of `reader` contains `writer`, if real time or RequireVisibility() has
  // determined that.
  std::optional<bool> GetVisibility(const StatementRecord& reader,
                                    const TransactionRecord& writer) const;

 private:
  struct Edge {
    size_t source_index = 0;
    size_t target_index = 0;
    Token token = 0;
  };

  struct Instant {
    EventNumber request_event = 0;
    EventNumber response_event = kNever;
    // The last event that precedes it, and the number of instants in between.
    std::pair<EventNumber, uint32_t> earliest_time{request_event, 0};
    std::optional<Edge> critical_edge;  // The one that has determined earliest_time.
    std::vector<Edge> outgoing_edges;
  };

  size_t GetSnapshotIndex(const StatementRecord& reader) const {
    const auto entry = ddl_snapshot_indexes_.find(&reader);
    return entry != ddl_snapshot_indexes_.end()
               ? entry->second
               : commit_indexes_[reader.transaction_number] + 1 + reader.snapshot_index;
  }
  void AddStatementSnapshots(const TransactionRecord& transaction, const WriteIndex& writes);
  void AddDdlSnapshots(const TransactionRecord& transaction, const History& history,
                       const WriteIndex& writes);
  size_t GetCommitIndex(const TransactionRecord& transaction) const {
    return commit_indexes_[transaction.number];
  }
  std::string DescribeInstant(size_t index) const;
  Status RequireInstantBefore(size_t index, EventNumber event);
  Status AddEdge(const Edge& edge);
  Status PropagateTime(const Edge& edge, size_t origin_index);
  std::string DescribeChain(size_t last_index) const;

  std::vector<Instant> instants_;  // The commit of each transaction, followed by its snapshots.
  std::vector<size_t> commit_indexes_;
  HashMap<const StatementRecord*, size_t> ddl_snapshot_indexes_;
  HashMap<std::pair<size_t, size_t>, bool> visibilities_;
};

}  // namespace snapshard::simulation
