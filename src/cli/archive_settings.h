#pragma once

#include <memory>

#include "archive/archive_options.h"
#include "archive/object_store.h"
#include "cluster/config.h"

namespace snapshard::cli {

// Returns the store at config.archive_location, without accessing it.
Result<std::unique_ptr<archive::ObjectStore>> CreateObjectStore(const cluster::Config& config);

archive::ArchiveOptions BuildArchiveOptions(const cluster::Config& config);

}  // namespace snapshard::cli
