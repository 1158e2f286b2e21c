#pragma once

// The encoded CommitEntries that the replication slots need: recent ones in memory, and the others
// in the manager's store, where each block is keyed by its end.

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "storage/key_value_store.h"
#include "txn/change_log_protocol.h"

namespace snapshard::manager {

class CommitIndex {
 public:
  struct Block {
    Lsn start_lsn = 0;
    Lsn end_lsn = 0;
    std::string entries;
  };
  using Blocks = std::deque<std::shared_ptr<Block>>;

  // What one save of the manager's state changes in the store.
  struct Update {
    void AddTo(WriteBatch& batch) const;

    Blocks added_blocks;
    std::optional<Lsn> removed_lsn;  // The blocks that end at or before it are removed.
  };

  // Blocks on the disk. Returns about `max_size` bytes of entries that include the one after `lsn`.
  static Result<std::string> ReadStoredEntries(KeyValueStore& store, Lsn lsn, size_t max_size);
  // The same, or nothing unless that entry is in memory.
  std::optional<std::string> ReadRecentEntries(Lsn lsn, size_t max_size) const;

  void AppendEntries(Block block);
  // Frees the blocks in memory that end at or before `lsn`, because they are saved or obsolete.
  void DiscardThrough(Lsn lsn);
  // No slot needs an entry that ends at or before `retained_lsn`.
  Update TakeUpdate(Lsn retained_lsn);

 private:
  Blocks::const_iterator FindBlockAfter(Lsn lsn) const;

  Blocks blocks_;
  Lsn taken_lsn_ = 0;  // The blocks up to it belong to an Update, and no longer change.
  Lsn removed_lsn_ = 0;
};

}  // namespace snapshard::manager
