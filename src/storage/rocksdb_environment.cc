#include "storage/rocksdb_environment.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <memory>
#include <system_error>

#include "common/metrics.h"
#include "files/file_descriptor.h"
#include "files/system_file_system.h"
#include "storage/io_progress.h"
#include "storage/rocksdb_manifest.h"

namespace snapshard {
namespace {

using rocksdb::IOStatus;

Counter read_counter("store_file_reads_total",
                     "Reads of table files: block cache misses and the input of compactions.");
Counter page_cache_miss_counter("store_page_cache_misses_total",
                                "Those of an event loop that had to be repeated on a worker.");

constexpr size_t kMaxTailReadSize = size_t{64} << 10;
// Linux truncates POSIX_FADV_WILLNEED to the larger of the device's readahead and request sizes.
constexpr uint64_t kReadaheadSize = uint64_t{128} << 10;
constexpr uint64_t kReadaheadDistance = uint64_t{1} << 20;

thread_local bool is_readahead_enabled = false;
thread_local bool is_page_cache_only = false;
// RocksDB ignores the miss of a filter, and continues with the index. Each further miss would start
// a disk read that the blocking repetition rarely needs.
thread_local bool has_page_cache_miss = false;

IOStatus ConvertErrno(const std::string& path) {
  const int error_number = errno;
  const std::string message = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(path, message)
                                : IOStatus::IOError(path, message);
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(const TableFileHooks& hooks, std::string path, int descriptor, uint64_t size)
      : hooks_(hooks), path_(std::move(path)), descriptor_(descriptor), file_size_(size) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                rocksdb::Slice* result, char* scratch, rocksdb::IODebugContext*) const override {
    *result = {scratch, 0};
    if (is_page_cache_only && has_page_cache_miss) return IOStatus::Busy();
    const FileReadScope read_scope;
    read_counter.Increment();
    // A readahead can extend past the end, where a non-blocking read would always fail.
    size = std::min<uint64_t>(size, file_size_ - std::min(offset, file_size_));
    if (is_readahead_enabled) StartReadahead(offset, size);
    while (result->size_ < size) {
      const iovec buffer{scratch + result->size_, size - result->size_};
      const ssize_t count = hooks_.read_file(descriptor_.Get(), &buffer, 1,
                                             static_cast<off_t>(offset + result->size_),
                                             is_page_cache_only ? RWF_NOWAIT : 0);
      // Any failure, and a result of 0 that RWF_NOWAIT can give, is left to the blocking read.
      if (count <= 0 && is_page_cache_only) {
        page_cache_miss_counter.Increment();
        has_page_cache_miss = true;
        return IOStatus::Busy();
      }
      if (count == 0) break;
      if (count < 0 && errno != EINTR) {
        IOStatus status = ConvertErrno(path_);
        hooks_.handle_read_failure();
        return status;
      }
      if (count > 0) result->size_ += count;
    }
    if (options.io_activity == rocksdb::Env::IOActivity::kCompaction) hooks_.count_background_io();
    return IOStatus::OK();
  }

  // Unless this succeeds, RocksDB reads the range into a buffer. When it opens a file, that range
  // has every partition of the index and the filter, or 4% of the file.
  IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions&,
                    rocksdb::IODebugContext*) override {
    const bool is_large_tail = offset + size == file_size_ && size > kMaxTailReadSize;
    return is_large_tail ? IOStatus::OK() : IOStatus::NotSupported();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(descriptor_.Get(), 0, 0,
                  pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  // Requests one window for each multiple of kReadaheadSize that the read passes, so it needs no
  // state.
  void StartReadahead(uint64_t offset, size_t size) const {
    for (uint64_t window = offset / kReadaheadSize; window < (offset + size) / kReadaheadSize;
         ++window) {
      posix_fadvise(descriptor_.Get(),
                    static_cast<off_t>(window * kReadaheadSize + kReadaheadDistance),
                    kReadaheadSize, POSIX_FADV_WILLNEED);
    }
  }

  const TableFileHooks& hooks_;
  const std::string path_;
  const FileDescriptor descriptor_;
  const uint64_t file_size_;
};

class OutputFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  OutputFile(const TableFileHooks& hooks, std::unique_ptr<FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), hooks_(hooks) {}

  IOStatus RangeSync(uint64_t offset, uint64_t size, const rocksdb::IOOptions& options,
                     rocksdb::IODebugContext* context) override {
    return CountIo(target()->RangeSync(offset, size, options, context));
  }
  IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    return CountIo(target()->Sync(options, context));
  }

 private:
  IOStatus CountIo(IOStatus status) const {
    hooks_.count_background_io();
    return status;
  }

  const TableFileHooks& hooks_;
};

// Updates the size file before RocksDB learns that a sync has succeeded.
class ManifestFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ManifestFile(Path path, std::unique_ptr<FSWritableFile> file, std::atomic<bool>& has_sync_failed)
      : FSWritableFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        has_sync_failed_(has_sync_failed) {}

  IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    if (IOStatus status = target()->Sync(options, context); !status.ok()) return status;
    const Status status =
        WriteSizeFile(GetSystemFileSystem(), path_, target()->GetFileSize(options, context));
    if (status.IsOk()) return IOStatus::OK();
    has_sync_failed_ = true;
    const std::string& message = status.GetError().message;
    return status.HasCode(sql_state::kDiskFull) ? IOStatus::NoSpace(message)
                                                : IOStatus::IOError(message);
  }

 private:
  const Path path_;
  std::atomic<bool>& has_sync_failed_;
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit TableFileSystem(TableFileHooks hooks)
      : FileSystemWrapper(FileSystem::Default()), hooks_(std::move(hooks)) {}

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* context) override {
    uint64_t size = 0;
    if (IOStatus status = GetFileSize(path, options.io_options, &size, context); !status.ok()) {
      return status;
    }
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return ConvertErrno(path);
    *file = std::make_unique<TableFile>(hooks_, path, descriptor, size);
    return IOStatus::OK();
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           rocksdb::IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (!status.ok()) return status;
    *file = std::make_unique<OutputFile>(hooks_, std::move(*file));
    if (IsManifestPath(path)) {
      *file = std::make_unique<ManifestFile>(path, std::move(*file), has_size_file_sync_failed_);
      // The sync of the size file counts as a file operation of its own.
      *file = std::make_unique<OutputFile>(hooks_, std::move(*file));
    }
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                      rocksdb::IODebugContext* context) override {
    // A failed ingestion deletes its table files, although the next start may accept its record.
    if (has_size_file_sync_failed_) return IOStatus::OK();
    if (IsManifestPath(path)) std::ignore = GetSystemFileSystem().Remove(GetSizeFilePath(path));
    return target()->DeleteFile(path, options, context);
  }

 private:
  const TableFileHooks hooks_;
  std::atomic<bool> has_size_file_sync_failed_ = false;
};

}  // namespace

std::unique_ptr<rocksdb::Env> CreateRocksDbEnvironment(TableFileHooks hooks) {
  return rocksdb::NewCompositeEnv(std::make_shared<TableFileSystem>(std::move(hooks)));
}

PageCacheOnlyScope::PageCacheOnlyScope(bool is_enabled) { is_page_cache_only = is_enabled; }
PageCacheOnlyScope::~PageCacheOnlyScope() { is_page_cache_only = has_page_cache_miss = false; }

ReadaheadScope::ReadaheadScope(bool is_enabled) { is_readahead_enabled = is_enabled; }
ReadaheadScope::~ReadaheadScope() { is_readahead_enabled = false; }

}  // namespace snapshard
