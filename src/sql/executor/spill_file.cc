#include "sql/executor/spill_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <system_error>

namespace snapshard::sql {
namespace {

// The other descriptors are for clients, links and the store.
constexpr size_t kDescriptorCountPerFile = 8;

// What all spill files of the process share.
struct SpillSpace {
  std::filesystem::path directory;
  uint64_t max_total_size = UINT64_MAX;
  std::atomic<uint64_t> total_size;
  std::atomic<size_t> file_count;
};

SpillSpace& GetSpillSpace() {
  static SpillSpace space;
  return space;
}

Error MakeFileError(std::string_view action, int error_number) {
  return MakeError(error_number == ENOSPC ? sql_state::kDiskFull : sql_state::kIoError,
                   "could not {} a temporary file: {}", action,
                   std::generic_category().message(error_number));
}

}  // namespace

void SpillFile::Configure(std::filesystem::path directory, uint64_t max_total_size) {
  GetSpillSpace().directory = std::move(directory);
  GetSpillSpace().max_total_size = max_total_size;
}

SpillFile::~SpillFile() {
  if (descriptor_ < 0) return;
  close(descriptor_);
  GetSpillSpace().total_size -= size_;
  --GetSpillSpace().file_count;
}

Status SpillFile::Create() {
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

Status SpillFile::Reserve(size_t size) {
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

Result<SpillFile::Extent> SpillFile::Append(std::string_view bytes) {
  if (descriptor_ < 0) RETURN_IF_ERROR(Create());
  const Extent extent{.offset = size_, .size = bytes.size()};
  RETURN_IF_ERROR(Reserve(bytes.size()));
  while (!bytes.empty()) {
    const ssize_t written_size =
        pwrite(descriptor_, bytes.data(), bytes.size(), size_ - bytes.size());
    if (written_size < 0) return MakeFileError("write", errno);
    bytes.remove_prefix(written_size);
  }
  return extent;
}

Status SpillFile::Read(Extent extent, std::string& bytes) const {
  bytes.resize(extent.size);
  for (size_t offset = 0; offset < extent.size;) {
    const ssize_t read_size =
        pread(descriptor_, bytes.data() + offset, extent.size - offset, extent.offset + offset);
    if (read_size <= 0) return MakeFileError("read", read_size < 0 ? errno : EIO);
    offset += read_size;
  }
  return {};
}

}  // namespace snapshard::sql
