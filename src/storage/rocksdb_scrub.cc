#include "storage/rocksdb_scrub.h"

#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/file_system.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <thread>

#include "storage/io_progress.h"
#include "storage/rocksdb_manifest.h"
#include "storage/rocksdb_settings.h"
#include "storage/shared_database.h"

namespace snapshard {
namespace {

using rocksdb::IOStatus;

// With RocksDB's kMaxSequenceNumber, it does not check that of an ingested file.
constexpr uint64_t kUnknownSequenceNumber = (uint64_t{1} << 56) - 1;

using RangeReadFunction = std::function<Result<std::string>(uint64_t offset, size_t size)>;

class CallbackFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit CallbackFile(RangeReadFunction read_range) : read_range_(std::move(read_range)) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions&, rocksdb::Slice* result,
                char* scratch, rocksdb::IODebugContext*) const override {
    const Result<std::string> bytes = read_range_(offset, size);
    if (!bytes.IsOk()) return IOStatus::IOError(bytes.GetStatus().GetError().message);
    *result = {scratch, bytes->copy(scratch, size)};
    return IOStatus::OK();
  }

 private:
  const RangeReadFunction read_range_;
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
    *result = std::make_unique<CallbackFile>(
        [open_file = std::shared_ptr<File>(*std::move(file)), rate = max_bytes_per_second_](
            uint64_t offset, size_t size) {
          std::this_thread::sleep_for(std::chrono::microseconds(size * 1'000'000 / rate));
          const FileReadScope read_scope;
          return open_file->Read(offset, size);
        });
    return IOStatus::OK();
  }

 private:
  snapshard::FileSystem& file_system_;
  const uint64_t max_bytes_per_second_;
};

// Each path names the same file.
class SingleFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  SingleFileSystem(uint64_t file_size, RangeReadFunction read_range)
      : FileSystemWrapper(Default()), file_size_(file_size), read_range_(std::move(read_range)) {}

  const char* Name() const override { return "SingleFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string&, const rocksdb::FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext*) override {
    *result = std::make_unique<CallbackFile>(read_range_);
    return IOStatus::OK();
  }

  IOStatus GetFileSize(const std::string&, const rocksdb::IOOptions&, uint64_t* file_size,
                       rocksdb::IODebugContext*) override {
    *file_size = file_size_;
    return IOStatus::OK();
  }

 private:
  const uint64_t file_size_;
  const RangeReadFunction read_range_;
};

Status VerifyTableFile(const std::shared_ptr<rocksdb::FileSystem>& file_system, const Path& path,
                       uint64_t largest_sequence_number) {
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(file_system);
  rocksdb::BlockBasedTableOptions table_options;
  // VerifySstFileChecksum() omits the partitions of a filter, unless it has to pin them.
  table_options.block_cache = rocksdb::NewLRUCache(/*capacity=*/0, /*num_shard_bits=*/0);
  table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  table_options.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kAll;
  rocksdb::Options options;
  options.env = environment.get();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  const rocksdb::Status status = rocksdb::VerifySstFileChecksum(
      options, rocksdb::EnvOptions(), rocksdb::ReadOptions(), path, largest_sequence_number);
  if (status.ok()) return {};
  return MakeError(sql_state::kDataCorrupted, "RocksDB: {}", status.ToString());
}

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

  const auto limited_view =
      std::make_shared<RateLimitedFileSystem>(uncached_view, max_bytes_per_second);
  for (const rocksdb::LiveFileMetaData& file : ListLiveFiles(database)) {
    RETURN_IF_ERROR(VerifyWithRetry([&]() -> Status {
      Status status =
          VerifyTableFile(limited_view, directory / file.relative_filename, file.largest_seqno);
      // A compaction that has removed the file has verified the blocks that it copied.
      if (status.IsOk() || std::ranges::count(ListLiveFiles(database), file.file_number,
                                              &rocksdb::LiveFileMetaData::file_number) == 0) {
        return {};
      }
      return status;
    }));
  }
  return {};
}

Status VerifyCheckpointFiles(const std::map<std::string, uint64_t>& file_sizes,
                             CheckpointReadFunction read_file) {
  for (const auto& [name, file_size] : file_sizes) {
    if (name.ends_with(".sst")) {
      Status read_status;
      const auto read_range = [&, &file_name = name](uint64_t offset, size_t size) {
        Result<std::string> bytes = read_file(file_name, offset, size);
        if (read_status.IsOk()) read_status = bytes.GetStatus();
        return bytes;
      };
      const Status status = VerifyTableFile(
          std::make_shared<SingleFileSystem>(file_size, read_range), name, kUnknownSequenceNumber);
      RETURN_IF_ERROR(read_status);
      RETURN_IF_ERROR(status);
    } else if (name == "CURRENT" || IsManifestPath(name)) {
      ASSIGN_OR_RETURN(const std::string contents, read_file(name, 0, file_size));
      const bool is_valid = name == "CURRENT"
                                ? contents.ends_with('\n') &&
                                      file_sizes.contains(contents.substr(0, contents.size() - 1))
                                : IsCompleteManifest(contents);
      if (!is_valid) return MakeError(sql_state::kDataCorrupted, "{} is damaged", name);
    }
  }
  return {};
}

Status VerifyStoredCheckpointFile(FileSystem& file_system, const std::string& name,
                                  const Path& path) {
  if (!name.ends_with(".sst") && !IsManifestPath(name)) return {};
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
  return VerifyCheckpointFiles({{name, file_size}},
                               [&](const std::string& /*name*/, uint64_t offset, size_t size) {
                                 return file->Read(offset, size);
                               });
}

}  // namespace snapshard
