#include "sql/executor/spill_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

namespace snapshard::sql {
namespace {

Error MakeFileError(std::string_view action, int error_number) {
  return MakeError(error_number == ENOSPC ? sql_state::kDiskFull : sql_state::kIoError,
                   "could not {} a temporary file: {}", action,
                   std::generic_category().message(error_number));
}

}  // namespace

SpillFile::~SpillFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<SpillFile::Extent> SpillFile::Append(std::string_view bytes) {
  if (descriptor_ < 0) {
    std::error_code error;
    const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
    if (error) return MakeFileError("create", error.value());
    descriptor_ = open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    if (descriptor_ < 0) return MakeFileError("create", errno);
  }
  const Extent extent{.offset = size_, .size = bytes.size()};
  while (!bytes.empty()) {
    const ssize_t written_size = pwrite(descriptor_, bytes.data(), bytes.size(), size_);
    if (written_size < 0) return MakeFileError("write", errno);
    bytes.remove_prefix(written_size);
    size_ += written_size;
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
