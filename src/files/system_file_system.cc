#include "files/system_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

namespace snapshard {
namespace {

Status CheckCall(int return_value, std::string_view action, const Path& path) {
  return return_value == 0 ? Status() : MakeFileError(action, path);
}

Status CheckError(const std::error_code& error, std::string_view action, const Path& path) {
  return error ? MakeFileError(action, path, error.value()) : Status();
}

class SystemFile : public File {
 public:
  SystemFile(Path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  Result<std::string> Read(uint64_t offset, size_t size) override {
    std::string bytes(size, '\0');
    size_t read_size = 0;
    while (read_size < size) {
      const ssize_t count =
          pread(descriptor_.Get(), &bytes[read_size], size - read_size, offset + read_size);
      if (count < 0) return MakeFileError("read", path_);
      if (count == 0) break;
      read_size += count;
    }
    bytes.resize(read_size);
    return bytes;
  }

  Status Write(uint64_t offset, std::string_view bytes) override {
    return WriteAll(offset, bytes, /*flags=*/0);
  }

  Result<uint64_t> GetSize() override {
    struct stat attributes = {};
    RETURN_IF_ERROR(CheckCall(fstat(descriptor_.Get(), &attributes), "stat", path_));
    return attributes.st_size;
  }

  Status Truncate(uint64_t size) override {
    return CheckCall(ftruncate(descriptor_.Get(), size), "truncate", path_);
  }

  Status Sync() override { return CheckCall(fdatasync(descriptor_.Get()), "flush", path_); }

  // Bypasses the page cache, which halves the CPU time when many logs share a disk.
  Status AppendDurably(uint64_t offset, std::string_view bytes) override {
    if (!std::exchange(is_appending_, true)) RETURN_IF_ERROR(StartDirectWrites(offset));
    CHECK_EQ(offset % kBlockSize, last_block_.size());
    const size_t size = last_block_.size() + bytes.size();
    std::vector<Block> blocks((size + kBlockSize - 1) / kBlockSize);
    char* const buffer = reinterpret_cast<char*>(blocks.data());
    std::ranges::copy(bytes, std::ranges::copy(last_block_, buffer).out);
    RETURN_IF_ERROR(
        WriteAll(offset - last_block_.size(), {buffer, blocks.size() * kBlockSize}, RWF_DSYNC));
    last_block_.assign(buffer + size - size % kBlockSize, buffer + size);
    return {};
  }

 protected:
  static constexpr size_t kBlockSize = 4096;
  struct alignas(kBlockSize) Block {
    std::array<char, kBlockSize> bytes;
  };

  // A file system without direct I/O refuses the flag, and takes the same calls without it.
  void EnableDirectIo() { fcntl(descriptor_.Get(), F_SETFL, O_DIRECT); }

  Path path_;
  FileDescriptor descriptor_;

 private:
  Status WriteAll(uint64_t offset, std::string_view bytes, int flags) {
    while (!bytes.empty()) {
      const iovec part{const_cast<char*>(bytes.data()), bytes.size()};
      const ssize_t count = pwritev2(descriptor_.Get(), &part, 1, offset, flags);
      if (count < 0) return MakeFileError("write", path_);
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Status StartDirectWrites(uint64_t offset) {
    ASSIGN_OR_RETURN(last_block_, Read(offset - offset % kBlockSize, offset % kBlockSize));
    EnableDirectIo();
    return {};
  }

  bool is_appending_ = false;
  std::string last_block_;  // The bytes between the last block boundary and the next append.
};

class UncachedFile final : public SystemFile {
 public:
  UncachedFile(Path path, FileDescriptor descriptor)
      : SystemFile(std::move(path), std::move(descriptor)) {
    EnableDirectIo();
  }

  Result<std::string> Read(uint64_t offset, size_t size) override {
    const size_t skipped_size = offset % kBlockSize;
    std::vector<Block> blocks((skipped_size + size + kBlockSize - 1) / kBlockSize);
    const size_t buffer_size = blocks.size() * kBlockSize;
    char* const buffer = reinterpret_cast<char*>(blocks.data());
    size_t read_size = 0;
    // A partial block is the end of the file.
    while (read_size < buffer_size && read_size % kBlockSize == 0) {
      const ssize_t count = pread(descriptor_.Get(), buffer + read_size, buffer_size - read_size,
                                  offset - skipped_size + read_size);
      if (count < 0) return MakeFileError("read", path_);
      if (count == 0) break;
      read_size += count;
    }
    return std::string(std::string_view(buffer, read_size), std::min(skipped_size, read_size),
                       size);
  }
};

class SystemFileSystem : public FileSystem {
 public:
  Result<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override {
    const int flags = O_RDWR | (mode == OpenMode::kCreate ? O_CREAT | O_TRUNC : 0);
    ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, flags));
    return std::make_unique<SystemFile>(path, std::move(descriptor));
  }

  Status CreateDirectories(const Path& path) override {
    std::error_code error;
    std::filesystem::create_directories(path, error);
    return CheckError(error, "create directory", path);
  }

  Result<std::vector<std::string>> ListDirectory(const Path& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    RETURN_IF_ERROR(CheckError(error, "list directory", path));
    std::ranges::sort(names);
    return names;
  }

  Status Rename(const Path& source, const Path& target) override {
    return CheckCall(rename(source.c_str(), target.c_str()), "rename", source);
  }

  Status Remove(const Path& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return CheckError(error, "remove", path);
  }

  Status SyncDirectory(const Path& path) override {
    ASSIGN_OR_RETURN(const FileDescriptor directory, OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
    return CheckCall(fsync(directory.Get()), "flush directory", path);
  }

  Result<uint64_t> GetAvailableSize(const Path& path) override {
    std::error_code error;
    const uint64_t size = std::filesystem::space(path, error).available;
    RETURN_IF_ERROR(CheckError(error, "read the free space of", path));
    return size;
  }

  FileSystem& GetUncachedView() override;
};

class UncachedFileSystem final : public SystemFileSystem {
 public:
  Result<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) override {
    CHECK(mode == OpenMode::kExisting);
    ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, O_RDONLY));
    return std::make_unique<UncachedFile>(path, std::move(descriptor));
  }
};

FileSystem& SystemFileSystem::GetUncachedView() {
  static UncachedFileSystem file_system;
  return file_system;
}

}  // namespace

FileSystem& GetSystemFileSystem() {
  static SystemFileSystem file_system;
  return file_system;
}

Result<std::unique_ptr<File>> OpenReadOnlyFile(const Path& path) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, O_RDONLY));
  return std::make_unique<SystemFile>(path, std::move(descriptor));
}

Error MakeFileError(std::string_view action, const Path& path, int error_number) {
  SqlState code = sql_state::kIoError;
  if (error_number == ENOENT) code = sql_state::kUndefinedFile;
  if (error_number == ENOSPC || error_number == EDQUOT) code = sql_state::kDiskFull;
  return MakeError(code, "could not {} \"{}\": {}", action, path.string(),
                   std::generic_category().message(error_number));
}

Result<FileDescriptor> OpenDescriptor(const Path& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (descriptor.Get() < 0) return MakeFileError("open", path);
  return descriptor;
}

}  // namespace snapshard
