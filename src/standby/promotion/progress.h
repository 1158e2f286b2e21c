#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "txn/transaction.h"

namespace snapshard::standby {

using SequencePositions = std::map<ObjectId, SequencePosition>;  // By counter ID.

// The last step of the source that a standby has applied. Before the first batch, all fields are 0.
struct Progress {
  uint64_t batch_count = 0;
  uint64_t manager_index = 0;
  int64_t time_us = 0;  // Since the Unix epoch, on the clock of the source's manager primary.
  std::vector<uint64_t> restart_indexes;  // By group of the source. A new reader starts after them.
  uint64_t object_counter = 0;
  SequencePositions sequences;  // Those that have changed since the restore.
  bool is_caught_up = false;    // The last batch has exhausted the archive.
  bool is_sealed = false;       // By a promotion.
  // By group of the source. Set once that has another bucket map than the standby.
  std::optional<std::vector<uint32_t>> source_incarnations;

  SNAPSHARD_FIELDS(batch_count, manager_index, time_us, restart_indexes, object_counter, sequences,
                   is_caught_up, is_sealed)
  SNAPSHARD_ADDED_FIELDS(AddedIn<6>(source_incarnations))
};

// A transaction of a standby cluster, and the Progress in its snapshot.
struct StandbyTransaction {
  // Returns nothing if the cluster is no standby.
  static Task<Result<std::optional<StandbyTransaction>>> Begin(TransactionService& service,
                                                               uint64_t cluster_id);

  // Sends `writes`, which are encoded RowWrites, at once.
  std::unique_ptr<ResultStream> SendWrites(GroupId group, std::string writes) const;
  Task<Status> WriteProgress() const;
  Task<Status> DeleteProgress() const;
  // Not transactional. Fails with 40001 once the marker has changed since the snapshot.
  Task<Status> AssignSequences(const SequencePositions& sequences) const;
  // Not transactional. Raises the manager's counter to at least progress.object_counter.
  Task<Status> RaiseObjectCounter() const;

  TransactionService* service = nullptr;
  std::unique_ptr<Transaction> transaction;
  CommandId command_id = 0;  // Only the insertions of one command add up to a spill.
  std::string progress_key;
  Progress progress;
};

}  // namespace snapshard::standby
