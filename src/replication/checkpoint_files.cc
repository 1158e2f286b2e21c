#include "replication/checkpoint_files.h"

#include <algorithm>
#include <set>

#include "replication/log_format.h"

namespace snapshard::replication {
namespace {

// As in ReplicatedStateMachine::CreateCheckpoint().
constexpr uint64_t kTableFileTailSize = 4096;

Result<CheckpointFile> DescribeFile(FileSystem& file_system, const Path& path,
                                    const std::string& name, bool includes_fingerprint) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  if (!includes_fingerprint) return CheckpointFile{name, size};
  const uint64_t tail_size = name.ends_with(".sst") ? std::min(size, kTableFileTailSize) : size;
  ASSIGN_OR_RETURN(const std::string tail, file->Read(size - tail_size, tail_size));
  return CheckpointFile{name, size, ComputeChecksum(tail, /*seed=*/size)};
}

bool IsCopyOf(FileSystem& file_system, const Path& path, const CheckpointFile& file) {
  const auto copy = DescribeFile(file_system, path, file.name, /*includes_fingerprint=*/true);
  return copy.IsOk() && copy->fingerprint == file.fingerprint;
}

std::string GetPartialName(const CheckpointFile& file) {
  return fmt::format("partial-{:016x}-{}", file.fingerprint.value_or(0), file.name);
}

Status VerifyCopy(FileSystem& file_system, const Path& path, const CheckpointFile& file,
                  FileVerifier verify_file) {
  if (file.fingerprint && !IsCopyOf(file_system, path, file)) {
    return MakeError(sql_state::kDataCorrupted, "the copy of {} lacks the fingerprint {:016x}",
                     file.name, *file.fingerprint);
  }
  return verify_file(file.name, path);
}

}  // namespace

Result<std::vector<CheckpointFile>> ListCheckpointFiles(FileSystem& file_system,
                                                        const Path& directory,
                                                        bool includes_fingerprints) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  std::vector<CheckpointFile> files;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(files.emplace_back(),
                     DescribeFile(file_system, directory / name, name, includes_fingerprints));
  }
  return files;
}

Result<DownloadOffsets> PrepareDownload(FileSystem& file_system, const Path& directory,
                                        const std::vector<CheckpointFile>& files) {
  RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.ListDirectory(directory));
  std::set<std::string> obsolete_names(names.begin(), names.end());
  DownloadOffsets offsets;
  for (const CheckpointFile& file : files) {
    std::optional<uint64_t>& offset = offsets.emplace_back(0);
    if (!file.fingerprint) continue;
    if (IsCopyOf(file_system, directory / file.name, file)) {
      obsolete_names.erase(file.name);
      offset.reset();
      continue;
    }
    const std::string name = GetPartialName(file);
    const auto partial =
        DescribeFile(file_system, directory / name, name, /*includes_fingerprint=*/false);
    if (!partial.IsOk() || partial->size > file.size) continue;
    obsolete_names.erase(name);
    offset = partial->size;
  }
  for (const std::string& name : obsolete_names)
    RETURN_IF_ERROR(file_system.Remove(directory / name));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory.parent_path()));
  return offsets;
}

// Each chunk is flushed, so that a burst of dirty pages does not delay the log's flushes.
Status StoreChunk(FileSystem& file_system, const Path& directory, const CheckpointFile& file,
                  uint64_t offset, std::string_view bytes, FileVerifier verify_file) {
  const Path path = directory / GetPartialName(file);
  ASSIGN_OR_RETURN(const auto copy, file_system.OpenFile(path, offset == 0 ? OpenMode::kCreate
                                                                           : OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, copy->GetSize());
  if (size != offset) {
    return MakeError(sql_state::kProtocolViolation, "{} has {} bytes; expected {}", path.string(),
                     size, offset);
  }
  Status status = copy->Write(offset, bytes);
  if (status.IsOk()) status = copy->Sync();
  const bool is_complete = offset + bytes.size() == file.size;
  if (status.IsOk() && is_complete) status = VerifyCopy(file_system, path, file, verify_file);
  if (!status.IsOk()) {
    // After a failed flush, a read can return bytes that the disk lacks.
    RETURN_IF_ERROR(file_system.Remove(path));
    return status;
  }
  if (!is_complete) return {};
  RETURN_IF_ERROR(file_system.Rename(path, directory / file.name));
  return file_system.SyncDirectory(directory);
}

}  // namespace snapshard::replication
