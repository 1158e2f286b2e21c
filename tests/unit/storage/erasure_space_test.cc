#include <gtest/gtest.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/options.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "files/system_file_system.h"
#include "storage/rocksdb_store.h"
#include "unit/storage/temporary_directory.h"

namespace snapshard {
namespace {

constexpr int kKeyCount = 50'000;

// The system's files, on a volume that another writer can fill in the middle of a compaction.
class FillingVolume final : public FileSystem, public rocksdb::CompactionFilter {
 public:
  Result<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override {
    return files_.OpenFile(path, mode);
  }
  Status CreateDirectories(const Path& path) override { return files_.CreateDirectories(path); }
  Result<std::vector<std::string>> ListDirectory(const Path& path) override {
    return files_.ListDirectory(path);
  }
  Status Rename(const Path& source, const Path& target) override {
    return files_.Rename(source, target);
  }
  Status Remove(const Path& path) override { return files_.Remove(path); }
  Status SyncDirectory(const Path& path) override { return files_.SyncDirectory(path); }
  Result<uint64_t> GetAvailableSize(const Path& /*path*/) override {
    return compacted_key_count >= max_key_count ? 0 : uint64_t{1} << 40;
  }

  const char* Name() const override { return "FillingVolume"; }
  bool Filter(int, const rocksdb::Slice&, const rocksdb::Slice&, std::string*,
              bool*) const override {
    if (++compacted_key_count > max_key_count)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return false;
  }

  mutable std::atomic<int> compacted_key_count = 0;
  std::atomic<int> max_key_count = 0;

 private:
  FileSystem& files_ = GetSystemFileSystem();
};

Status RunErasure(KeyValueStore& store) {
  std::promise<Status> result;
  std::future<Status> future = result.get_future();
  store.StartErasure(
      [result = std::move(result)](Status status) mutable { result.set_value(std::move(status)); });
  return future.get();
}

int64_t CountTableFiles(const Path& directory) {
  return std::ranges::count_if(*GetSystemFileSystem().ListDirectory(directory / "current"),
                               [](const std::string& name) { return name.ends_with(".sst"); });
}

TEST(ErasureSpaceTest, StopsAndRemovesItsOutputWhenTheVolumeFills) {
  const TemporaryDirectory directory;
  FillingVolume volume;
  const auto store =
      *CreateRocksDbFactory(volume, {.adjust_options = [&](rocksdb::Options& options) {
                              options.compaction_filter = &volume;
                            }})(directory.GetPath());
  const auto batch = store->CreateBatch();
  for (int index = 0; index < kKeyCount; ++index)
    batch->Put(Keyspace::kRows, std::to_string(index), "value");
  CHECK_OK(store->Write(*batch));
  CHECK_OK(store->Flush());
  const int64_t file_count = CountTableFiles(directory.GetPath());

  EXPECT_TRUE(RunErasure(*store).HasCode(sql_state::kDiskFull));
  EXPECT_EQ(volume.compacted_key_count, 0);

  volume.max_key_count = 1000;
  EXPECT_TRUE(RunErasure(*store).HasCode(sql_state::kDiskFull));
  EXPECT_GE(volume.compacted_key_count, 1000);
  EXPECT_LT(volume.compacted_key_count, kKeyCount);
  for (int poll_count = 0; poll_count < 3000 && CountTableFiles(directory.GetPath()) > file_count;
       ++poll_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(CountTableFiles(directory.GetPath()), file_count);

  volume.max_key_count = INT32_MAX;
  EXPECT_TRUE(RunErasure(*store).IsOk());
}

}  // namespace
}  // namespace snapshard
