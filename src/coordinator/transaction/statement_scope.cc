#include "coordinator/transaction/statement_scope.h"

namespace snapshard::coordinator {
namespace {

using enum Verdict;

bool HasCatalogOrMapChanged(const StatementScope& scope, const LatestState& latest) {
  return latest.catalog.version != scope.snapshot->catalog->version ||
         latest.map_version != scope.snapshot->bucket_map->version;
}

bool MayDependOnRows(const Status& outcome) {
  return !outcome.IsOk() && !outcome.HasCode(sql_state::kLockNotAvailable) &&
         !outcome.GetError().code.GetText().starts_with("40");
}

// No version shows a holder for which it has waited if one of the two has used FOR KEY SHARE.
bool MayMissAwaitedHolder(const ReadSet& reads) {
  return (reads.unlocked_version || reads.has_nested_unlocked_read) &&
         reads.first_waiting_command_id != kNoCommandId;
}

// Returns the restart that the execution needs whatever a later snapshot shows, if there is one.
std::optional<Verdict> FindRestart(const StatementScope& scope, const LatestState& latest) {
  const StatementHistory& history = scope.history;
  const bool allows_conflict = history.conflict_count < StatementHistory::kMaxConflictCount;
  if (scope.outcome.HasCode(sql_state::kDeadlockDetected)) {
    // Without earlier locks, it leaves no cycle behind, and eventually is the oldest of the next.
    if (scope.reads.lost_lock && (allows_conflict || !history.has_earlier_locks))
      return kRestartStatementWithoutLocks;
  } else if (scope.outcome.HasCode(sql_state::kSerializationFailure)) {
    if (allows_conflict && (scope.reads.has_conflict || HasCatalogOrMapChanged(scope, latest)))
      return kRestartStatement;
  } else if (!scope.outcome.HasCode(sql_state::kLockNotAvailable)) {
    if (scope.HasOutdatedRead() ||
        (MayMissAwaitedHolder(scope.reads) && !scope.irreversible_definitions &&
         history.wait_count < StatementHistory::kMaxWaitCount))
      return kRestartStatement;
  }
  return std::nullopt;
}

Verdict ValidateStatement(const StatementScope& scope, const LatestState& latest,
                          bool follows_reads) {
  if (const auto restart = FindRestart(scope, latest)) return *restart;
  const ReadSet& reads = scope.reads;
  const auto& irreversible = scope.irreversible_definitions;
  // The newest versions of several keys belong to one snapshot only if no primary was replaced.
  const bool needs_current_primaries = reads.has_newer_version && reads.key_count > 1;
  // A newer version can violate the constraint of an online build that has been removed since, and
  // its writer can have replaced a routine or a view. The manager checks only what commits.
  const bool needs_current_catalog =
      reads.has_newer_version &&
      (MayDependOnRows(scope.outcome) || (reads.has_read_catalog && !irreversible));
  const bool needs_current_definitions =
      reads.has_newer_version && irreversible && !irreversible->empty();
  // A routine's write has left a row unlocked, under a snapshot that precedes the earlier locks.
  const bool needs_unused_tables =
      !reads.unlocked_table_ids.empty() && !irreversible && scope.outcome.IsOk();
  if (!follows_reads && (needs_current_primaries || needs_current_catalog ||
                         needs_current_definitions || needs_unused_tables))
    return kConfirm;

  if (needs_current_definitions && std::ranges::any_of(*irreversible, [&](const auto& use) {
        return latest.catalog.HasChangedSince(use.first, use.second);
      }))
    return kRestartStatementWithoutLocks;
  const bool is_cached = scope.cached_snapshot != nullptr;
  if ((is_cached || needs_current_catalog) && HasCatalogOrMapChanged(scope, latest)) {
    // Only the first execution has a cached snapshot, and its names may denote other tables now.
    // Later ones keep their locks, or each could meet a newer version and further DDL.
    return is_cached || irreversible ? kRestartStatementWithoutLocks : kRestartStatement;
  }
  if (needs_unused_tables &&
      !AreTablesUnused(reads.unlocked_table_ids, scope.GetVersion(), latest.table_uses))
    return kRestartStatement;
  return kAccept;
}

}  // namespace

bool StatementScope::HasOutdatedRead() const {
  return reads.unlocked_version &&
         (!IsConfirmed() || cached_snapshot != nullptr ||
          *reads.unlocked_version < std::max(reads.required_version, GetVersion()));
}

Verdict ValidateReads(const StatementScope& scope, const LatestState& latest, bool follows_reads) {
  if (scope.kind == StatementScope::Kind::kStatement)
    return ValidateStatement(scope, latest, follows_reads);
  if (scope.HasOutdatedRead()) return kRestartTransaction;
  return scope.IsConfirmed() || follows_reads ? kAccept : kConfirm;
}

bool ValidateProvisionalRead(const ProvisionalRead& read, const SharedSnapshot& confirmed) {
  const std::shared_ptr<const SharedSnapshot> used = read.snapshot.lock();
  const auto has_finished_since = [&](TransactionId id) {
    return confirmed.snapshot.IsVisible(id) && !used->snapshot.IsVisible(id);
  };
  return used != nullptr && used->catalog->version == confirmed.catalog->version &&
         used->bucket_map->version == confirmed.bucket_map->version &&
         used->route_revision == confirmed.route_revision &&
         std::ranges::none_of(read.skipped_writer_ids, has_finished_since);
}

StatementHistory RecordRestart(const StatementScope& scope) {
  StatementHistory history = scope.history;
  if (IsConflict(scope.outcome)) {
    // The deadlocks of a statement without earlier locks have no limit.
    if (history.has_earlier_locks || !scope.outcome.HasCode(sql_state::kDeadlockDetected))
      ++history.conflict_count;
  } else if (!scope.HasOutdatedRead() && MayMissAwaitedHolder(scope.reads)) {
    ++history.wait_count;
  }
  // The next execution can lock other rows, so its snapshot may precede their holders too.
  history.accepts_routine_writes &= scope.reads.unlocked_table_ids.empty();
  return history;
}

}  // namespace snapshard::coordinator
