#include "txn/snapshot.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "txn/delta.h"
#include "txn/snapshot_mirror.h"

namespace snapshard {
namespace {

struct ModelSnapshot {
  TransactionId xmax = kFirstTransactionId;
  std::set<TransactionId> in_flight_ids;
};

// A random history: the plain set of every version, and the deltas between them.
struct History {
  std::vector<ModelSnapshot> snapshots{1};
  DeltaLog deltas{1 << 30};

  SnapshotVersion GetLastVersion() const { return snapshots.size() - 1; }
  Snapshot BuildSnapshot(SnapshotVersion version) const {
    const ModelSnapshot& model = snapshots[version];
    return {version, model.xmax, {model.in_flight_ids.begin(), model.in_flight_ids.end()}};
  }
};

// Large begin counts fill several tables. IDs divisible by 97 are long-lived.
History GenerateHistory() {
  std::mt19937_64 random(*rc::gen::arbitrary<uint64_t>());
  const uint64_t max_begin_count = *rc::gen::element(1, 20, 1500);
  History history;
  for (int step_count = *rc::gen::inRange(1, 40); step_count > 0; --step_count) {
    ModelSnapshot model = history.snapshots.back();
    const TransactionId previous_xmax = model.xmax;
    Delta delta{.begin_count = random() % (max_begin_count + 1)};
    while (model.xmax < previous_xmax + delta.begin_count) model.in_flight_ids.insert(model.xmax++);
    const uint64_t finish_percent = random() % 101;
    for (auto id = model.in_flight_ids.rbegin(); id != model.in_flight_ids.rend(); ++id) {
      if (random() % (*id % 97 == 0 ? 2000 : 100) < finish_percent)
        delta.finished_ids.push_back(*id);
    }
    for (const TransactionId id : delta.finished_ids) model.in_flight_ids.erase(id);
    history.deltas.Append(EncodeDelta(delta, previous_xmax));
    history.snapshots.push_back(std::move(model));
  }
  return history;
}

void AssertMatchesModel(const Snapshot& snapshot, const ModelSnapshot& model) {
  RC_ASSERT(snapshot.GetXmax() == model.xmax);
  RC_ASSERT(snapshot.GetXmin() ==
            (model.in_flight_ids.empty() ? model.xmax : *model.in_flight_ids.begin()));
  RC_ASSERT(std::ranges::equal(snapshot.ListInFlightIds(), model.in_flight_ids));
  size_t mismatch_count = 0;
  for (TransactionId id = kFirstTransactionId; id < model.xmax + 3; ++id) {
    mismatch_count +=
        snapshot.IsVisible(id) != (id < model.xmax && !model.in_flight_ids.contains(id));
  }
  RC_ASSERT(mismatch_count == 0U);
}

RC_GTEST_PROP(SnapshotMirrorTest, LaterDeltasLeaveEarlierSnapshotsUnchanged, ()) {
  const History history = GenerateHistory();
  SnapshotMirror mirror;
  RC_ASSERT(mirror.ApplyDeltas(*history.deltas.GetRange(0, history.GetLastVersion())).IsOk());
  for (SnapshotVersion version = 0; version <= history.GetLastVersion(); ++version) {
    const Snapshot& snapshot = *mirror.Find(version);
    AssertMatchesModel(snapshot, history.snapshots[version]);
    AssertMatchesModel(*Decode<Snapshot>(Encode(snapshot)), history.snapshots[version]);
  }
}

RC_GTEST_PROP(SnapshotMirrorTest, CombinesOverlappingDeltasAndWholeSnapshots, ()) {
  const History history = GenerateHistory();
  SnapshotMirror mirror;
  std::set<SnapshotVersion> expected_versions = {0};
  for (int operation_count = 0; operation_count < 10; ++operation_count) {
    const SnapshotVersion latest = *expected_versions.rbegin();
    const auto version = *rc::gen::inRange<SnapshotVersion>(0, history.GetLastVersion() + 1);
    const int operation = *rc::gen::element(0, 1, 2);
    if (operation == 0) {
      mirror.Insert(history.BuildSnapshot(version));
      expected_versions.insert(version);
    } else if (operation == 1) {
      const auto after = *rc::gen::inRange<SnapshotVersion>(0, std::min(latest, version) + 1);
      RC_ASSERT(mirror.ApplyDeltas(*history.deltas.GetRange(after, version)).IsOk());
      for (SnapshotVersion added = latest + 1; added <= version; ++added)
        expected_versions.insert(added);
    } else {
      mirror.DropUnretained({.horizon = version});
      std::erase_if(expected_versions, [&](auto held) { return held < std::min(version, latest); });
    }
  }
  for (SnapshotVersion version = 0; version <= history.GetLastVersion() + 1; ++version) {
    const Snapshot* snapshot = mirror.Find(version);
    RC_ASSERT((snapshot != nullptr) == expected_versions.contains(version));
    if (snapshot != nullptr) AssertMatchesModel(*snapshot, history.snapshots[version]);
  }
}

TEST(SnapshotMirrorTest, RejectsMalformedDeltasAndStaysUnchanged) {
  using namespace std::string_view_literals;
  const struct {
    std::string_view name;
    DeltaRange deltas;
  } kTestCases[] = {
      {"gap in versions", {7, "\x01\x00"sv}},
      {"truncated delta", {6, "\x05\x00"sv}},
      {"missing begin count", {6, "\x00"sv}},
      {"zero distance", {6, "\x02\x00\x00"sv}},
      {"ID below the first", {6, "\x02\x00\x0a"sv}},
      {"ID that has already finished", {6, "\x03\x00\x01\x01"sv}},
      {"begin count past the limit", {6, "\x04\xff\xff\xff\x7f"sv}},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    SnapshotMirror mirror;
    mirror.Insert(Snapshot(/*version=*/5, /*xmax=*/10, {3, 9}));
    EXPECT_TRUE(mirror.ApplyDeltas(test_case.deltas).HasCode(sql_state::kDataCorrupted));
    EXPECT_EQ(mirror.GetLatest().GetVersion(), 5U);
    EXPECT_EQ(mirror.GetLatest().ListInFlightIds(), (std::vector<TransactionId>{3, 9}));
  }
}

TEST(SnapshotTest, SizeIsIndependentOfTheDistanceBetweenXminAndXmax) {
  constexpr TransactionId kXmax = TransactionId{1} << 40;
  SnapshotMirror mirror;
  mirror.Insert(Snapshot(/*version=*/1, kXmax, {7, kXmax - 1}));
  DeltaLog deltas(1024);
  deltas.Reset(1);
  deltas.Append(EncodeDelta({.begin_count = 1, .finished_ids = {kXmax - 1}}, kXmax));
  ASSERT_TRUE(mirror.ApplyDeltas(*deltas.GetRange(1, 2)).IsOk());
  EXPECT_EQ(mirror.GetLatest().ListInFlightIds(), (std::vector<TransactionId>{7, kXmax}));
  EXPECT_LT(Encode(mirror.GetLatest()).size(), 20U);
}

TEST(SnapshotMirrorTest, KeepsTheNewestPinnedSnapshotsWithinItsMemoryLimit) {
  constexpr SnapshotVersion kLastVersion = 16;
  // Each table takes a quarter of the limit.
  std::vector<TransactionId> ids(SnapshotMirror::kMaxPinnedTableSize / 4 / sizeof(uint32_t));
  std::iota(ids.begin(), ids.end(), kFirstTransactionId);
  SnapshotMirror mirror;
  Retention retention{.horizon = kLastVersion};
  for (SnapshotVersion version = 1; version <= kLastVersion; ++version) {
    mirror.Insert(Snapshot(version, ids.back() + 1, ids));
    if (version % 3 == 0) retention.pinned_snapshots.push_back({version});
    mirror.DropUnretained(retention);
  }
  std::vector<SnapshotVersion> versions;
  for (SnapshotVersion version = 0; version <= kLastVersion; ++version) {
    if (mirror.Find(version) != nullptr) versions.push_back(version);
  }
  EXPECT_EQ(versions, (std::vector<SnapshotVersion>{6, 9, 12, 15, 16}));
  mirror.DropUnretained({.horizon = kLastVersion});
  EXPECT_EQ(mirror.Find(15), nullptr);
}

TEST(DeltaLogTest, RetainsTheMostRecentDeltas) {
  DeltaLog deltas(/*retained_size=*/10);
  for (char version = 1; version <= 100; ++version) {
    deltas.Append(std::string(1, version));
    if (version < 5) continue;
    const std::optional<DeltaRange> range = deltas.GetRange(version - 5, version - 4);
    ASSERT_TRUE(range.has_value());
    EXPECT_EQ(range->bytes, (std::string{1, static_cast<char>(version - 4)}));
  }
  EXPECT_FALSE(deltas.GetRange(89, 100).has_value());
}

}  // namespace
}  // namespace snapshard
