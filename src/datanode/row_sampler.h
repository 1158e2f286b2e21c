#pragma once

#include <string>
#include <vector>

#include "storage/row_store.h"
#include "storage/version_overlay.h"
#include "txn/group_command.h"

namespace snapshard::datanode {

// Answers a SampleRows in three steps. It belongs to no snapshot, and reads a bounded number of
// rows whatever the size of the table.
class RowSampler {
 public:
  // On the loop. Requires: no storage ID of `command` is the highest one.
  RowSampler(const SampleRows& command, const VersionOverlay& overlay);

  // On any thread. It blocks.
  Status ReadStore(const RowStore& store);

  // On the loop. Replaces each sampled row by its latest version.
  SampleRows::Reply BuildReply(const VersionOverlay& overlay) const;

 private:
  struct Block {
    double row_weight = 0;
    std::vector<std::pair<std::string, std::optional<std::string>>> rows;  // By key.
  };

  Status ReadStoredRows(const RowStore& store, const KeyRange& range, double stored_count,
                        size_t row_quota);

  size_t max_row_count_;
  size_t max_size_bytes_;
  std::vector<std::pair<KeyRange, ChangeSample>> storages_;
  std::vector<Block> blocks_;
};

}  // namespace snapshard::datanode
