#include "storage/page_cache_reads.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <cerrno>
#include <memory>
#include <system_error>

#include "rpc/file_descriptor.h"

namespace snapshard {
namespace {

using rocksdb::IOStatus;

thread_local bool is_page_cache_only = false;

IOStatus ConvertErrno(const std::string& path) {
  const int error_number = errno;
  const std::string message = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(path, message)
                                : IOStatus::IOError(path, message);
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor) : path_(std::move(path)), descriptor_(descriptor) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions&, rocksdb::Slice* result,
                char* scratch, rocksdb::IODebugContext*) const override {
    *result = {scratch, 0};
    while (result->size_ < size) {
      const iovec buffer{scratch + result->size_, size - result->size_};
      const ssize_t count =
          preadv2(descriptor_.Get(), &buffer, 1, static_cast<off_t>(offset + result->size_),
                  is_page_cache_only ? RWF_NOWAIT : 0);
      // Any failure, and a result of 0 that RWF_NOWAIT can give, is left to the blocking read.
      if (count <= 0 && is_page_cache_only) return IOStatus::Busy();
      if (count == 0) break;
      if (count < 0 && errno != EINTR) return ConvertErrno(path_);
      if (count > 0) result->size_ += count;
    }
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(descriptor_.Get(), 0, 0,
                  pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  const std::string path_;
  const FileDescriptor descriptor_;
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  TableFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext*) override {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) return ConvertErrno(path);
    *file = std::make_unique<TableFile>(path, descriptor);
    return IOStatus::OK();
  }
};

}  // namespace

rocksdb::Env* GetPageCacheAwareEnvironment() {
  static const std::unique_ptr<rocksdb::Env> kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<TableFileSystem>());
  return kEnvironment.get();
}

PageCacheOnlyScope::PageCacheOnlyScope(bool is_enabled) { is_page_cache_only = is_enabled; }
PageCacheOnlyScope::~PageCacheOnlyScope() { is_page_cache_only = false; }

}  // namespace snapshard
