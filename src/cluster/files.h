#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "files/file_descriptor.h"
#include "files/file_system.h"

namespace snapshard::cluster {

Path MakeAbsolute(const Path& path);
bool DoesFileExist(const Path& path);

// Needs no write permission. Refuses a file of more than `max_size` bytes.
Result<std::string> ReadFile(const Path& path, size_t max_size = size_t{4} << 20);
// Creates or replaces a file atomically and durably. Only its owner can read it.
Status ReplaceFile(const Path& path, std::string_view contents);
// Creates `path` and its missing parents durably. Only their owner can enter the new directories.
Status CreatePrivateDirectories(const Path& path);
// Waits for an exclusive advisory lock on the directory `path`. Closing the result releases it.
Result<FileDescriptor> AcquireDirectoryLock(const Path& path);

}  // namespace snapshard::cluster
