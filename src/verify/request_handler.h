#pragma once

#include <string>
#include <string_view>

#include "datanode/data_node.h"

namespace snapshard::verify {

// Executes an encoded Request on a data node, and passes the encoded reply to `done`.
void HandleRequest(const NodeEnvironment& environment, DataNode& node, std::string_view bytes,
                   Function<void(Result<std::string>)> done);

}  // namespace snapshard::verify
