#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace snapshard {

using Path = std::filesystem::path;

// All calls block, so they belong on a Worker once the node serves.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<std::string> Read(uint64_t offset, size_t size) = 0;
  virtual Status Write(uint64_t offset, std::string_view bytes) = 0;
  virtual Result<uint64_t> GetSize() = 0;
  virtual Status Truncate(uint64_t size) = 0;
  // Makes earlier writes durable. After a failure their state is unknown, even if a retry succeeds.
  virtual Status Sync() = 0;
  // Write() and Sync() in one. After the first call, this object may only append at the end of the
  // previous call. Up to 4 KiB after the written bytes may be set to zero, which can extend the
  // file.
  virtual Status AppendDurably(uint64_t offset, std::string_view bytes) = 0;
};

enum class OpenMode : uint8_t {
  kExisting,  // Returns 58P01 if the file does not exist.
  kCreate,    // Creates the file, or truncates it.
};

// Thread-safe. A creation, rename or removal is durable after SyncDirectory() of its parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> OpenFile(const Path& path, OpenMode mode) = 0;
  virtual Status CreateDirectories(const Path& path) = 0;
  // Returns the sorted names of the entries, or 58P01 if the directory does not exist.
  virtual Result<std::vector<std::string>> ListDirectory(const Path& path) = 0;
  // Renames a file or a directory atomically.
  virtual Status Rename(const Path& source, const Path& target) = 0;
  // Removes a file or a directory tree. Succeeds if `path` does not exist.
  virtual Status Remove(const Path& path) = 0;
  virtual Status SyncDirectory(const Path& path) = 0;
  // Returns the bytes that can still be written to the volume of `path`.
  virtual Result<uint64_t> GetAvailableSize(const Path& path) = 0;
  // The same files, for reading only. Reads neither use nor fill the page cache.
  virtual FileSystem& GetUncachedView() { return *this; }
};

}  // namespace snapshard
