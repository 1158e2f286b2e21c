#include "storage/key_value_store.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <array>
#include <fstream>
#include <map>

#include "rpc/system_file_system.h"
#include "storage/key_range.h"
#include "storage/memory_store.h"
#include "storage/rocksdb_store.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;
using Model = std::array<std::map<std::string, std::string>, kKeyspaceCount>;

std::string GenerateKey() {
  return *rc::gen::container<std::string>(*rc::gen::inRange<size_t>(1, 4),
                                          rc::gen::element('\0', 'a', '\xfe'));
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
  for (int count = *rc::gen::inRange(1, 12); count > 0; --count) {
    const size_t index = *rc::gen::inRange<size_t>(0, kKeyspaceCount);
    const auto keyspace = static_cast<Keyspace>(index);
    const std::string key = GenerateKey();
    const std::string other = GenerateKey();
    const int kind = *rc::gen::inRange(0, 8);
    if (kind == 0 && key < other) {
      batch->DeleteRange(keyspace, key, other);
      model[index].erase(model[index].lower_bound(key), model[index].lower_bound(other));
    } else if (kind == 1) {
      batch->Delete(keyspace, key);
      model[index].erase(key);
    } else {
      batch->Put(keyspace, key, other);
      model[index][key] = other;
    }
  }
  CHECK_OK(store.Write(*batch));
}

void CompareWithModel(KeyValueStore& store, const Model& model) {
  for (size_t index = 0; index < kKeyspaceCount; ++index) {
    const auto keyspace = static_cast<Keyspace>(index);
    const auto& table = model[index];
    RC_ASSERT(*ScanEntries(store, keyspace, GetFullRange()) == Entries(table.begin(), table.end()));

    const KeyRange range{GenerateKey(), GenerateKey(), /*is_reverse=*/true};
    Entries expected_entries;
    std::copy_if(table.rbegin(), table.rend(), std::back_inserter(expected_entries),
                 [&](const auto& entry) { return Contains(range, entry.first); });
    RC_ASSERT(*ScanEntries(store, keyspace, range) == expected_entries);

    const auto value = *store.Get(keyspace, range.begin);
    RC_ASSERT(value.has_value() == table.contains(range.begin));
    if (value) RC_ASSERT(*value == table.at(range.begin));
  }
}

// The batches are far too small to be flushed automatically, so reopening loses the unflushed ones.
void CheckAgainstModel(KeyValueStoreFactory& factory) {
  const TemporaryDirectory directory;
  const Path store_path = directory.GetPath() / "store";
  const Path checkpoint_path = directory.GetPath() / "checkpoint";
  std::unique_ptr<KeyValueStore> store = *factory(store_path);
  Model model;
  Model durable_model;
  std::optional<Model> checkpoint_model;
  for (int count = *rc::gen::inRange(1, 12); count > 0; --count) {
    WriteRandomBatch(*store, model);
    const int kind = *rc::gen::resize(100, rc::gen::inRange(0, 8));
    if (kind == 0) {
      CHECK_OK(store->Flush());
      durable_model = model;
    } else if (kind == 1) {
      store.reset();
      store = *factory(store_path);
      model = durable_model;
    } else if (kind == 2 && !checkpoint_model) {
      CHECK_OK(store->CreateCheckpoint(checkpoint_path));
      checkpoint_model = durable_model = model;
    } else if (kind == 2) {
      CHECK_OK(store->InstallCheckpoint(checkpoint_path));
      RC_ASSERT(!std::filesystem::exists(checkpoint_path));
      model = durable_model = *std::exchange(checkpoint_model, std::nullopt);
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
  EXPECT_TRUE(rc::check([&] { CheckAgainstModel(factory); }));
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

TEST_F(RocksDbStoreTest, FinishesInterruptedInstallation) {
  CHECK_OK(store_->CreateCheckpoint(store_path_ / "incoming"));
  store_.reset();
  std::filesystem::remove(store_path_ / "current" / "CURRENT");
  store_ = *factory_(store_path_);
  EXPECT_EQ(ScanEntries(*store_, Keyspace::kRows, GetFullRange())->size(), kRowCount);
}

}  // namespace
}  // namespace snapshard
