#pragma once

#include <cerrno>
#include <string_view>

#include "files/file_descriptor.h"
#include "files/file_system.h"

namespace snapshard {

// The operating system's files. New files are accessible to their owner only.
FileSystem& GetSystemFileSystem();

// For a file that may be on a read-only volume. Returns 58P01 if it does not exist.
Result<std::unique_ptr<File>> OpenReadOnlyFile(const Path& path);

// Returns "could not <action> "<path>": <reason>" with the SQLSTATE for `error_number`.
Error MakeFileError(std::string_view action, const Path& path, int error_number = errno);

// Calls open(2) with `flags` and O_CLOEXEC.
Result<FileDescriptor> OpenDescriptor(const Path& path, int flags);

}  // namespace snapshard
