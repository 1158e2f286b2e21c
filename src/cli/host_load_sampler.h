#pragma once

#include "common/host_load.h"

namespace snapshard::cli {

// Returns the load between the calling thread's last two samples, which are at least 0.5 s apart.
HostLoad SampleHostLoad();

}  // namespace snapshard::cli
