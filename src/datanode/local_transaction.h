#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/query_memory.h"
#include "common/status.h"
#include "datanode/group_snapshot.h"
#include "datanode/lock_table.h"
#include "datanode/pending_increments.h"
#include "datanode/spill_queue.h"
#include "datanode/spilled_command_locks.h"
#include "datanode/write_buffer.h"
#include "runtime/event_loop.h"
#include "txn/data_protocol.h"

namespace snapshard::datanode {

// A request that uses the state of a transaction.
class TransactionUser : public boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // The transaction has ended. The user has been unlinked, and must not access it again.
  virtual void HandleTransactionEnd(const Status& reason) = 0;

 protected:
  ~TransactionUser() = default;
};

enum class TransactionPhase : uint8_t { kActive, kPreparing, kPrepared };

// A run of a transaction's requests that only claims its exclusive locks, and whose writes and
// results are discarded. It finds the rows that they need, and predicts whether they succeed.
struct Trial {
  void RecordResult(data_protocol::TrialResult new_result) {
    result = std::max(result, new_result);
  }
  // Its remaining requests are skipped.
  void Stop() { result = data_protocol::TrialResult::kUnknownLocks; }
  bool IsStopped() const { return result == data_protocol::TrialResult::kUnknownLocks; }

  // As of the start of its first request.
  size_t write_count = 0;
  size_t acquisition_count = 0;

  uint32_t next_request_index = 0;
  data_protocol::ContentionLevel level = 0;
  data_protocol::TrialResult result = data_protocol::TrialResult::kSuccess;
  bool has_failed = false;
};

// What a primary holds for a transaction, from its first locking request until its outcome.
struct LocalTransaction {
  // The state before the first request of a command.
  struct CommandStart {
    CommandId command_id;
    size_t write_count;
    size_t acquisition_count;
    size_t write_size;  // In bytes.
    size_t increment_count;
  };

  LocalTransaction(EventLoop& loop, TransactionId transaction_id, TransactionId age,
                   uint64_t link_id)
      : owner{.transaction_id = transaction_id, .age = age, .link_id = link_id},
        claims{.transaction_id = transaction_id,
               .age = age,
               .link_id = link_id,
               .chain_position = LockOwner::kUnorderedClaimPosition},
        start_time(loop.GetTime()),
        changed(loop) {
    lock_request.owner = &owner;
    lock_request.handle_result = [this] { changed.NotifyAll(); };
  }

  TransactionId GetId() const { return owner.transaction_id; }
  bool IsOrdered() const { return policy == data_protocol::ContentionPolicy::kOrdered; }
  bool HasProposal() const { return claims.chain_position != LockOwner::kUnorderedClaimPosition; }
  bool ExcludesWriters(const LockTable& locks, std::string_view key) const {
    return locks.ExcludesWriters(key, owner) || (trial && locks.ExcludesWriters(key, claims));
  }
  void RecordFailure(const Status& status, CommandId command_id) {
    if (status.IsOk() || !failure.IsOk()) return;
    failure = status;
    failed_command_id = command_id;
  }
  bool HasMoreToPrepare() const {
    return next_write_key || next_acquisition_index < owner.acquisitions.GetSize();
  }

  LockOwner owner;
  LockOwner claims;
  HistoryPosition history_position;  // Of its first request. Empty if it is inherited.
  LockRequest lock_request;          // Locking requests run one at a time, so they share this.
  SnapshotVersion map_version = 0;   // Of its first request.
  WriteBuffer writes;
  PendingIncrements increments;
  uint64_t change_size = 0;                             // As in WritePosition.
  MemoryCharge memory_charge;                           // For its writes and locks.
  std::unique_ptr<SpillQueue> spills;                   // Null unless it has spilled rows.
  absl::InlinedVector<CommandStart, 4> command_starts;  // In increasing order of command.
  SpilledCommandLocks spilled_command_locks;
  // Set by NewRowReservations::RecordRowLock().
  boost::container::small_flat_map<StorageId, size_t, 2> row_lock_counts;
  std::optional<GroupSnapshot> first_lock_snapshot;

  std::optional<CommandStart> rollback_target;  // While a large rollback is in progress.

  TimePoint start_time;
  TimePoint prepare_time = start_time;
  // Of its latest locking request or lock wait. No current wait has begun much earlier.
  TimePoint wait_start_time = start_time;
  TransactionPhase phase = TransactionPhase::kActive;
  // Its latest request had a provisional snapshot. The coordinator may be relying on its locks, and
  // cannot know in time that a link has closed, so only the outcome releases them.
  bool is_provisional = false;
  bool is_awaited = false;  // A request waits for its decision.
  bool is_whole = false;    // As of its latest lock request.
  bool has_reported_waiter = false;

  std::optional<Trial> trial;  // Until its first request starts again.
  bool is_predicted_to_succeed = false;
  bool is_timestamp_requested = false;
  data_protocol::OrderTimestamp timestamp = 0;
  // As of the coordinator's latest Proceed.
  data_protocol::ContentionPolicy policy = data_protocol::ContentionPolicy::kUndecided;
  data_protocol::LockRelease lock_release = data_protocol::LockRelease::kAtDecision;
  bool may_chain_elsewhere = false;
  // A predecessor has aborted, or it has withdrawn a prepare whose locks it had passed on.
  bool must_abort = false;
  // Those whose locks it has taken over, and those that have taken over its own.
  std::vector<TransactionId> predecessor_ids;
  std::vector<TransactionId> dependent_ids;

  // Locking requests are numbered on receipt. Those below next_request_index have ended.
  uint32_t request_count = 0;
  uint32_t next_request_index = 0;
  absl::InlinedVector<uint32_t, 1> cancelled_request_indexes;  // Above next_request_index.
  // The error of a locking request whose command has not been rolled back yet.
  Status failure;
  CommandId failed_command_id = 0;

  // What the next part of the prepare starts with.
  std::optional<std::string_view> next_write_key = "";
  size_t next_acquisition_index = 0;
  bool is_next_lock_logged = false;  // Only the lock marker of that acquisition is left.
  uint32_t unapplied_part_count = 0;
  size_t unapplied_size = 0;  // Of those parts, in bytes.
  bool has_withdrawn_prepare = false;
  uint32_t withdrawn_part_count = 0;  // Proposed, and not applied yet.

  boost::intrusive::list<TransactionUser, boost::intrusive::constant_time_size<false>> users;
  // Notified when next_request_index, the phase, lock_request, spills, trial, policy or
  // rollback_target changes, when its claims are next in order, and at the end.
  Condition changed;
};

}  // namespace snapshard::datanode
