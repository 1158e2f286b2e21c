#pragma once

// What the clients of a cluster did and saw, and the check of that record against the promises.

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster/test_fragment.h"
#include "txn/snapshot.h"

namespace snapshard::simulation {

// Orders the calls and returns of all clients in real time.
using EventNumber = uint64_t;

// The definition of the only table is recorded as if it were a row with this key.
inline constexpr RowKey kDefinitionKey{UINT16_MAX, 0};

// What a rollback to a savepoint undoes.
struct Effects {
  // An empty optional is a deletion.
  std::map<RowKey, std::optional<Row>> writes;
  std::set<RowKey> locked_keys;
  std::set<RowKey> exclusively_locked_keys;
  std::set<RowKey> inserted_keys;
};

// One transaction ID.
struct AttemptRecord {
  TransactionId id = kInvalidTransactionId;
  Snapshot snapshot;
  EventNumber begin_call = 0;
  EventNumber begin_return = 0;
  // Without the reads of its own writes. An empty optional means that the key had no row.
  std::vector<std::pair<RowKey, std::optional<Row>>> reads;
  Effects effects;
  bool has_unlocked_read = false;
  // It writes each row that it reads, in the newest version, which `snapshot` may not see.
  bool is_whole = false;
  // It changed the definition after reading the table's rows, as an index backfill does.
  bool has_scanned_table = false;
  bool is_commit_requested = false;
  // When Commit() returned success.
  std::optional<EventNumber> commit_return;
  // Every outcome that a client was told, by Commit() or by GetOutcome().
  std::set<TransactionOutcome> reported_outcomes;
};

struct History {
  EventNumber AddEvent() { return ++event_count; }

  std::optional<GroupId> initial_group_count;  // Set if the cluster is resized.
  std::deque<AttemptRecord> attempts;
  // What a counter returned to the calls that each advanced it by 1.
  std::vector<uint64_t> counter_values;
  // The highest argument of a successful SkipIds().
  TransactionId skipped_end_id = kInvalidTransactionId;
  // Those that a client can detect by itself.
  std::vector<std::string> violations;
  EventNumber event_count = 0;
};

// Returns the violations, each starting with the name of its promise. The outcome of every attempt
// that requested the commit of a write must have been reported.
std::vector<std::string> CheckHistory(const History& history);

std::string FormatRow(const std::optional<Row>& row);

}  // namespace snapshard::simulation
