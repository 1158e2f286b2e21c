#include "common/cluster_version.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/codec.h"

namespace snapshard {
namespace {

constexpr ClusterVersion kPastVersion = 2;
constexpr ClusterVersion kFutureVersion = 1000;

struct OriginalItem {
  uint64_t id = 0;
  SNAPSHARD_FIELDS(id)
};

struct PastItem : OriginalItem {
  int32_t limit = 0;
  SNAPSHARD_ADDED_FIELDS(AddedIn<kPastVersion>(limit))
};

struct FutureItem : PastItem {
  std::string note;
  std::optional<double> weight;
  SNAPSHARD_ADDED_FIELDS(AddedIn<kPastVersion>(limit), AddedIn<kFutureVersion>(note),
                         AddedIn<kFutureVersion + 1>(weight))
};

struct FutureAlternative {
  SNAPSHARD_ADDED_IN(kFutureVersion)
};

using Records = std::vector<std::variant<FutureItem, FutureAlternative>>;

template <typename T>
ClusterVersion ComputeRequiredVersion(const T& value) {
  std::string output;
  ClusterVersion version = 0;
  Encoder(output, version).Write(value);
  return version;
}

TEST(ClusterVersionTest, ZeroFieldsLeaveTheEncodingOfTheEarlierVersion) {
  EXPECT_EQ(Encode(FutureItem{{{5}, 0}}), Encode(OriginalItem{5}));
  EXPECT_EQ(Encode(FutureItem{{{5}, 3}}), Encode(PastItem{{5}, 3}));
}

TEST(ClusterVersionTest, TheLastNonzeroFieldOrTheAlternativeDeterminesTheRequiredVersion) {
  EXPECT_EQ(ComputeRequiredVersion(FutureItem{}), 0);
  EXPECT_EQ(ComputeRequiredVersion(FutureItem{{{}, 3}}), kPastVersion);
  EXPECT_EQ(ComputeRequiredVersion(FutureItem{{}, "x"}), kFutureVersion);
  EXPECT_EQ(ComputeRequiredVersion(FutureItem{{}, "", 0.0}), kFutureVersion + 1);
  EXPECT_EQ(ComputeRequiredVersion(Records{FutureAlternative(), FutureItem{{{}, 3}}}),
            kFutureVersion);
}

TEST(ClusterVersionTest, ZeroFieldsBeforeANonzeroOneAreDecoded) {
  const auto item = Decode<FutureItem>(EncodeLocally(FutureItem{{{5}, 0}, "", 1.5}));
  ASSERT_TRUE(item.IsOk());
  EXPECT_EQ(std::tuple(item->id, item->limit, item->note, item->weight),
            std::tuple(5U, 0, "", 1.5));
}

TEST(ClusterVersionTest, AZeroFieldWithANonzeroInitializerIsDecodedAsZero) {
  struct Item : OriginalItem {
    int32_t limit = -1;
    SNAPSHARD_ADDED_FIELDS(AddedIn<kPastVersion>(limit))
  };
  EXPECT_EQ(Decode<Item>(Encode(Item{{5}, 0}))->limit, 0);
}

TEST(ClusterVersionTest, AValueOfAnInactiveVersionIsNotEncoded) {
  for (const Records& records : {Records{FutureItem{{}, "x"}}, Records{FutureAlternative()}}) {
    EXPECT_TRUE(
        EncodeAtActiveVersion(records).GetStatus().HasCode(sql_state::kFeatureNotSupported));
    EXPECT_DEATH(Encode(records), "inactive cluster version 1000");
  }
  EXPECT_EQ(*EncodeAtActiveVersion(FutureItem{{{5}, 3}}), Encode(PastItem{{5}, 3}));
}

// No other test of this executable depends on whether kMaxClusterVersion is active.
TEST(ClusterVersionTest, AVersionIsActiveOnlyAfterItIsRecordedAndNeverDecreases) {
  SetClusterVersionRecorder(
      [](ClusterVersion) -> Status { return MakeError(sql_state::kIoError, "write failed"); });
  EXPECT_TRUE(ActivateClusterVersion(kMaxClusterVersion).HasCode(sql_state::kIoError));
  EXPECT_EQ(GetActiveClusterVersion(), kMinClusterVersion);

  std::vector<ClusterVersion> recorded_versions;
  SetClusterVersionRecorder([&](ClusterVersion version) {
    EXPECT_LT(GetActiveClusterVersion(), version);
    recorded_versions.push_back(version);
    return Status();
  });
  EXPECT_TRUE(
      ActivateClusterVersion(kMaxClusterVersion + 1).HasCode(sql_state::kFeatureNotSupported));
  for (const ClusterVersion version : {kMaxClusterVersion, kMaxClusterVersion, kMinClusterVersion})
    EXPECT_TRUE(ActivateClusterVersion(version).IsOk());
  SetClusterVersionRecorder(nullptr);
  EXPECT_EQ(GetActiveClusterVersion(), kMaxClusterVersion);
  EXPECT_EQ(recorded_versions, std::vector{kMaxClusterVersion});
}

}  // namespace
}  // namespace snapshard
