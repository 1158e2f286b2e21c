"""If the members of a remaining group share a volume, remove-group fills it, and stops the group. Needs root.

Severity: crash
Trigger: rare use
Promise: P5, O40; docs/operations.md: "The cluster serves while its buckets move"
Expected: the copy waits while the volume is nearly full, writes continue, and the resize ends once there is space.
Got: the members of the remaining group exit with 53100, so its own rows are unavailable too.
Cause: the command checks the free space only at the start, and for each member separately (cluster/disk_space.cc). ImportLink accepted every batch.
Repeats: 1 of 1 runs; control 0 of 1.
"""

import resize_volume_support
import support

FREE_SIZE_FACTOR = 2.5  # Relative to the moved rows. The command requires 2.

support.run_reproduction(lambda is_control: resize_volume_support.check_shared_volume(FREE_SIZE_FACTOR, is_control, includes_primary=True))
