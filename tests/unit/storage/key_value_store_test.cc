#include "storage/key_value_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rocksdb/listener.h>
#include <rocksdb/options.h>
#include <rocksdb/table.h>

#include <array>
#include <cmath>
#include <fstream>
#include <latch>
#include <map>
#include <thread>

#include "files/file_descriptor.h"
#include "files/system_file_system.h"
#include "simulation/memory_store/memory_store.h"
#include "storage/io_progress.h"
#include "storage/key_range.h"
#include "storage/rocksdb_store.h"
#include "storage/row_cache.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;
using Model = std::array<std::map<std::string, std::string>, kKeyspaceCount>;

size_t Draw(size_t count) { return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, count)); }

// The lengths straddle a word, a KeyPrefix and a one-byte length field.
std::string GenerateKey() {
  std::string key(std::array{0, 0, 7, 20, 125}[Draw(5)], 'a');
  for (size_t count = 1 + Draw(3); count > 0; --count)
    key += std::array{'\0', 'a', '\xfe'}[Draw(3)];
  return key;
}

Result<Entries> ScanEntries(KeyValueStore& store, Keyspace keyspace, const KeyRange& range) {
  Entries entries;
  RETURN_IF_ERROR(store.Scan(keyspace, range, ReadMode::kBlocking,
                             [&](std::string_view key, std::string_view value) {
                               entries.emplace_back(key, value);
                               return true;
                             }));
  return entries;
}

void WriteRandomBatch(KeyValueStore& store, Model& model) {
  const std::unique_ptr<WriteBatch> batch = store.CreateBatch();
  for (size_t count = 1 + Draw(40); count > 0; --count) {
    const size_t index = Draw(kKeyspaceCount);
    const auto keyspace = static_cast<Keyspace>(index);
    const std::string key = GenerateKey();
    const std::string other = GenerateKey();
    const size_t kind = Draw(40);
    if (kind == 0 && key < other) {
      batch->DeleteRange(keyspace, key, other);
      model[index].erase(model[index].lower_bound(key), model[index].lower_bound(other));
      break;
    } else if (kind < 10) {
      batch->Delete(keyspace, key);
      model[index].erase(key);
    } else {
      batch->Put(keyspace, key, other + other);
      model[index][key] = other + other;
    }
  }
  CHECK_OK(store.Write(*batch));
}

// A bulk load writes keys in ascending order, here with a few repeated ones.
void WriteAscendingBatch(KeyValueStore& store, Model& model) {
  std::vector<std::string> keys(Draw(100));
  std::ranges::generate(keys, GenerateKey);
  std::ranges::sort(keys);
  const std::unique_ptr<WriteBatch> batch = store.CreateBatch();
  for (const std::string& key : keys) {
    const std::string& value = model[static_cast<size_t>(Keyspace::kRows)][key] = GenerateKey();
    batch->Put(Keyspace::kRows, key, value);
  }
  CHECK_OK(store.Write(*batch));
}

void CompareWithModel(KeyValueStore& store, const Model& model) {
  for (size_t index = 0; index < kKeyspaceCount; ++index) {
    const auto keyspace = static_cast<Keyspace>(index);
    const auto& table = model[index];
    KeyRange range{GenerateKey(), GenerateKey(), /*is_reverse=*/Draw(2) == 0};
    if (Draw(4) == 0) range = GetFullRange();
    Entries expected_entries;
    std::ranges::copy_if(table, std::back_inserter(expected_entries),
                         [&](const auto& entry) { return Contains(range, entry.first); });
    if (range.is_reverse) std::ranges::reverse(expected_entries);
    RC_ASSERT(*ScanEntries(store, keyspace, range) == expected_entries);

    const std::string key = GenerateKey();
    const auto value = *store.Get(keyspace, key);
    RC_ASSERT(value.has_value() == table.contains(key));
    if (value) RC_ASSERT(*value == table.at(key));
  }
}

Model ReadModel(KeyValueStore& store) {
  Model model;
  for (size_t index = 0; index < kKeyspaceCount; ++index) {
    const Entries entries = *ScanEntries(store, static_cast<Keyspace>(index), GetFullRange());
    model[index].insert(entries.begin(), entries.end());
  }
  return model;
}

// A reopened store must equal the model as of the last flush or of a later batch.
// If the store `ingests`, a sorted write is durable at once, with all before it.
void CheckAgainstModel(KeyValueStoreFactory& factory, bool ingests = false) {
  const TemporaryDirectory directory(kMemoryDirectory);
  const Path store_path = directory.GetPath() / "store";
  const Path checkpoint_path = directory.GetPath() / "checkpoint";
  std::unique_ptr<KeyValueStore> store = *factory(store_path);
  Model model;
  std::vector<Model> recoverable_models(1);
  std::optional<Model> checkpoint_model;
  for (int count = *rc::gen::inRange(1, 25); count > 0; --count) {
    Draw(4) == 0 ? WriteAscendingBatch(*store, model) : WriteRandomBatch(*store, model);
    recoverable_models.push_back(model);
    const size_t kind = Draw(12);
    if (kind == 0) {
      CHECK_OK(store->Flush());
      recoverable_models = {model};
    } else if (kind == 1) {
      store.reset();
      store = *factory(store_path);
      model = ReadModel(*store);
      RC_ASSERT(std::ranges::count(recoverable_models, model) > 0);
      recoverable_models = {model};
    } else if (kind == 2 && !checkpoint_model) {
      CHECK_OK(store->CreateCheckpoint(checkpoint_path));
      checkpoint_model = model;
      recoverable_models = {model};
    } else if (kind == 3 && ingests) {
      const std::string key = GenerateKey();
      CHECK_OK(store->WriteSorted([&](WriteBatch& batch) {
        batch.Put(Keyspace::kRows, key, "sorted");
        batch.Delete(Keyspace::kHistory, key);
      }));
      model[static_cast<size_t>(Keyspace::kRows)][key] = "sorted";
      model[static_cast<size_t>(Keyspace::kHistory)].erase(key);
      recoverable_models = {model};
    } else if (kind == 2) {
      CHECK_OK(store->InstallCheckpoint(checkpoint_path));
      RC_ASSERT(!std::filesystem::exists(checkpoint_path));
      model = *std::exchange(checkpoint_model, std::nullopt);
      recoverable_models = {model};
    }
    CompareWithModel(*store, model);
  }
}

TEST(KeyValueStoreTest, MemoryStoreMatchesModel) {
  KeyValueStoreFactory factory = CreateMemoryStoreFactory(GetSystemFileSystem());
  EXPECT_TRUE(rc::check([&] { CheckAgainstModel(factory); }));
}

TEST(KeyValueStoreTest, RocksDbMatchesModel) {
  KeyValueStoreFactory factory = CreateRocksDbFactory(GetSystemFileSystem());
  EXPECT_TRUE(rc::check([&] { CheckAgainstModel(factory, /*ingests=*/true); }));
}

TEST(KeyValueStoreTest, RocksDbMatchesModelDuringCompactions) {
  const auto compact_often = [](rocksdb::Options& options) {
    options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_size = 64;
    options.target_file_size_base = 256;
    options.level0_file_num_compaction_trigger = 1;
    options.max_bytes_for_level_base = 2048;
    options.max_bytes_for_level_multiplier = 2;
  };
  KeyValueStoreFactory factory =
      CreateRocksDbFactory(GetSystemFileSystem(), {.adjust_options = compact_often});
  EXPECT_TRUE(rc::check([&] { CheckAgainstModel(factory, /*ingests=*/true); }));
}

TEST(KeyValueStoreTest, RowCacheMatchesModel) {
  EXPECT_TRUE(rc::check([&] {
    const RowCacheOptions options{.capacity = size_t{1} << Draw(17),
                                  .max_dirty_size = size_t{1} << Draw(14),
                                  .page_size = size_t{16} << Draw(5)};
    KeyValueStoreFactory factory =
        AddRowCache(CreateMemoryStoreFactory(GetSystemFileSystem()), options);
    CheckAgainstModel(factory);
  }));
}

TEST(KeyValueStoreTest, EstimatesTheEntriesOfARange) {
  for (const size_t max_dirty_size : {size_t{1}, size_t{1} << 30}) {
    const TemporaryDirectory directory;
    const auto store = *AddRowCache(CreateRocksDbFactory(GetSystemFileSystem()),
                                    {.max_dirty_size = max_dirty_size})(directory.GetPath());
    const auto insertions = store->CreateBatch();
    for (int key = 100'000; key < 300'000; ++key)
      insertions->Put(Keyspace::kRows, std::to_string(key), std::string(30, 'v'));
    ASSERT_TRUE(store->Write(*insertions).IsOk());
    const auto estimate_count = [&](const KeyRange& range) {
      return static_cast<double>(*store->EstimateEntryCount(Keyspace::kRows, range));
    };
    EXPECT_NEAR(std::log2(estimate_count({"1", "2"}) / 100'000), 0, 1);
    ASSERT_TRUE(store->Flush().IsOk());
    EXPECT_NEAR(estimate_count({"1", "2"}), 100'000, 20'000);
    const auto deletion = store->CreateBatch();
    deletion->Delete(Keyspace::kRows, "100007");
    ASSERT_TRUE(store->Write(*deletion).IsOk());
    EXPECT_EQ(estimate_count({"100", "101"}), 999);
    EXPECT_EQ(estimate_count({"4", "5"}), 0);
  }
}

// One writer increments every value, round after round, while readers admit and evict pages.
TEST(KeyValueStoreTest, RowCacheNeverReturnsAnOutdatedValue) {
  constexpr int kKeyCount = 300;
  constexpr int kRoundCount = 300;
  const TemporaryDirectory directory;
  const auto store = *AddRowCache(
      CreateRocksDbFactory(GetSystemFileSystem()),
      {.capacity = 12'000, .max_dirty_size = 5000, .page_size = 64})(directory.GetPath());
  const auto write_round = [&](int round) {
    const auto batch = store->CreateBatch();
    for (int key = 0; key < kKeyCount; ++key) {
      batch->Put(Keyspace::kRows, std::to_string(1000 + key), std::to_string(round));
    }
    CHECK_OK(store->Write(*batch));
  };
  write_round(0);
  std::atomic<int> written_round = 0;
  const auto read_until_end = [&](bool is_reverse) {
    for (int key = 0, round = 0; round < kRoundCount; key = (key + 37) % kKeyCount) {
      round = written_round;
      const std::string begin = std::to_string(1000 + key);
      ASSERT_GE(std::stoi(store->Get(Keyspace::kRows, begin)->value()), round);
      const Entries entries = *ScanEntries(*store, Keyspace::kRows, {begin, "2", is_reverse});
      ASSERT_EQ(entries.size(), kKeyCount - key);
      for (const auto& entry : entries) ASSERT_GE(std::stoi(entry.second), round);
    }
  };
  const std::jthread forward_reader(read_until_end, false);
  const std::jthread reverse_reader(read_until_end, true);
  for (int round = 1; round <= kRoundCount; written_round = round++) write_round(round);
}

class RocksDbStoreTest : public testing::Test {
 protected:
  static constexpr int kRowCount = 2000;

  RocksDbStoreTest() {
    const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
    for (int index = 0; index < kRowCount; ++index) {
      batch->Put(Keyspace::kRows, fmt::format("{:05}", index), fmt::format("value {}", index));
    }
    CHECK_OK(store_->Write(*batch));
    CHECK_OK(store_->Flush());
  }

  TemporaryDirectory directory_;
  const Path store_path_ = directory_.GetPath() / "store";
  KeyValueStoreFactory factory_ = CreateRocksDbFactory(GetSystemFileSystem());
  std::unique_ptr<KeyValueStore> store_ = *factory_(store_path_);
};

TEST_F(RocksDbStoreTest, ReportsDamagedTableFileAndRestartsEmpty) {
  store_.reset();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(store_path_)) {
    if (entry.path().extension() != ".sst") continue;
    std::fstream(entry.path(), std::ios::in | std::ios::out).seekp(100).write("damage", 6);
  }
  store_ = *factory_(store_path_);
  EXPECT_TRUE(store_->Get(Keyspace::kRows, "00001").GetStatus().HasCode(sql_state::kDataCorrupted));
  EXPECT_TRUE(ScanEntries(*store_, Keyspace::kRows, GetFullRange())
                  .GetStatus()
                  .HasCode(sql_state::kDataCorrupted));
  EXPECT_TRUE(store_->CreateCheckpoint(directory_.GetPath() / "checkpoint")
                  .HasCode(sql_state::kDataCorrupted));

  store_.reset();
  store_ = *factory_(store_path_);
  EXPECT_TRUE(ScanEntries(*store_, Keyspace::kRows, GetFullRange())->empty());
  EXPECT_TRUE(std::filesystem::exists(store_path_ / "damaged" / "CURRENT"));
}

TEST_F(RocksDbStoreTest, RestartsEmptyWithoutATableFile) {
  store_.reset();
  for (const auto& entry : std::filesystem::directory_iterator(store_path_ / "current")) {
    if (entry.path().extension() == ".sst") std::filesystem::remove(entry.path());
  }
  store_ = *factory_(store_path_);
  EXPECT_TRUE(ScanEntries(*store_, Keyspace::kRows, GetFullRange())->empty());
}

TEST_F(RocksDbStoreTest, NonBlockingReadOfAnEvictedFileIsRightOrRefused) {
  store_.reset();
  store_ = *factory_(store_path_);
  for (const auto& entry : std::filesystem::directory_iterator(store_path_ / "current")) {
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY));
    posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  // Whether the kernel evicts the pages depends on the file system.
  for (int index = 0; index < kRowCount; ++index) {
    const std::string key = fmt::format("{:05}", index);
    std::string value;
    Result<bool> is_found = store_->Read(Keyspace::kRows, key, ReadMode::kNonBlocking, value);
    if (IsWouldBlock(is_found.GetStatus())) {
      is_found = store_->Read(Keyspace::kRows, key, ReadMode::kBlocking, value);
    }
    ASSERT_TRUE(*is_found);
    ASSERT_EQ(value, fmt::format("value {}", index));
  }
}

TEST_F(RocksDbStoreTest, FreesTheSpaceOfADeletedRange) {
  CHECK_OK(store_->WriteSorted([](WriteBatch& batch) {
    for (int index = 0; index < 4000; ++index) {
      batch.Put(Keyspace::kHistory, fmt::format("{:05}", index), std::string(1000, 'x'));
    }
  }));
  const auto has_large_file = [&] {
    return std::ranges::any_of(std::filesystem::directory_iterator(store_path_ / "current"),
                               [](const auto& entry) {
                                 std::error_code error;  // The file may be gone already.
                                 return entry.file_size(error) > 1'000'000 && !error;
                               });
  };
  ASSERT_TRUE(has_large_file());
  const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  batch->DeleteRange(Keyspace::kHistory, "0", "1");
  CHECK_OK(store_->Write(*batch));
  for (int count = 0; count < 6000 && has_large_file(); ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_FALSE(has_large_file());
  EXPECT_EQ(store_->EstimateKeyCount(Keyspace::kHistory), 0);
}

TEST_F(RocksDbStoreTest, StopsCountingTheKeysOfASmallDeletedHistory) {
  const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  for (int index = 0; index < 1000; ++index) {
    batch->Put(Keyspace::kHistory, fmt::format("{:05}", index), "version");
  }
  batch->DeleteRange(Keyspace::kHistory, "0", "1");
  CHECK_OK(store_->Write(*batch));
  for (int count = 0; count < 6000 && store_->EstimateKeyCount(Keyspace::kHistory) > 0; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(store_->EstimateKeyCount(Keyspace::kHistory), 0);
}

TEST_F(RocksDbStoreTest, ReclaimsManyRangesWithoutMoreThreads) {
  constexpr int kRangeCount = 1000;
  struct FlushBlocker final : rocksdb::EventListener {
    void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo&) override { release.wait(); }
    std::latch release{1};
  };
  const auto blocker = std::make_shared<FlushBlocker>();
  const auto add_blocker = [&](rocksdb::Options& options) { options.listeners.push_back(blocker); };
  const auto count_threads = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
  };
  store_.reset();
  store_ =
      *CreateRocksDbFactory(GetSystemFileSystem(), {.adjust_options = add_blocker})(store_path_);
  const auto initial_thread_count = count_threads();
  const std::unique_ptr<WriteBatch> batch = store_->CreateBatch();
  for (int index = 0; index < kRangeCount; ++index) {
    const std::string prefix = fmt::format("{:05}", index);
    batch->Put(Keyspace::kHistory, prefix + "b", "version");
    batch->DeleteRange(Keyspace::kHistory, prefix + "a", prefix + "c");
  }
  CHECK_OK(store_->Write(*batch));
  EXPECT_LE(count_threads(), initial_thread_count);

  blocker->release.count_down();
  for (int count = 0; count < 6000 && store_->EstimateKeyCount(Keyspace::kHistory) > 0; ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(store_->EstimateKeyCount(Keyspace::kHistory), 0);
}

TEST_F(RocksDbStoreTest, ReportsProgressWithinOneWriteAndOneScan) {
  constexpr int kMebibyteCount = 32;
  const uint64_t initial_count = store_->GetBackgroundIoCount();
  CHECK_OK(store_->WriteSorted([](WriteBatch& batch) {
    for (int index = 0; index < kMebibyteCount * 1024; ++index) {
      batch.Put(Keyspace::kHistory, fmt::format("{:05}", index), std::string(1024, 'x'));
    }
  }));
  const uint64_t count_after_write = store_->GetBackgroundIoCount();
  EXPECT_GE(count_after_write - initial_count, kMebibyteCount / 3);

  IoCounter read_count = 0;
  const IoCountingScope scope(read_count);
  CHECK_OK(ScanEntries(*store_, Keyspace::kHistory, GetFullRange()).GetStatus());
  EXPECT_GE(read_count, kMebibyteCount);
  // Reads from the page cache must not hide a hung write.
  EXPECT_EQ(store_->GetBackgroundIoCount(), count_after_write);
}

TEST(KeyRangeSetTest, ContainsTheUnionOfUnorderedAndOverlappingRanges) {
  const KeyRangeSet set({{"m", "p"}, {"c", "d"}, {"b", "g"}, {"j", "j"}, {"o", "r"}, {"x", "t"}});
  std::string contained_keys;
  for (char key = 'a'; key <= 'z'; ++key) {
    if (set.ContainsKey({&key, 1})) contained_keys += key;
  }
  EXPECT_EQ(contained_keys, "bcdefmnopq");
}

TEST_F(RocksDbStoreTest, FinishesInterruptedInstallation) {
  CHECK_OK(store_->CreateCheckpoint(store_path_ / "incoming"));
  store_.reset();
  std::filesystem::remove(store_path_ / "current" / "CURRENT");
  store_ = *factory_(store_path_);
  EXPECT_EQ(ScanEntries(*store_, Keyspace::kRows, GetFullRange())->size(), kRowCount);
}

}  // namespace
}  // namespace snapshard
