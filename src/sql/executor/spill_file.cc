#include "sql/executor/spill_file.h"

#include "common/computation.h"
#include "common/preemptible_copy.h"

namespace snapshard::sql {
namespace {

// A write of this size takes several times as long as the two switches of thread.
constexpr size_t kWriteSize = size_t{256} << 10;
constexpr size_t kMaxOnLoopReadSize = size_t{1} << 20;

}  // namespace

Result<SpillFile::Extent> SpillFile::Append(std::string_view bytes) {
  const Extent extent{.offset = written_size_ + unwritten_bytes_.size(), .size = bytes.size()};
  AppendPreemptibly(bytes, unwritten_bytes_);
  memory_charge_.SetSize(std::ssize(unwritten_bytes_));
  if (unwritten_bytes_.size() < kWriteSize) return extent;
  written_size_ += unwritten_bytes_.size();
  RETURN_IF_ERROR(RunOffLoop(
      OffLoopWork::kFileAccess,
      [file = file_, bytes = std::exchange(unwritten_bytes_, {})] { return file->Append(bytes); }));
  memory_charge_.SetSize(0);
  return extent;
}

Status SpillFile::Read(Extent extent, std::string& bytes) const {
  if (extent.offset >= written_size_) {
    bytes.assign(unwritten_bytes_, extent.offset - written_size_, extent.size);
    return {};
  }
  if (extent.size <= kMaxOnLoopReadSize) {
    AddWork(extent.size / 4);
    bytes.resize(extent.size);
    if (file_->ReadFromPageCache(extent.offset, bytes)) return {};
  }
  const auto read = [file = file_, extent]() -> Result<std::string> {
    std::string result(extent.size, '\0');
    RETURN_IF_ERROR(file->Read(extent.offset, result));
    return result;
  };
  ASSIGN_OR_RETURN(bytes, RunOffLoop(OffLoopWork::kFileAccess, read));
  return {};
}

}  // namespace snapshard::sql
