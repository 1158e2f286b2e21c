#pragma once

#include <deque>
#include <string>
#include <vector>

#include "txn/change_log_protocol.h"
#include "txn/group_protocol.h"

namespace snapshard::manager {

// The replicated state of the change log: its end, the replication slots, and the definitions that
// their unconfirmed commits have replaced. No I/O.
class ChangeLogState {
 public:
  using Slot = change_log_protocol::Slot;

  static constexpr size_t kMaxSlotCount = 64;

  // Whether a slot needs new commits.
  bool IsActive() const { return epoch_ % 2 == 1; }
  Lsn GetEndLsn() const { return end_lsn_; }
  int64_t GetTimeUs() const { return time_us_; }
  // No slot needs a commit that ends at or before it.
  Lsn ComputeRetainedLsn() const;
  group_protocol::SlotRetention ComputeRetention() const;
  const std::vector<Slot>& GetSlots() const { return slots_; }
  const Slot* FindSlot(uint64_t slot_id) const;
  // Returns the catalog at `lsn`, from the current `catalog`. Requires: lsn >=
  // ComputeRetainedLsn().
  CatalogImage RewindCatalog(CatalogImage catalog, Lsn lsn) const;

  void RecordTime(int64_t time_us) { time_us_ = std::max(time_us_, time_us); }
  // `version` is that of the previous step.
  void ApplySlotChange(const change_log_protocol::ChangeSlot& command, SnapshotVersion version);
  // Appends the encoded CommitEntry of `commit` to `entries`, if it has published writes or DDL.
  // Requires: IsActive().
  void AddCommit(const session_protocol::Commit& commit, SnapshotVersion version,
                 std::string& entries);
  // `undo` reverts the DDL of the last commit.
  void AddCatalogUndo(CatalogDelta undo, const CatalogChange& change);
  // Requires: IsActive().
  void FinishStep(SnapshotVersion version);

  SNAPSHARD_FIELDS(epoch_, end_lsn_, time_us_, slots_, catalog_undos_, catalog_undo_size_)

 private:
  struct CatalogUndo {
    Lsn end_lsn = 0;
    uint64_t size = 0;  // The bytes of the old and the new definitions.
    CatalogDelta delta;
    SNAPSHARD_FIELDS(end_lsn, size, delta)
  };

  void HandleSlotChange();

  uint64_t epoch_ = 0;
  Lsn end_lsn_ = kFirstLsn;
  int64_t time_us_ = 0;
  std::vector<Slot> slots_;
  std::deque<CatalogUndo> catalog_undos_;
  uint64_t catalog_undo_size_ = 0;
};

}  // namespace snapshard::manager
