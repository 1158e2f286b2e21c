#include "files/whole_file.h"

namespace snapshard {

Result<std::string> ReadWholeFile(FileSystem& file_system, const Path& path) {
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  return file->Read(0, size);
}

Status ReplaceFile(FileSystem& file_system, const Path& path, std::string_view contents) {
  const Path temporary_path = path.string() + ".new";
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(temporary_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->Write(0, contents));
  RETURN_IF_ERROR(file->Sync());
  RETURN_IF_ERROR(file_system.Rename(temporary_path, path));
  return file_system.SyncDirectory(path.parent_path());
}

}  // namespace snapshard
