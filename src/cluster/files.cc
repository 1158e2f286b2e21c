#include "cluster/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "files/system_file_system.h"
#include "files/whole_file.h"

namespace snapshard::cluster {

Path MakeAbsolute(const Path& path) {
  std::error_code error;
  const Path resolved = std::filesystem::weakly_canonical(
      std::filesystem::absolute(path, error).parent_path(), error);
  return error ? path : resolved / path.filename();
}

bool DoesFileExist(const Path& path) { return access(path.c_str(), F_OK) == 0 || errno != ENOENT; }

Result<std::string> ReadFile(const Path& path, size_t max_size) {
  ASSIGN_OR_RETURN(const FileDescriptor file, OpenDescriptor(path, O_RDONLY));
  std::string contents;
  std::array<char, 16384> buffer{};
  while (const ssize_t size = read(file.Get(), buffer.data(), buffer.size())) {
    if (size < 0) return MakeFileError("read", path);
    contents.append(buffer.data(), size);
    if (contents.size() > max_size) return MakeFileError("read", path, EFBIG);
  }
  return contents;
}

Status ReplaceFile(const Path& path, std::string_view contents) {
  return snapshard::ReplaceFile(GetSystemFileSystem(), path, contents);
}

Status CreatePrivateDirectories(const Path& path) {
  if (path.empty() || DoesFileExist(path)) return {};
  RETURN_IF_ERROR(CreatePrivateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return MakeFileError("create directory", path);
  }
  return GetSystemFileSystem().SyncDirectory(path.parent_path());
}

Result<FileDescriptor> AcquireDirectoryLock(const Path& path) {
  ASSIGN_OR_RETURN(FileDescriptor directory, OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
  if (flock(directory.Get(), LOCK_EX) != 0) return MakeFileError("lock", path);
  return directory;
}

}  // namespace snapshard::cluster
