#pragma once

// The messages of Service::kManagerGroup, between a data node and the manager primary. Any other
// manager member closes the link, and the data node tries the next one.

#include <map>
#include <vector>

#include "common/fields.h"
#include "common/node_id.h"
#include "common/placement_report.h"
#include "txn/bucket_layout.h"
#include "txn/catalog_image.h"
#include "txn/history_position.h"
#include "txn/identifiers.h"
#include "txn/retention.h"

namespace snapshard::group_protocol {

// What the replication slots need of the groups' logs.
struct SlotRetention {
  uint64_t epoch = 0;  // It increases whenever `confirmed_version` gains or loses its value.
  // No slot needs a commit up to this version. Nothing if there is no usable slot.
  std::optional<SnapshotVersion> confirmed_version;

  SNAPSHARD_FIELDS(epoch, confirmed_version)
};

// The end of the managers' log in the archive. It may be that of another history.
struct ArchivedPosition {
  HistoryPosition history_position;
  uint64_t index = 0;
  Term term = 0;  // Of the entry at `index`, or 0 if it is unknown.

  SNAPSHARD_FIELDS(history_position, index, term)
};

// Sent by a primary when it is promoted, about four times a second afterwards, and at once when a
// decision is late. The first one of a term registers the sender as the group's primary.
struct Heartbeat {
  Term term = 0;  // 0 from a standby, which only tests whether it can reach the manager.
  // Transactions that have held locks or been prepared here for a while, or that a request awaits.
  std::vector<TransactionId> unresolved_ids;
  // The group has logged the removal of all storage that was dropped up to this version.
  SnapshotVersion dropped_through_version = 0;
  // The group's replicated log has the decision of each of its committed transactions below this
  // ID. At most the xmin of an earlier reply.
  TransactionId decided_before_id = kInvalidTransactionId;
  uint64_t applied_index = 0;
  uint64_t last_write_index = 0;
  Term logged_term = 0;  // The last one whose registration is in the applied log, or 0.
  // The manager has reached this version, and has committed the prepare at this log index.
  SnapshotVersion known_version = 0;
  uint64_t committed_write_index = 0;
  // The highest ID in the group's log that is committed or undecided.
  TransactionId max_logged_id = kInvalidTransactionId;
  HistoryPosition history_position;  // The latest one from a reply or from a coordinator.
  // The manager's states under which the undecided prepares and bulk loads of the applied log were
  // written: the highest version of each HistoryId.
  std::vector<HistoryPosition> write_history_positions;
  // Until the sender serves: the writes that the group has discarded on the reply of a manager,
  // unless it has committed a later write.
  std::vector<QualifiedTransactionId> reported_aborts;
  ResizeReport resize;
  bool lists_all_transactions = false;  // In unresolved_ids, for the seal.
  bool needs_catalog = false;
  // The slots that have confirmed no more than this version exceed the group's backlog limit.
  std::optional<SnapshotVersion> slot_overflow_version;
  std::optional<ArchivedPosition> archived_position;  // Only with term 0.
  // Those of the last reply's slow_coordinators that have exceeded their timeouts.
  std::vector<uint16_t> blocking_coordinator_indexes;
  std::optional<PlacementReport> placement_report;

  SNAPSHARD_FIELDS(term, unresolved_ids, dropped_through_version, decided_before_id, applied_index,
                   last_write_index, logged_term, known_version, committed_write_index,
                   max_logged_id, history_position, write_history_positions, reported_aborts,
                   resize, lists_all_transactions, needs_catalog, slot_overflow_version)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(archived_position), AddedIn<6>(blocking_coordinator_indexes),
                         AddedIn<6>(placement_report))
};

// By the index of a slow coordinator: for how many milliseconds its locks may block one that is
// not.
using SlowCoordinatorTimeouts = std::map<uint16_t, uint32_t>;

struct FinishedTransaction {
  TransactionId transaction_id = kInvalidTransactionId;
  bool is_committed = false;

  SNAPSHARD_FIELDS(transaction_id, is_committed)
};

// One per Heartbeat, in order. It reports replicated state only, so a stale manager primary's
// reply is merely old: `version` and `retention.horizon` can be below those of an earlier reply.
struct HeartbeatReply {
  // The highest term that the manager's log holds for the group. The sender serves once this equals
  // its own term, and is obsolete if this is higher.
  Term registered_term = 0;
  SnapshotVersion version = 0;
  // Every lower ID has finished.
  TransactionId xmin = kInvalidTransactionId;
  // Those of unresolved_ids that have finished by `version`, except for any whose outcome the
  // manager is still reading from its disk.
  std::vector<FinishedTransaction> finished_transactions;
  Retention retention;
  // Storage that was dropped after the heartbeat's dropped_through_version and up to this one. No
  // snapshot in `retention` is below this version.
  SnapshotVersion dropped_through_version = 0;
  std::vector<StorageId> dropped_storage_ids;
  // Most coordinators have reported for about two seconds that they cannot reach this primary.
  bool is_unreachable = false;
  bool is_other_member_registered = false;
  // The recorded commits need the writes in the group's log up to this term and index.
  Term committed_write_term = 0;
  uint64_t committed_write_index = 0;
  // Of the last commit, on any group, that used a table or changed the catalog.
  SnapshotVersion last_commit_version = 0;
  HistoryTransition history;  // From the heartbeat's history_position.
  // The manager's history lacks the heartbeat's history_position or one of its
  // write_history_positions.
  bool has_history_mismatch = false;
  bool has_write_history_mismatch = false;  // It lacks one of the write_history_positions.
  // One of the reported_aborts that has committed in the manager's history, if any.
  TransactionId wrongly_aborted_id = kInvalidTransactionId;
  bool has_unchecked_abort = false;  // The manager is still reading such an outcome from its disk.
  std::shared_ptr<const BucketLayout> layout;  // Null unless the heartbeat has an earlier revision.
  bool is_switch_imminent = false;
  // For lists_all_transactions: the IDs that finished_transactions omits are in flight at
  // `version`, which is not below the heartbeat's revision.
  bool has_all_outcomes = false;
  std::shared_ptr<const CatalogDelta> catalog;  // For needs_catalog, from the empty image.
  SlotRetention slot_retention;
  bool has_archived_position =
      false;  // The manager's state and log may include that of the heartbeat.
  SlowCoordinatorTimeouts slow_coordinators;
  std::optional<HandoverRequest> handover_request;  // For the primary of registered_term.

  SNAPSHARD_FIELDS(registered_term, version, xmin, finished_transactions, retention,
                   dropped_through_version, dropped_storage_ids, is_unreachable,
                   is_other_member_registered, committed_write_term, committed_write_index,
                   last_commit_version, history, has_history_mismatch, has_write_history_mismatch,
                   wrongly_aborted_id, has_unchecked_abort, layout, is_switch_imminent,
                   has_all_outcomes, catalog, slot_retention)
  SNAPSHARD_ADDED_FIELDS(AddedIn<5>(has_archived_position), AddedIn<6>(slow_coordinators),
                         AddedIn<6>(handover_request))
};

}  // namespace snapshard::group_protocol
