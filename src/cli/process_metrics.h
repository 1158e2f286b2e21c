#pragma once

#include "files/file_system.h"

namespace snapshard::cli {

// Sets the metrics of this process, of the volume of `data_directory`, and of the host's network
// interfaces. A metric whose source is unreadable keeps its value.
void SampleProcessMetrics(const Path& data_directory);

}  // namespace snapshard::cli
