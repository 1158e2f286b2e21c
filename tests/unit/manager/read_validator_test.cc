#include "manager/read_validator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace snapshard::manager {
namespace {

using enum KeyAccess::Kind;

class ReadValidatorTest : public testing::Test {
 protected:
  bool AcceptAccess(KeyAccess::Kind kind, SnapshotVersion version, std::string_view begin,
                    std::string_view end = {}) {
    KeyAccessSet accesses;
    accesses.Add(kind, begin, end);
    return validator_.AcceptCommit(++last_id_, version, accesses.TakeAccesses());
  }
  void FinishCommits(SnapshotVersion version) {
    validator_.RecordStep(version, [](TransactionId) { return false; });
  }

  TransactionId last_id_ = 100;
  ReadValidator validator_{/*max_key_count=*/2};
};

TEST_F(ReadValidatorTest, ReadsConflictWithTheUnknownWritesOfEarlierPrimaries) {
  EXPECT_FALSE(AcceptAccess(kRead, 5, "tab1a"));
  validator_.Start(5, std::vector<TransactionId>{7});
  validator_.RecordStep(6, [](TransactionId id) { return id == 7; });
  EXPECT_FALSE(AcceptAccess(kRead, 6, "tab1a"));
  EXPECT_TRUE(AcceptAccess(kLocked, 1, "tab1a"));
  FinishCommits(7);
  EXPECT_FALSE(AcceptAccess(kRead, 6, "tab1a"));
  EXPECT_TRUE(AcceptAccess(kRead, 7, "tab1a"));
}

TEST_F(ReadValidatorTest, EvictedKeyConflictsWithOlderReadsOfItsStorage) {
  validator_.Start(1, {});
  for (const SnapshotVersion version : {2, 3, 4}) {
    EXPECT_TRUE(AcceptAccess(kRead, 1, "tab1z"));
    EXPECT_TRUE(AcceptAccess(kWrite, 1, fmt::format("tab1{}", version)));
    FinishCommits(version);
  }
  EXPECT_FALSE(AcceptAccess(kRead, 1, "tab12"));
  EXPECT_TRUE(AcceptAccess(kRead, 2, "tab1", "tab13"));
  EXPECT_FALSE(AcceptAccess(kRead, 2, "tab1", "tab14"));
  EXPECT_TRUE(AcceptAccess(kRead, 1, "tab2", "tab3"));
}

TEST_F(ReadValidatorTest, TruncatedKeyStaysInItsTruncatedRange) {
  const std::string prefix(2 * KeyAccessSet::kMaxKeySize, 'k');
  validator_.Start(1, {});
  EXPECT_TRUE(AcceptAccess(kWrite, 1, prefix + "b"));
  EXPECT_FALSE(AcceptAccess(kRead, 1, prefix + "a", prefix + "c"));
}

TEST_F(ReadValidatorTest, ManyReadsAreMergedOnlyWithinTheirStorage) {
  KeyAccessSet reads;
  for (const char* key : {"tab2a", "tab2c"}) reads.Add(kRead, key);
  for (int number = 0; number < 10'000; ++number) reads.Add(kRead, fmt::format("tab1{}", number));
  const std::vector<KeyAccess> accesses = reads.TakeAccesses();
  EXPECT_LE(accesses.size(), KeyAccessSet::kMaxAccessCount);
  validator_.Start(1, {});
  EXPECT_TRUE(AcceptAccess(kWrite, 1, "tab2b"));
  EXPECT_TRUE(validator_.AcceptCommit(1, 1, accesses));
  EXPECT_TRUE(AcceptAccess(kWrite, 1, "tab1999"));
  EXPECT_FALSE(validator_.AcceptCommit(2, 1, accesses));
}

}  // namespace
}  // namespace snapshard::manager
