#pragma once

#include "archive/restore_plan.h"

namespace snapshard::archive {

// Reads the managers' log after the cut of `plan`, as far as it is intact. Raises plan.first_id to
// the source's last xmax. Unless the plan is a standby's, it adds the operations that move each
// sequence past the values that the source has drawn. Blocks.
Status SkipSourceValues(const GroupArchive& manager_archive, RestorePlan& plan);

}  // namespace snapshard::archive
