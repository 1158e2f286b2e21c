// Under any failed read or damaged block, the store gives the model's answer, or an error after
// which it is intact or is opened empty for repair.

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "files/whole_file.h"
#include "storage/key_range.h"
#include "storage/rocksdb_manifest.h"
#include "storage/row_cache.h"
#include "unit/storage/faulty_store.h"

namespace snapshard {
namespace {

using Model = std::map<std::string, std::string>;
using Entries = std::vector<std::pair<std::string, std::string>>;

constexpr int kKeyCount = 160;
constexpr std::string_view kBatchCountKey = "batch_count";
constexpr std::array kReadModes = {ReadMode::kNonBlocking, ReadMode::kBlocking,
                                   ReadMode::kSequential};

std::string FormatKey(int index) { return fmt::format("{:04}", index); }

// Also checks the entries that precede an error.
Status CheckScan(KeyValueStore& store, const Model& model, const KeyRange& range, ReadMode mode) {
  Entries expected_entries(model.lower_bound(range.begin), model.lower_bound(range.end));
  if (range.is_reverse) std::ranges::reverse(expected_entries);
  Entries entries;
  Status status = store.Scan(Keyspace::kRows, range, mode, [&](auto key, auto value) {
    entries.emplace_back(key, value);
    return true;
  });
  if (!status.IsOk()) expected_entries.resize(entries.size());
  EXPECT_EQ(entries, expected_entries)
      << range.begin << " to " << range.end << (range.is_reverse ? " reversed: " : ": ")
      << status.ToString();
  return status;
}

Status CheckRead(KeyValueStore& store, const Model& model, const std::string& key, ReadMode mode) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_found, store.Read(Keyspace::kRows, key, mode, value));
  EXPECT_EQ(is_found ? value : "absent", model.contains(key) ? model.at(key) : "absent") << key;
  return {};
}

// Continues after an error, and returns the last one.
Status CheckContents(KeyValueStore& store, const Model& model) {
  Status last_error;
  const auto record_status = [&](const Status& status) {
    if (!status.IsOk()) last_error = status;
  };
  for (const bool is_reverse : {false, true}) {
    record_status(CheckScan(store, model, {"", "9", is_reverse}, ReadMode::kBlocking));
  }
  for (int index = 0; index < kKeyCount; ++index) {
    record_status(CheckRead(store, model, FormatKey(index), ReadMode::kBlocking));
  }
  return last_error;
}

// Levels 6, 5 and 4 have several files each, and level 0 has two. Each generation overwrites and
// deletes keys and a range of the earlier ones, so a skipped file shows as a missing or stale
// value.
class StoreFaultTest : public testing::Test {
 protected:
  StoreFaultTest() {
    for (const int level : {6, 5, 4}) {
      WriteGeneration();
      EXPECT_GE(faults_.MoveNewFilesToLevel(level), 3);
    }
    WriteGeneration();
    CHECK_OK((*faults_.Open())->WriteSorted([&](WriteBatch& batch) { FillBatch(batch, {}); }));
    faults_.SaveFiles();
  }

  void FillBatch(WriteBatch& batch, const KeyRange& deleted_range) {
    earlier_models_.push_back(model_);
    batch.Put(Keyspace::kMetadata, kBatchCountKey, std::to_string(earlier_models_.size()));
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = FormatKey(index);
      const uint64_t kind = random_() % 10;
      if (Contains(deleted_range, key)) {
        model_.erase(key);
      } else if (kind == 0) {
        batch.Delete(Keyspace::kRows, key);
        model_.erase(key);
      } else if (kind < 6) {
        model_[key] = fmt::format("{:x}{:x}{:x}", random_(), random_(), random_());
        batch.Put(Keyspace::kRows, key, model_[key]);
      }
    }
  }

  void WriteGeneration() {
    const auto store = *faults_.Open();
    const auto batch = store->CreateBatch();
    const int first_index = static_cast<int>(random_() % kKeyCount);
    const KeyRange range{FormatKey(first_index), FormatKey(first_index + 25)};
    FillBatch(*batch, range);
    batch->DeleteRange(Keyspace::kRows, range.begin, range.end);
    CHECK_OK(store->Write(*batch));
    CHECK_OK(store->Flush());
  }

  // In a manifest without a size file, a damaged record length looks like a torn write, so the
  // store can open with a prefix of its batches.
  Status CheckContentsOfPrefix(KeyValueStore& store) {
    ASSIGN_OR_RETURN(const auto text, store.Get(Keyspace::kMetadata, kBatchCountKey));
    const size_t batch_count = std::stoul(text.value_or("0"));
    return CheckContents(
        store, batch_count < earlier_models_.size() ? earlier_models_[batch_count] : model_);
  }

  Path GetManifestPath() const {
    std::string name;
    std::ifstream(faults_.GetPath() / "current" / "CURRENT") >> name;
    return faults_.GetPath() / "current" / name;
  }

  void ExpectContentsAfterRestart(const Model& model) {
    const auto store = faults_.Open();
    ASSERT_TRUE(store.IsOk()) << store.GetStatus().ToString();
    EXPECT_TRUE(CheckContents(**store, model).IsOk());
  }

  static void ExpectSuccessOrReadError(const Status& status, ReadMode mode) {
    EXPECT_TRUE(status.IsOk() ||
                (mode == ReadMode::kNonBlocking ? IsWouldBlock(status)
                                                : status.HasCode(sql_state::kIoError)))
        << status.ToString();
  }

  FaultyStore faults_;
  std::mt19937_64 random_{1};
  Model model_;
  std::vector<Model> earlier_models_;
};

TEST_F(StoreFaultTest, ScanReportsEachFailedRead) {
  auto store = *faults_.Open();
  for (const ReadMode mode : kReadModes) {
    for (const bool is_reverse : {false, true}) {
      const auto fail_each_read = [&](const KeyRange& range) {
        return faults_.FailEachRead(
            [&] { ExpectSuccessOrReadError(CheckScan(*store, model_, range, mode), mode); });
      };
      EXPECT_GT(fail_each_read({"", "9", is_reverse}), 30);
      for (int index = 0; index < kKeyCount && !HasFailure(); ++index) {
        fail_each_read({FormatKey(index), FormatKey(index + 20), is_reverse});
      }
    }
  }
  store.reset();
  ExpectContentsAfterRestart(model_);
}

TEST_F(StoreFaultTest, PointReadReportsEachFailedRead) {
  const auto store = *faults_.Open();
  for (const ReadMode mode : kReadModes) {
    int read_count = 0;
    for (int index = 0; index < kKeyCount; ++index) {
      read_count += faults_.FailEachRead([&] {
        ExpectSuccessOrReadError(CheckRead(*store, model_, FormatKey(index), mode), mode);
      });
    }
    EXPECT_GE(read_count, model_.size());
  }
}

TEST_F(StoreFaultTest, RowCacheKeepsNoResultOfAFailedRead) {
  KeyValueStoreFactory factory =
      AddRowCache([&](const Path&) { return faults_.Open(); }, {.page_size = 256});
  std::unique_ptr<KeyValueStore> store = *factory({});
  const auto check_and_reopen = [&] {
    EXPECT_TRUE(CheckContents(*store, model_).IsOk());
    store.reset();
    store = *factory({});
  };
  for (const bool is_reverse : {false, true}) {
    const auto scan = [&] {
      std::ignore = CheckScan(*store, model_, {"", "9", is_reverse}, ReadMode::kBlocking);
    };
    EXPECT_GT(faults_.FailEachRead(scan, check_and_reopen), 30);
  }
  const auto admit_rows = [&] {
    std::ignore = CheckRead(*store, model_, FormatKey(0), ReadMode::kBlocking);
  };
  EXPECT_GT(faults_.FailEachRead(admit_rows, check_and_reopen), 30);
}

TEST_F(StoreFaultTest, FailedReadOfACompactionLosesNothing) {
  auto database = faults_.OpenDatabase();
  const int read_count = faults_.FailEachRead(
      [&] {
        std::vector<rocksdb::LiveFileMetaData> files;
        database->handle->GetLiveFilesMetaData(&files);
        std::erase_if(files, [](const auto& file) { return file.column_family_name != "rows"; });
        std::vector<std::string> names(files.size());
        std::ranges::transform(files, names.begin(), &rocksdb::LiveFileMetaData::name);
        database->handle->CompactFiles({}, database->families[1], names, 6).PermitUncheckedError();
      },
      [&] {
        database.reset();
        ExpectContentsAfterRestart(model_);
        faults_.RestoreFiles();
        database = faults_.OpenDatabase();
      });
  EXPECT_GT(read_count, 15);
}

TEST_F(StoreFaultTest, FailedReadDuringOpenLosesNothing) {
  const int read_count = faults_.FailEachRead(
      [&] {
        const auto store = faults_.Open();
        ExpectSuccessOrReadError(store.IsOk()
                                     ? CheckScan(**store, model_, {"", "9"}, ReadMode::kBlocking)
                                     : store.GetStatus(),
                                 ReadMode::kBlocking);
      },
      [&] { ExpectContentsAfterRestart(model_); });
  EXPECT_GT(read_count, 45);
}

TEST_F(StoreFaultTest, StoreThatStaysUnreadableRestartsEmpty) {
  // The first count fails the open, and the second one the verification.
  for (const int successful_read_count : {0, 30}) {
    faults_.RestoreFiles();
    auto store = *faults_.Open();
    faults_.FailReadAfter(0);
    EXPECT_TRUE(CheckContents(*store, model_).HasCode(sql_state::kIoError));
    store.reset();
    faults_.FailReadAfter(successful_read_count, /*is_permanent=*/true);
    ExpectContentsAfterRestart({});
    EXPECT_TRUE(faults_.StopFailingReads());
    EXPECT_TRUE(std::filesystem::exists(faults_.GetPath() / "damaged" / "CURRENT"));
    ExpectContentsAfterRestart(model_);  // It is readable again, and has no replacement yet.
  }
}

TEST_F(StoreFaultTest, TornAppendToTheManifestLosesNothing) {
  // A record of 3 bytes with a wrong checksum.
  std::ofstream(GetManifestPath(), std::ios::app) << std::string("1234\3\0\1xyz", 10);
  ExpectContentsAfterRestart(model_);
}

TEST_F(StoreFaultTest, DamagedManifestDeletesNoTableFile) {
  const Path manifest_path = GetManifestPath();
  for (const Path& path : {manifest_path, manifest_path.parent_path() / "CURRENT"}) {
    faults_.RestoreFiles();
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
    if (path != manifest_path) std::filesystem::remove(path);
    ExpectContentsAfterRestart({});
    std::filesystem::copy(faults_.GetDataDirectory() / "saved" / "current" / path.filename(),
                          faults_.GetPath() / "damaged",
                          std::filesystem::copy_options::overwrite_existing);
    ExpectContentsAfterRestart(model_);
  }
}

TEST_F(StoreFaultTest, DamagedManifestWithoutSizeFileDeletesNoTableFile) {
  const Path manifest_path = GetManifestPath();
  const Path copy_directory = faults_.GetPath() / "unverified";
  std::filesystem::remove(GetSizeFilePath(manifest_path));
  std::filesystem::resize_file(manifest_path, std::filesystem::file_size(manifest_path) - 1);
  for (int start_count = 0; start_count < 2; ++start_count) {
    ExpectContentsAfterRestart(earlier_models_.back());
  }

  std::filesystem::remove_all(manifest_path.parent_path());
  std::filesystem::copy(copy_directory, manifest_path.parent_path());
  std::filesystem::copy(faults_.GetDataDirectory() / "saved" / "current" / manifest_path.filename(),
                        manifest_path, std::filesystem::copy_options::overwrite_existing);
  CHECK_OK(RemoveRetainedStores(GetSystemFileSystem(), faults_.GetPath()));
  ExpectContentsAfterRestart(model_);
  CHECK_OK(RemoveRetainedStores(GetSystemFileSystem(), faults_.GetPath()));
  ExpectContentsAfterRestart(model_);
  EXPECT_FALSE(std::filesystem::exists(copy_directory));
}

TEST_F(StoreFaultTest, ManifestOfSeveralBlocksIsValid) {
  for (auto store = *faults_.Open(); std::filesystem::file_size(GetManifestPath()) < 1 << 20;) {
    const std::string key(random_() % 40'000, 'k');  // The record of a file names its keys.
    CHECK_OK(
        store->WriteSorted([&](WriteBatch& batch) { batch.Put(Keyspace::kHistory, key, ""); }));
  }
  ExpectContentsAfterRestart(model_);
}

TEST_F(StoreFaultTest, DamagedCheckpointReplacesNothing) {
  const Path directory = faults_.GetDataDirectory() / "checkpoint";
  for (const bool damages_manifest : {false, true}) {
    auto store = *faults_.Open();
    std::filesystem::remove_all(directory);
    CHECK_OK(store->CreateCheckpoint(directory));
    const auto names = *GetSystemFileSystem().ListDirectory(directory);
    for (const std::string& name : names) {
      const Path path = directory / name;
      if (damages_manifest ? !IsManifestPath(path) : path.extension() != ".sst") continue;
      std::string contents = *ReadWholeFile(GetSystemFileSystem(), path);
      contents[5] ^= 0x40;
      const Path copy_path = faults_.GetDataDirectory() / "copy";  // `path` is a hard link.
      std::ofstream(copy_path) << contents;
      std::filesystem::rename(copy_path, path);
    }
    EXPECT_TRUE(store->InstallCheckpoint(directory).HasCode(sql_state::kDataCorrupted));
    store.reset();
    ExpectContentsAfterRestart(model_);
  }
}

TEST_F(StoreFaultTest, DamageGivesAnErrorAndThenAnEmptyStore) {
  int read_error_count = 0;
  int open_error_count = 0;
  faults_.DamageEachBlock(GetDamageStride(), [&] {
    auto store = faults_.Open();
    ASSERT_TRUE(store.IsOk()) << store.GetStatus().ToString();
    if (std::filesystem::exists(faults_.GetPath() / "damaged")) {
      ++open_error_count;
      EXPECT_TRUE(CheckContents(**store, {}).IsOk());
      return;
    }
    Status status = CheckContents(**store, model_);
    if (status.IsOk()) status = CheckContentsOfPrefix(**store);
    if (status.IsOk()) return;
    ++read_error_count;
    EXPECT_TRUE(status.HasCode(sql_state::kDataCorrupted)) << status.ToString();
    EXPECT_TRUE((*store)
                    ->CreateCheckpoint(faults_.GetPath() / "checkpoint")
                    .HasCode(sql_state::kDataCorrupted));
    store->reset();
    ExpectContentsAfterRestart({});
  });
  EXPECT_GT(read_error_count, 100);
  EXPECT_GT(open_error_count, 100);
}

TEST_F(StoreFaultTest, ScrubFindsDamageToEachFileOfAnOpenStoreAndDiscardsNothing) {
  auto store = *faults_.Open();
  int file_count = 0;
  for (const Path& path : std::filesystem::directory_iterator(faults_.GetPath() / "current")) {
    if (path.extension() != ".sst" && path != GetManifestPath() && path.filename() != "CURRENT")
      continue;
    ++file_count;
    const std::string contents = *ReadWholeFile(GetSystemFileSystem(), path);
    for (const size_t offset : {size_t{1}, contents.size() / 2, contents.size() - 2}) {
      std::string damaged_contents = contents;
      damaged_contents[offset] ^= 0x40;
      std::ofstream(path) << damaged_contents;
      EXPECT_TRUE(store->VerifyChecksums().HasCode(sql_state::kDataCorrupted)) << path << offset;
    }
    std::filesystem::remove(path);
    EXPECT_TRUE(store->VerifyChecksums().HasCode(sql_state::kDataCorrupted)) << path;
    std::ofstream(path) << contents;
    EXPECT_TRUE(store->VerifyChecksums().IsOk());
  }
  EXPECT_GT(file_count, 12);
  store.reset();
  ExpectContentsAfterRestart(model_);
}

TEST_F(StoreFaultTest, DamagedStoreReopensIfNoCopyHasReplacedIt) {
  int reopened_count = 0;
  faults_.DamageEachBlock(10 * GetDamageStride(), [&] {
    if (faults_.Open().IsOk() && std::filesystem::exists(faults_.GetPath() / "damaged")) return;
    if (CheckContents(**faults_.Open(), model_).IsOk()) return;
    ExpectContentsAfterRestart({});
    // CheckContents() compares the keys that are readable.
    EXPECT_TRUE(CheckContents(**faults_.Open(), model_).HasCode(sql_state::kDataCorrupted));
    ++reopened_count;
  });
  EXPECT_GT(reopened_count, 5);
}

TEST_F(StoreFaultTest, TruncatedManifestKeepsTheKeyspacesConsistent) {
  const Path path = GetManifestPath();
  const size_t original_size = std::filesystem::file_size(path);
  constexpr size_t kMinRecordSize = 9;
  for (size_t size = 0; size < original_size && !HasFailure(); size += kMinRecordSize) {
    faults_.RestoreFiles();
    std::filesystem::remove(GetSizeFilePath(path));
    std::filesystem::resize_file(path, size);
    EXPECT_TRUE(CheckContentsOfPrefix(**faults_.Open()).IsOk()) << size << " bytes";
  }
}

// RocksDB skips the rest of a block after a header of zeros. If the next block starts with a whole
// record, nothing shows that records are missing in between.
TEST_F(StoreFaultTest, ZeroedRecordsInTheManifestKeepTheKeyspacesConsistent) {
  constexpr size_t kBlockSize = 32768;
  constexpr size_t kHeaderSize = 7;
  const Path path = GetManifestPath();
  std::ifstream file(path);
  const std::string manifest(std::istreambuf_iterator<char>(file), {});
  ASSERT_LT(manifest.size(), kBlockSize);
  std::vector<size_t> offsets;
  for (size_t offset = 0; offset < manifest.size();) {
    offsets.push_back(offset);
    offset += kHeaderSize + static_cast<uint8_t>(manifest[offset + 4]) +
              size_t{256} * static_cast<uint8_t>(manifest[offset + 5]);
  }
  for (size_t first = 0; first < offsets.size(); ++first) {
    for (size_t end = first + 1; end < offsets.size(); ++end) {
      faults_.RestoreFiles();
      std::filesystem::remove(GetSizeFilePath(path));
      std::ofstream(path) << manifest.substr(0, offsets[first])
                          << std::string(kBlockSize - offsets[first], '\0')
                          << manifest.substr(offsets[end]);
      SCOPED_TRACE(fmt::format("records {} to {} are zeroed", first, end - 1));
      const auto store = faults_.Open();
      ASSERT_TRUE(store.IsOk()) << store.GetStatus().ToString();
      EXPECT_TRUE(CheckContentsOfPrefix(**store).IsOk());
    }
  }
}

TEST_F(StoreFaultTest, DamagedRecordTypeInTheManifestGivesAnEmptyStore) {
  // A record starts with a checksum of 4 bytes, a length of 2 bytes, and its type, which is 1.
  for (char type = 2; type < 16; ++type) {
    faults_.RestoreFiles();
    std::filesystem::remove(GetSizeFilePath(GetManifestPath()));
    std::fstream file(GetManifestPath(), std::ios::in | std::ios::out);
    const int second_record_offset = 7 + file.seekg(4).get();
    file.seekp(second_record_offset + 6).put(type).flush();
    ExpectContentsAfterRestart({});
  }
}

}  // namespace
}  // namespace snapshard
