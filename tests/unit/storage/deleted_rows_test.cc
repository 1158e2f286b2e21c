// The cost of polling the head of a queue, whose earlier rows have been deleted.

#include <gtest/gtest.h>

#include <thread>

#include "storage/cache_record.h"
#include "storage/page_table.h"
#include "storage/row_cache.h"
#include "unit/storage/faulty_store.h"

namespace snapshard {
namespace {

constexpr int kPolledRowCount = 10;
constexpr int kBacklogRowCount = 200;

std::string FormatKey(int number) { return fmt::format("queue{:08}", number); }

struct PollCost {
  size_t record_count = 0;  // With the deletions.
  size_t chunk_count = 0;
  size_t blocking_read_count = 0;
};

struct CacheState {
  bool is_full = false;
  size_t max_dirty_size = 0;
};

class DeletedRowsTest : public testing::TestWithParam<CacheState> {
 protected:
  static constexpr size_t kCapacity = size_t{256} << 10;

  DeletedRowsTest() { OpenStore(); }

  void OpenStore() {
    store_.reset();
    // A file system in memory fails each read with RWF_NOWAIT.
    const auto read_file = [](int descriptor, const iovec* buffers, int count, off_t offset,
                              int /*flags*/) { return preadv(descriptor, buffers, count, offset); };
    const RocksDbOptions options{.read_file = read_file,
                                 .adjust_options = [](rocksdb::Options& database_options) {
                                   database_options.disable_auto_compactions = true;
                                 }};
    store_ = *AddRowCache(CreateRocksDbFactory(GetSystemFileSystem(), options),
                          {kCapacity, GetParam().max_dirty_size})(directory_.GetPath() / "store");
    if (!GetParam().is_full) return;
    const auto batch = store_->CreateBatch();
    for (int number = 0; number < 4000; ++number)
      batch->Put(Keyspace::kRows, fmt::format("account{:04}", number), std::string(100, 'a'));
    CHECK_OK(store_->Write(*batch));
    CHECK_OK(store_->Flush());
    ReadAccounts();
  }

  // Fills the cache.
  void ReadAccounts() {
    if (!GetParam().is_full) return;
    CHECK_OK(store_->Scan(Keyspace::kRows, {"a", "b"}, ReadMode::kBlocking,
                          [](auto /*key*/, auto /*value*/) { return true; }));
  }

  // Deletes `row_count` rows at the head, and keeps kBacklogRowCount rows after them.
  void AdvanceQueue(int row_count) {
    const auto batch = store_->CreateBatch();
    for (; end_ < head_ + row_count + kBacklogRowCount; ++end_)
      batch->Put(Keyspace::kRows, FormatKey(end_), std::string(100, 'm'));
    for (int index = 0; index < row_count; ++index)
      batch->Delete(Keyspace::kRows, FormatKey(head_ + index));
    CHECK_OK(store_->Write(*batch));
    head_ += row_count;
  }

  // Reads as a request does, and returns the keys of the first rows.
  std::vector<std::string> ReadHead(PollCost& cost) {
    std::vector<std::string> keys;
    std::string records;
    for (KeyRange rest{"queue", "queuf"}; keys.size() < kPolledRowCount && !IsEmpty(rest);) {
      KeyRange chunk = rest;
      if (!store_
               ->ReadChunk(Keyspace::kRows, chunk, ReadMode::kNonBlocking, kPolledRowCount, records)
               .IsOk()) {
        chunk = rest;
        CHECK_OK(store_->ReadChunk(Keyspace::kRows, chunk, ReadMode::kBlocking, kPolledRowCount,
                                   records));
        ++cost.blocking_read_count;
      }
      ++cost.chunk_count;
      for (const CacheRecord& record : ListCacheRecords(records)) {
        ++cost.record_count;
        if (record.value) keys.emplace_back(record.key);
      }
      RemovePrefix(rest, chunk);
    }
    return keys;
  }

  PollCost Poll() {
    PollCost cost;
    const std::vector<std::string> keys = ReadHead(cost);
    EXPECT_EQ(keys.at(0), FormatKey(head_));
    return cost;
  }

  void ExpectCheapPoll() {
    const PollCost cost = Poll();
    EXPECT_LE(cost.record_count, 300);
    EXPECT_LE(cost.chunk_count, 10);
    EXPECT_EQ(cost.blocking_read_count, 0);
  }

  TemporaryDirectory directory_{kMemoryDirectory};
  std::unique_ptr<KeyValueStore> store_;
  std::atomic<int> head_ = 0;
  int end_ = 0;
};

TEST_P(DeletedRowsTest, PollCostsTheSameAfterAnyNumberOfDeletions) {
  for (const int deleted_count : {2000, 20'000}) {
    while (head_ < deleted_count) {
      AdvanceQueue(kPolledRowCount);
      if (head_ % 1000 == 0) ReadAccounts();
      Poll();
    }
    ExpectCheapPoll();
  }
  EXPECT_NEAR(*store_->EstimateEntryCount(Keyspace::kRows, {"queue", "queuf"}), kBacklogRowCount,
              2000);
}

TEST_P(DeletedRowsTest, SkipsTheDeletionsInRocksDbOnceAfterARestart) {
  AdvanceQueue(20'000);
  CHECK_OK(store_->Flush());
  OpenStore();
  EXPECT_GT(Poll().blocking_read_count, 0);
  ExpectCheapPoll();
}

TEST_P(DeletedRowsTest, HiddenDeletionsReachTheStoreAndYieldToLaterWrites) {
  AdvanceQueue(0);
  CHECK_OK(store_->Flush());
  Poll();
  AdvanceQueue(150);
  for (int count = 0; count < 3; ++count) Poll();
  const auto batch = store_->CreateBatch();
  batch->Put(Keyspace::kRows, FormatKey(70), "again");
  CHECK_OK(store_->Write(*batch));
  for (int count = 0; count < 2; ++count) {
    ReadAccounts();
    PollCost cost;
    const std::vector<std::string> keys = ReadHead(cost);
    EXPECT_EQ(keys.at(0), FormatKey(70));
    EXPECT_EQ(keys.at(1), FormatKey(150));
    CHECK_OK(store_->Flush());
    OpenStore();
  }
}

TEST_P(DeletedRowsTest, ConcurrentPollsNeverSeeADeletedRow) {
  AdvanceQueue(0);
  const auto poll = [&](const std::stop_token& token) {
    while (!token.stop_requested() && !HasFailure()) {
      const int head = head_;
      PollCost cost;
      for (const std::string& key : ReadHead(cost)) EXPECT_GE(key, FormatKey(head));
      ReadAccounts();
    }
  };
  {
    const std::array<std::jthread, 2> threads = {std::jthread(poll), std::jthread(poll)};
    while (head_ < 20'000) {
      AdvanceQueue(kPolledRowCount);
      if (head_ % 1000 == 0) CHECK_OK(store_->Flush());
    }
  }
  OpenStore();
  Poll();
}

// Two readers have read the same chunk from the store, and the second one installs it late.
TEST(HiddenDeletionTest, LateInstallationDoesNotRestoreTheRow) {
  PageTable table(/*page_size=*/2048, /*capacity=*/size_t{1} << 20);
  KeyRange range{"queue", "queuf"};
  const std::string key = FormatKey(0);
  std::string stored_row;
  CacheRecord{key, "message"}.AppendTo(stored_row);
  std::string deletion;
  CacheRecord{key, std::nullopt, /*is_dirty=*/true}.AppendTo(deletion);
  const uint64_t generation = table.GetGeneration();
  table.Install(range, stored_row, generation);
  table.Put(deletion);
  std::string records;
  for (int count = 0; count < 2; ++count) table.CopyRecords(range, /*page_count=*/2, records);
  ASSERT_EQ(records, "") << "the first scan must hide the deletion";
  table.Install(range, stored_row, generation);
  std::string value;
  EXPECT_EQ(table.Find(key, value), PageTable::Presence::kAbsent);
}

INSTANTIATE_TEST_SUITE_P(CacheStates, DeletedRowsTest,
                         testing::Values(CacheState{false, 16 << 20}, CacheState{true, 16 << 20},
                                         CacheState{false, 400 << 10},
                                         CacheState{true, 400 << 10}));

}  // namespace
}  // namespace snapshard
