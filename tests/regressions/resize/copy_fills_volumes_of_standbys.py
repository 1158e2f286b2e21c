"""If only the standbys of a remaining group lack disk space, remove-group fills their volume, and stops the group. Needs root.

Severity: crash
Trigger: rare use
Promise: P5, O40; docs/operations.md: "The cluster serves while its buckets move"
Expected: the copy waits while the volume is nearly full, writes continue, and the resize ends once there is space.
Got: both standbys exit with 53100, so the group has no majority.
Cause: only the primary of a target watched its free space (GroupResizer::MonitorFreeSpace()).
Repeats: 1 of 1 runs; control 0 of 1.
"""

import resize_volume_support
import support

FREE_SIZE_FACTOR = 2.1  # Relative to the moved rows. The command requires 2.

support.run_reproduction(lambda is_control: resize_volume_support.check_shared_volume(FREE_SIZE_FACTOR, is_control, includes_primary=False))
