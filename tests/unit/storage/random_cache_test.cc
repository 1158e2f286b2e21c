// Compares the row cache on RocksDB with a std::map, while other threads scan and evict.

#include <gtest/gtest.h>
#include <rocksdb/table.h>

#include <map>
#include <random>
#include <thread>

#include "storage/row_cache.h"
#include "unit/storage/faulty_store.h"

namespace snapshard {
namespace {

constexpr int kKeyCount = 3000;
constexpr int kBatchCount = 400;

using Rows = std::map<std::string, std::string>;

std::string FormatKey(uint64_t number) { return fmt::format("key{:05}", number); }

KeyRange GenerateRange(std::mt19937& random, int max_key_count) {
  const uint64_t begin = random() % kKeyCount;
  return {FormatKey(begin), FormatKey(begin + 1 + random() % max_key_count), random() % 3 == 0};
}

// A non-blocking read of a data block, or of a partition of an index or a filter, fails at random.
ssize_t ReadWithRandomMisses(int descriptor, const iovec* buffers, int count, off_t offset,
                             int flags) {
  thread_local std::mt19937 random;
  if (flags == 0 || random() % 8 != 0) return preadv(descriptor, buffers, count, offset);
  errno = EAGAIN;
  return -1;
}

class RandomCacheTest : public testing::TestWithParam<int> {
 protected:
  void OpenStore() {
    const auto adjust_options = [](rocksdb::Options& options) {
      auto& table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
      table.block_size = FaultyStore::kBlockSize;
      table.metadata_block_size = FaultyStore::kPartitionSize;
    };
    const RocksDbOptions options{
        .cache_size = 1024, .read_file = ReadWithRandomMisses, .adjust_options = adjust_options};
    const RowCacheOptions cache_options{.capacity = size_t{4096} << GetParam() % 3 * 3,
                                        .max_dirty_size = size_t{16} << 10 << GetParam() % 4,
                                        .page_size = 256};
    store_.reset();
    store_ = *AddRowCache(CreateRocksDbFactory(GetSystemFileSystem(), options),
                          cache_options)(directory_.GetPath() / "store");
  }

  void WriteRandomBatch() {
    const auto batch = store_->CreateBatch();
    const uint64_t first_number = random_() % kKeyCount;
    const uint64_t stride = random_() % 4 == 0 ? 7 : 1;
    const bool is_deletion = random_() % 2 == 0;
    for (uint64_t index = 0, count = random_() % 200; index < count; ++index) {
      const std::string key = FormatKey((first_number + index * stride) % kKeyCount);
      if (is_deletion) {
        batch->Delete(Keyspace::kRows, key);
        rows_.erase(key);
      } else {
        batch->Put(Keyspace::kRows, key, rows_[key] = std::to_string(random_()));
      }
    }
    if (random_() % 50 == 0) {
      const KeyRange range = GenerateRange(random_, 100);
      batch->DeleteRange(Keyspace::kRows, range.begin, range.end);
      rows_.erase(rows_.lower_bound(range.begin), rows_.lower_bound(range.end));
    }
    CHECK_OK(store_->Write(*batch));
  }

  // Repeats a non-blocking scan as a blocking one, as a request does.
  Rows ScanRows(const KeyRange& range) {
    Rows rows;
    const auto add_row = [&](std::string_view key, std::string_view value) {
      rows.emplace(key, value);
      return true;
    };
    if (store_->Scan(Keyspace::kRows, range, ReadMode::kNonBlocking, add_row).IsOk()) return rows;
    rows.clear();
    CHECK_OK(store_->Scan(Keyspace::kRows, range, ReadMode::kBlocking, add_row));
    return rows;
  }

  void CompareRandomReads() {
    const KeyRange range = GenerateRange(random_, 200);
    ASSERT_EQ(ScanRows(range), Rows(rows_.lower_bound(range.begin), rows_.lower_bound(range.end)));
    const std::string key = FormatKey(random_() % kKeyCount);
    std::string value;
    const Result<bool> is_found = store_->Read(Keyspace::kRows, key, ReadMode::kNonBlocking, value);
    if (IsWouldBlock(is_found.GetStatus())) return;
    ASSERT_EQ(*is_found, rows_.contains(key)) << key;
    ASSERT_TRUE(!*is_found || value == rows_.at(key)) << key;
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  TemporaryDirectory directory_{kMemoryDirectory};
  std::unique_ptr<KeyValueStore> store_;
  Rows rows_;
};

TEST_P(RandomCacheTest, ReadsEqualTheModel) {
  OpenStore();
  const auto scan_until_stopped = [&](const std::stop_token& token, uint32_t seed) {
    for (std::mt19937 random(seed); !token.stop_requested();) ScanRows(GenerateRange(random, 500));
  };
  {
    const std::array threads = {std::jthread(scan_until_stopped, random_()),
                                std::jthread(scan_until_stopped, random_())};
    for (int count = 0; count < kBatchCount && !HasFailure(); ++count) {
      WriteRandomBatch();
      for (int read_count = 0; read_count < 3; ++read_count) CompareRandomReads();
    }
  }
  CHECK_OK(store_->Flush());
  OpenStore();
  EXPECT_EQ(ScanRows({FormatKey(0), FormatKey(kKeyCount)}), rows_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCacheTest, testing::Range(0, 6));

}  // namespace
}  // namespace snapshard
