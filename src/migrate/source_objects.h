#pragma once

// What a migration needs of the source, and what it creates there.

#include <string>
#include <vector>

#include "migrate/migration.h"

namespace snapshard::migrate {

// Published. An event trigger inserts a row for each DDL statement.
inline constexpr std::string_view kDdlTableName = "snapshard_migration.ddl_statements";

// Describes each property of the source that would lose data or prevent the stream.
Result<std::vector<std::string>> ListSourceProblems(Connection& source);

// Creates the event triggers, the publication and the slot, unless they exist, and sets the replica
// identities that the stream needs. Returns the slot's position.
Result<Lsn> PrepareSource(Migration& migration);
// Fails if the source has had DDL since PrepareSource().
Status CheckNoDdl(Connection& source);
// Returns a position above every commit that the source has acknowledged.
Result<Lsn> ReadSourcePosition(Connection& source);

// Removes the slot `name`, if it exists. Waits for a session that still uses it. For either side.
Status DropSlot(Connection& connection, const std::string& name);
// Removes the slot, the publication and the event triggers.
Status StopForwardStream(Migration& migration);
// Removes the rest, and restores the replica identities.
Status RemoveSourceObjects(Migration& migration);

// A snapshot of the source that has exactly the transactions below `position`. Other sessions can
// import it while this object exists.
struct SourceSnapshot {
  // Waits for the source's running writers.
  static Result<SourceSnapshot> Export(const Migration& migration);

  Connection connection;
  std::string name;
  Lsn position = 0;
};

// Starts a read-only transaction under an exported snapshot. For either side.
Status ImportSnapshot(Connection& connection, const std::string& name);
// False if a TRUNCATE or a rewrite has hidden the rows of `table` from the snapshot.
// Requires: the transaction has read the table, and so locks it.
Result<bool> IsTableInSnapshot(Connection& source, const Table& table);

}  // namespace snapshard::migrate
