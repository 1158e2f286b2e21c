// The memory and the reads of a store whose filters and indexes exceed its cache.

#include <gtest/gtest.h>
#include <rocksdb/advanced_cache.h>

#include "unit/storage/faulty_store.h"

namespace snapshard {
namespace {

constexpr size_t kCacheSize = size_t{512} << 10;
constexpr int kKeyCount = 1'000'000;  // Their filters alone take 1.25 MB.

std::string FormatKey(int number) { return fmt::format("{:08}", number); }

class LargeStoreTest : public testing::Test {
 protected:
  std::unique_ptr<KeyValueStore> OpenStore(bool has_partitions = true) {
    const RocksDbOptions options{
        .cache_size = kCacheSize,
        .read_file =
            [this](int descriptor, const iovec* buffers, int count, off_t offset, int flags) {
              if (flags == RWF_NOWAIT) {
                ++non_blocking_read_count_;
                errno = EAGAIN;
                return ssize_t{-1};
              }
              read_size_ += buffers->iov_len;
              return preadv(descriptor, buffers, count, offset);
            },
        .adjust_options =
            [this, has_partitions](rocksdb::Options& database_options) {
              auto& table =
                  *database_options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
              block_cache_ = table.block_cache;
              if (has_partitions) return;
              table.index_type = rocksdb::BlockBasedTableOptions::kBinarySearch;
              table.partition_filters = false;
            }};
    return *CreateRocksDbFactory(GetSystemFileSystem(), options)(directory_.GetPath() / "store");
  }

  static void WriteEvenKeys(KeyValueStore& store) {
    CHECK_OK(store.WriteSorted([](WriteBatch& batch) {
      for (int index = 0; index < kKeyCount; ++index)
        batch.Put(Keyspace::kRows, FormatKey(2 * index), "value");
    }));
  }

  // Returns the mean of the bytes that a point read takes from the files.
  uint64_t CheckPointReads(KeyValueStore& store) {
    constexpr int kStride = 997;
    read_size_ = 0;
    for (int number = 0; number < 2 * kKeyCount; number += kStride)
      EXPECT_EQ(store.Get(Keyspace::kRows, FormatKey(number))->has_value(), number % 2 == 0);
    return read_size_ / (2 * kKeyCount / kStride);
  }

  TemporaryDirectory directory_{kMemoryDirectory};
  std::atomic<uint64_t> read_size_ = 0;
  int non_blocking_read_count_ = 0;  // Each of them misses the page cache.
  std::shared_ptr<rocksdb::Cache> block_cache_;
};

TEST_F(LargeStoreTest, StartReadsAndKeepsOnlyTheTopLevelsOfFiltersAndIndexes) {
  WriteEvenKeys(*OpenStore());
  read_size_ = 0;
  const auto store = OpenStore();
  EXPECT_LT(read_size_, 16 << 10);
  const size_t reader_size = kCacheSize - block_cache_->GetCapacity();
  EXPECT_GT(reader_size, 0);
  EXPECT_LT(reader_size, 16 << 10);
  EXPECT_LT(CheckPointReads(*store), 16 << 10);
  EXPECT_LE(block_cache_->GetUsage() + reader_size, kCacheSize);
}

TEST_F(LargeStoreTest, FileWithoutPartitionsCostsOneBlockForEachRead) {
  WriteEvenKeys(*OpenStore(/*has_partitions=*/false));
  EXPECT_LT(CheckPointReads(*OpenStore()), 4 << 10);
  EXPECT_EQ(block_cache_->GetCapacity(), kCacheSize / 2);
}

TEST_F(LargeStoreTest, OptionsOfTheLastReleaseReadPartitions) {
  WriteEvenKeys(*OpenStore());
  const auto store = OpenStore(/*has_partitions=*/false);
  EXPECT_LT(CheckPointReads(*store), 16 << 10);
}

TEST_F(LargeStoreTest, NonBlockingReadEndsAtTheMissOfAFilter) {
  WriteEvenKeys(*OpenStore());
  const auto store = OpenStore();
  std::string value;
  for (const int number : {1, kKeyCount}) {
    non_blocking_read_count_ = 0;
    const std::string key = FormatKey(number);
    EXPECT_TRUE(
        IsWouldBlock(store->Read(Keyspace::kRows, key, ReadMode::kNonBlocking, value).GetStatus()));
    EXPECT_EQ(non_blocking_read_count_, 1);
    EXPECT_EQ(*store->Read(Keyspace::kRows, key, ReadMode::kBlocking, value), number % 2 == 0);
  }
}

TEST(PartitionScrubTest, FindsDamageToEachByteOfTheFiltersAndIndexes) {
  FaultyStore faults;
  const auto store = *faults.Open();
  CHECK_OK(store->WriteSorted([](WriteBatch& batch) {
    for (int index = 0; index < 200; ++index) batch.Put(Keyspace::kRows, FormatKey(index), "");
  }));
  for (const Path& path : std::filesystem::directory_iterator(faults.GetPath() / "current")) {
    if (path.extension() != ".sst") continue;
    std::ifstream file(path);
    const std::string contents(std::istreambuf_iterator<char>(file), {});
    // The footer, of 53 bytes, has padding.
    for (size_t offset = 0; offset + 53 < contents.size(); offset += 3) {
      std::string damaged_contents = contents;
      damaged_contents[offset] ^= 0x10;
      std::ofstream(path) << damaged_contents;
      ASSERT_TRUE(store->VerifyChecksums().HasCode(sql_state::kDataCorrupted)) << offset;
    }
    return;
  }
  FAIL() << "the store has no table file";
}

}  // namespace
}  // namespace snapshard
