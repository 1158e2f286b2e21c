#pragma once

#include "coordinator/session/views/system_views.h"

namespace snapshard {

// Registers pg_relation_size() and its relatives. Idempotent and thread-safe.
void RegisterSizeFunctions();
SystemView DefineHotKeyView();
SystemView DefineBucketLoadView();

}  // namespace snapshard
