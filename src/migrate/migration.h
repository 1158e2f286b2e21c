#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <vector>

#include "migrate/connection.h"
#include "migrate/plan.h"
#include "migrate/tables.h"

namespace snapshard::migrate {

// A position in the source's log. It stands for the transactions whose commit record starts below.
using Lsn = uint64_t;
inline constexpr Lsn kMaxLsn = std::numeric_limits<Lsn>::max();

std::string FormatLsn(Lsn position);
Lsn ParseLsn(std::string_view text);

// The values of snapshard_migration.state.phase on the target.
namespace phase {
inline constexpr std::string_view kNotStarted;  // The table does not exist.
inline constexpr std::string_view kCopying = "copying";
inline constexpr std::string_view kStreaming = "streaming";
inline constexpr std::string_view kCutOver = "cut over";
inline constexpr std::string_view kMovingBack = "moving back";
}  // namespace phase

// One attempt of a command: its control connections, and what it knows of both sides.
struct Migration {
  static Result<Migration> Open(Plan plan, size_t job_count);

  // All sessions use the same text formats and an empty search path. Thread-safe.
  Result<Connection> ConnectToSource(bool is_replication = false) const;
  // Starts with the URL at `job_index`, and tries each. The session fires no triggers. Thread-safe.
  Result<Connection> ConnectToTarget(size_t job_index) const;

  // Fails if a side's state belongs to another pair of databases.
  Result<bool> IsSourcePrepared();
  Status ReadPhase();
  // Fails if another `run` command is connected, and otherwise excludes it from now on.
  Status ExcludeOtherRuns();
  // Waits for the source's lock, fences all earlier owners, and then reads `phase` and `position`.
  Status AcquireOwnership();
  // The same, but fails at once while `run` has not completed the copy.
  Status AcquireOwnershipAfterCopy();
  Status ReleaseOwnership();
  // Whether another command waits in AcquireOwnership().
  Result<bool> IsOwnershipRequested();
  // Runs `UPDATE state SET assignments` in the transaction of `connection`. Fails with 55006 if
  // there is a later owner. Thread-safe.
  Status UpdateState(Connection& connection, std::string_view assignments) const;
  // Sets `tables`.
  Status LoadTables();

  Plan plan;
  size_t job_count = 1;
  Connection source;
  Connection target;
  // Of the slots, publications, subscription and role. It identifies both databases.
  std::string name;
  std::string cluster_id;
  std::string phase;
  Lsn position = 0;  // Of the target, when the ownership was acquired.
  int64_t owner_number = 0;
  std::vector<Table> tables;
};

Error MakeOwnershipError();

// Prints a line of progress. Thread-safe.
void PrintProgress(std::string_view line);

// Calls `run` with new connections until it returns something else than a transient error, or
// until `max_attempt_count` is reached. The first connections must succeed.
Status RunAttempts(const Path& plan_file, size_t job_count, size_t max_attempt_count,
                   const std::function<Status(Migration&)>& run);

}  // namespace snapshard::migrate
