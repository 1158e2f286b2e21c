#include "storage/rocksdb_scrub.h"

#include <rocksdb/convenience.h>
#include <rocksdb/file_system.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "storage/io_progress.h"
#include "storage/rocksdb_manifest.h"

namespace snapshard {
namespace {

using rocksdb::IOStatus;

class RateLimitedFile final : public rocksdb::FSRandomAccessFile {
 public:
  RateLimitedFile(std::unique_ptr<File> file, uint64_t max_bytes_per_second)
      : file_(std::move(file)), max_bytes_per_second_(max_bytes_per_second) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions&, rocksdb::Slice* result,
                char* scratch, rocksdb::IODebugContext*) const override {
    std::this_thread::sleep_for(
        std::chrono::microseconds(size * 1'000'000 / max_bytes_per_second_));
    const FileReadScope read_scope;
    const Result<std::string> bytes = file_->Read(offset, size);
    if (!bytes.IsOk()) return IOStatus::IOError(bytes.GetStatus().GetError().message);
    *result = {scratch, bytes->copy(scratch, size)};
    return IOStatus::OK();
  }

 private:
  const std::unique_ptr<File> file_;
  const uint64_t max_bytes_per_second_;
};

class RateLimitedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  RateLimitedFileSystem(snapshard::FileSystem& file_system, uint64_t max_bytes_per_second)
      : FileSystemWrapper(Default()),
        file_system_(file_system),
        max_bytes_per_second_(max_bytes_per_second) {}

  const char* Name() const override { return "RateLimitedFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext*) override {
    auto file = file_system_.OpenFile(path, OpenMode::kExisting);
    if (!file.IsOk()) return IOStatus::IOError(file.GetStatus().GetError().message);
    *result = std::make_unique<RateLimitedFile>(*std::move(file), max_bytes_per_second_);
    return IOStatus::OK();
  }

 private:
  snapshard::FileSystem& file_system_;
  const uint64_t max_bytes_per_second_;
};

std::vector<rocksdb::LiveFileMetaData> ListLiveFiles(SharedDatabase& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.VisitDatabase([&](rocksdb::DB& handle) { handle.GetLiveFilesMetaData(&files); });
  return files;
}

// One failure may be transient, or may stem from a file that RocksDB has just replaced.
Status VerifyWithRetry(absl::FunctionRef<Status()> verify) {
  if (verify().IsOk()) return {};
  const Status status = verify();
  if (status.IsOk()) return {};
  return MakeError(sql_state::kDataCorrupted, "{}", status.GetError().message);
}

}  // namespace

Status ScrubDatabase(FileSystem& file_system, const Path& directory, SharedDatabase& database,
                     uint64_t max_bytes_per_second) {
  FileSystem& uncached_view = file_system.GetUncachedView();
  RETURN_IF_ERROR(VerifyWithRetry([&] { return VerifyManifest(uncached_view, directory); }));

  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(
      std::make_shared<RateLimitedFileSystem>(uncached_view, max_bytes_per_second));
  rocksdb::BlockBasedTableOptions table_options;
  table_options.no_block_cache = true;
  rocksdb::Options options;
  options.env = environment.get();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  for (const rocksdb::LiveFileMetaData& file : ListLiveFiles(database)) {
    RETURN_IF_ERROR(VerifyWithRetry([&]() -> Status {
      const rocksdb::Status status =
          rocksdb::VerifySstFileChecksum(options, rocksdb::EnvOptions(), rocksdb::ReadOptions(),
                                         directory / file.relative_filename, file.largest_seqno);
      // A compaction that has removed the file has verified the blocks that it copied.
      if (status.ok() || std::ranges::count(ListLiveFiles(database), file.file_number,
                                            &rocksdb::LiveFileMetaData::file_number) == 0) {
        return {};
      }
      return MakeError(sql_state::kDataCorrupted, "RocksDB: {}", status.ToString());
    }));
  }
  return {};
}

}  // namespace snapshard
