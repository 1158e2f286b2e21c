"""If the last log frame and log/end are both damaged on all three managers, the cluster serves without an acknowledged commit.

Severity: loss
Trigger: rare fault
Promise: G1, G3, O14
Expected: the acknowledged row, or managers that stop with XX001.
Got: the cluster serves, and the row is missing.
Cause: CheckEndPosition() (src/replication/log_recovery.cc) took every invalid log/end for a torn write.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import support
from last_frame_support import check_damaged_last_frame

support.run_reproduction(lambda is_control: check_damaged_last_frame(is_control, damages_end_file=True))
