#include "storage/version_overlay.h"

#include <gtest/gtest.h>

namespace snapshard {
namespace {

TEST(VersionOverlayTest, ReturnsTheKeyWriterForEachKindOfChange) {
  using enum RowChange::Kind;
  for (const RowChange change :
       {RowChange{kUnpublished}, RowChange{kNewRow}, RowChange{kCommittedRow},
        RowChange{kCommittedRow, "old row"}, RowChange{kSpilledRow}}) {
    for (const int64_t key_writer_offset : {0, 7}) {
      SCOPED_TRACE(static_cast<int>(change.kind));
      const WriteSet write_set{.transaction_id = 100};
      const std::string segment = Encode(RowWrite{.key = "key",
                                                  .value = "new row",
                                                  .key_writer_offset = key_writer_offset,
                                                  .bucket = 3,
                                                  .change = change});
      VersionOverlay overlay;
      overlay.AddSegment(write_set, segment);
      const std::vector<RowVersion> versions = overlay.ListUndecided("key");
      ASSERT_EQ(versions.size(), 1U);
      EXPECT_EQ(versions[0].key_writer_id, write_set.transaction_id - key_writer_offset);
      EXPECT_EQ(versions[0].value, "new row");
    }
  }
}

}  // namespace
}  // namespace snapshard
