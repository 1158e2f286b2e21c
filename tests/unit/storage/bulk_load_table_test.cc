#include "storage/bulk_load_table.h"

#include <gtest/gtest.h>

#include "storage/key_range.h"

namespace snapshard {
namespace {

TEST(BulkLoadTableTest, RangeOfWideKeysHasShortBoundsAndCoversThem) {
  BulkLoadTable table;
  std::vector<std::string> keys;
  for (const size_t size : {kMaxShortBoundSize - 1, kMaxShortBoundSize, 4 * kMaxShortBoundSize}) {
    for (const char filler : {'m', 'a', 'x', '\0', '\xff'}) {
      const std::string& key =
          keys.emplace_back(GetStorageRange(7).begin + std::string(size - 4, filler));
      table.AddRows(/*transaction_id=*/1, /*age=*/1, key, key);
      const KeyRange range = table.ExportLoads().at(1).key_range;
      EXPECT_LE(range.begin.size(), kMaxShortBoundSize);
      EXPECT_LE(range.end.size(), kMaxShortBoundSize);
      for (const std::string& added_key : keys) EXPECT_TRUE(Contains(range, added_key));
    }
  }
}

TEST(BulkLoadTableTest, ListsOnlyUndecidedLoads) {
  BulkLoadTable table;
  for (const TransactionId id : {4, 3, 2, 1}) table.AddRows(id, /*age=*/id, "a", "b");
  table.Decide(2, /*is_committed=*/false);
  table.Decide(3, /*is_committed=*/true);
  EXPECT_EQ(table.ListUndecidedIds(), (std::vector<TransactionId>{1, 4}));
}

}  // namespace
}  // namespace snapshard
