#include "sql/executor/temporary_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

namespace snapshard::sql {
namespace {

// The other descriptors are for clients, links and the store.
constexpr size_t kDescriptorCountPerFile = 8;
constexpr uint64_t kMaxDirectlyClosedSize = uint64_t{1} << 20;

// What all spill files of the process share.
struct SpillSpace {
  std::filesystem::path directory;
  uint64_t max_total_size = UINT64_MAX;
  std::atomic<uint64_t> total_size;
  std::atomic<size_t> file_count;
};

SpillSpace& GetSpillSpace() {
  static auto* const space = new SpillSpace;
  return *space;
}

void CloseFile(int descriptor) {
  close(descriptor);
  --GetSpillSpace().file_count;
}

// A destructor has no event loop at hand, so this thread belongs to the process.
class FileCloser {
 public:
  FileCloser() {
    std::thread([this] { CloseFiles(); }).detach();
  }

  void Submit(int descriptor) {
    const std::lock_guard lock(mutex_);
    descriptors_.push_back(descriptor);
    has_files_.notify_one();
  }

 private:
  [[noreturn]] void CloseFiles() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_files_.wait(lock, [this] { return !descriptors_.empty(); });
      const std::vector<int> descriptors = std::exchange(descriptors_, {});
      lock.unlock();
      for (const int descriptor : descriptors) CloseFile(descriptor);
    }
  }

  std::mutex mutex_;
  std::condition_variable has_files_;
  std::vector<int> descriptors_;
};

FileCloser& GetFileCloser() {
  static auto* const closer = new FileCloser;
  return *closer;
}

Error MakeFileError(std::string_view action, int error_number) {
  return MakeError(error_number == ENOSPC ? sql_state::kDiskFull : sql_state::kIoError,
                   "could not {} a temporary file: {}", action,
                   std::generic_category().message(error_number));
}

}  // namespace

void TemporaryFile::Configure(std::filesystem::path directory, uint64_t max_total_size) {
  GetSpillSpace().directory = std::move(directory);
  GetSpillSpace().max_total_size = max_total_size;
}

TemporaryFile::~TemporaryFile() {
  if (descriptor_ < 0) return;
  GetSpillSpace().total_size -= size_;
  if (size_ <= kMaxDirectlyClosedSize) {
    CloseFile(descriptor_);
  } else {
    GetFileCloser().Submit(descriptor_);
  }
}

Status TemporaryFile::Create() {
  SpillSpace& space = GetSpillSpace();
  const size_t max_file_count = sysconf(_SC_OPEN_MAX) / kDescriptorCountPerFile;
  if (space.file_count >= max_file_count) {
    return MakeError(sql_state::kConfigurationLimitExceeded,
                     "the node has reached its limit of {} temporary files", max_file_count);
  }
  std::error_code error;
  const std::filesystem::path directory =
      space.directory.empty() ? std::filesystem::temp_directory_path(error) : space.directory;
  if (error) return MakeFileError("create", error.value());
  descriptor_ = open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
  if (descriptor_ < 0) return MakeFileError("create", errno);
  ++space.file_count;
  return {};
}

Status TemporaryFile::Reserve(size_t size) {
  SpillSpace& space = GetSpillSpace();
  size_ += size;
  const uint64_t total_size = space.total_size += size;
  if (total_size > space.max_total_size) {
    return MakeError(sql_state::kConfigurationLimitExceeded,
                     "the node's temporary files exceed spill_limit_mb ({})",
                     space.max_total_size >> 20);
  }
  // The log is on the same volume, and a node stops when it cannot write that.
  struct statvfs volume = {};
  if (fstatvfs(descriptor_, &volume) != 0) return MakeFileError("extend", errno);
  if (total_size <= volume.f_bavail * volume.f_frsize) return {};
  return MakeError(sql_state::kDiskFull,
                   "the node's temporary files take {} bytes, and leave only {} bytes free",
                   total_size, volume.f_bavail * volume.f_frsize);
}

Status TemporaryFile::Append(std::string_view bytes) {
  if (descriptor_ < 0) RETURN_IF_ERROR(Create());
  RETURN_IF_ERROR(Reserve(bytes.size()));
  while (!bytes.empty()) {
    const ssize_t written_size =
        pwrite(descriptor_, bytes.data(), bytes.size(), size_ - bytes.size());
    if (written_size < 0) return MakeFileError("write", errno);
    bytes.remove_prefix(written_size);
  }
  return {};
}

Status TemporaryFile::Read(uint64_t offset, std::string& bytes) const {
  for (size_t index = 0; index < bytes.size();) {
    const ssize_t read_size =
        pread(descriptor_, bytes.data() + index, bytes.size() - index, offset + index);
    if (read_size <= 0) return MakeFileError("read", read_size < 0 ? errno : EIO);
    index += read_size;
  }
  return {};
}

bool TemporaryFile::ReadFromPageCache(uint64_t offset, std::string& bytes) const {
  const iovec buffer{bytes.data(), bytes.size()};
  return preadv2(descriptor_, &buffer, 1, offset, RWF_NOWAIT) == std::ssize(bytes);
}

}  // namespace snapshard::sql
