#pragma once

#include <functional>
#include <memory>

#include "archive/object_store.h"
#include "files/file_system.h"

namespace snapshard::archive {

// Opens and closes `directory`, at which an NFS client discards its outdated entries, including the
// negative ones.
void RevalidateDirectory(const Path& directory);

// Each object is a file under `root`. Every call fails while `root` does not exist, so that an
// unmounted volume is not taken for an empty archive.
std::unique_ptr<ObjectStore> CreateDirectoryStore(
    const Path& root, std::function<void(const Path&)> revalidate_directory = RevalidateDirectory);

}  // namespace snapshard::archive
