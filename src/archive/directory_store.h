#pragma once

#include <memory>

#include "archive/object_store.h"
#include "files/file_system.h"

namespace snapshard::archive {

// Each object is a file under `root`. Every call fails while `root` does not exist, so that an
// unmounted volume is not taken for an empty archive.
std::unique_ptr<ObjectStore> CreateDirectoryStore(const Path& root);

}  // namespace snapshard::archive
