#include "archive/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "crypto/crypto.h"
#include "files/system_file_system.h"

namespace snapshard::archive {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(Path root, std::function<void(const Path&)> revalidate_directory)
      : root_(std::move(root)), revalidate_directory_(std::move(revalidate_directory)) {}

  Result<std::string> Read(const std::string& key) override {
    RETURN_IF_ERROR(CheckRoot());
    RevalidateParentDirectories(key);
    Result<std::string> bytes = ReadFile(root_ / key);
    RETURN_IF_ERROR(CheckRoot());
    return bytes;
  }

  Status Write(const std::string& key, std::string_view bytes, WriteMode mode) override {
    const Path path = root_ / key;
    RETURN_IF_ERROR(CreateParentDirectories(key));
    const Path temporary_path = fmt::format("{}.{:x}.tmp", path.string(), GenerateSecureInteger());
    Status status = WriteFile(temporary_path, bytes);
    if (status.IsOk()) status = PublishFile(temporary_path, path, mode);
    RETURN_IF_ERROR(file_system_.Remove(temporary_path));
    RETURN_IF_ERROR(status);
    return file_system_.SyncDirectory(path.parent_path());
  }

  Result<std::vector<std::string>> List(const std::string& prefix) override {
    RevalidateParentDirectories(prefix);
    Result<std::vector<std::string>> names = file_system_.ListDirectory(root_ / prefix);
    RETURN_IF_ERROR(CheckRoot());
    if (names.GetStatus().HasCode(sql_state::kUndefinedFile)) return std::vector<std::string>();
    return names;
  }

  Status Remove(const std::string& key) override {
    RevalidateParentDirectories(key);
    return file_system_.Remove(root_ / key);
  }

 private:
  Status CheckRoot() const {
    if (access(root_.c_str(), X_OK) == 0) return {};
    Error error = MakeFileError("access the archive", root_);
    error.code = sql_state::kIoError;
    return error;
  }

  // NFS otherwise hides the files of other hosts for up to `acdirmax`, by default 60 s.
  void RevalidateParentDirectories(const Path& key) const {
    Path directory = root_;
    revalidate_directory_(directory);
    for (const Path& component : key.parent_path()) revalidate_directory_(directory /= component);
  }

  // Unlike FileSystem::CreateDirectories(), it never creates the root.
  Status CreateParentDirectories(const Path& key) {
    Path directory = root_;
    for (const Path& component : key.parent_path()) {
      directory /= component;
      if (mkdir(directory.c_str(), S_IRWXU) == 0) {
        RETURN_IF_ERROR(file_system_.SyncDirectory(directory.parent_path()));
      } else if (errno != EEXIST) {
        return MakeFileError("create", directory);
      }
    }
    return {};
  }

  static Result<std::string> ReadFile(const Path& path) {
    ASSIGN_OR_RETURN(const auto file, OpenReadOnlyFile(path));
    ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
    return file->Read(0, size);
  }

  Status WriteFile(const Path& path, std::string_view bytes) {
    ASSIGN_OR_RETURN(const auto file, file_system_.OpenFile(path, OpenMode::kCreate));
    RETURN_IF_ERROR(file->Write(0, bytes));
    return file->Sync();
  }

  Status PublishFile(const Path& source, const Path& target, WriteMode mode) {
    if (mode == WriteMode::kReplace) return file_system_.Rename(source, target);
    if (link(source.c_str(), target.c_str()) == 0) return {};
    if (errno != EEXIST) return MakeFileError("create", target);
    return MakeError(sql_state::kDuplicateObject, "\"{}\" exists already", target.string());
  }

  const Path root_;
  const std::function<void(const Path&)> revalidate_directory_;
  FileSystem& file_system_ = GetSystemFileSystem();
};

}  // namespace

void RevalidateDirectory(const Path& directory) {
  // The caller's own access reports an error.
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor >= 0) close(descriptor);
}

std::unique_ptr<ObjectStore> CreateDirectoryStore(
    const Path& root, std::function<void(const Path&)> revalidate_directory) {
  return std::make_unique<DirectoryStore>(root, std::move(revalidate_directory));
}

}  // namespace snapshard::archive
