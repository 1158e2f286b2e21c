#pragma once

#include <string>
#include <string_view>

#include "files/file_system.h"

namespace snapshard {

// Returns 58P01 if the file does not exist.
Result<std::string> ReadWholeFile(FileSystem& file_system, const Path& path);
// Creates or replaces a file atomically and durably, by renaming `path` + ".new".
Status ReplaceFile(FileSystem& file_system, const Path& path, std::string_view contents);

}  // namespace snapshard
