#pragma once

#include "common/node_id.h"
#include "runtime/event_loop.h"

namespace snapshard::coordinator {

// The metrics that have a group as their label. Both functions are thread-safe.
void RecordGroupDelay(GroupId group, Duration delay);
void RecordGroupAdmissionWait(GroupId group, Duration wait_time);

}  // namespace snapshard::coordinator
