#pragma once

#include "rpc/file_system.h"

namespace snapshard {

// The operating system's files. New files and directories are accessible to their owner only.
FileSystem& GetSystemFileSystem();

}  // namespace snapshard
