"""Before `raise-version`, damage at a different entry of the same extent of each member's log stops the archive, although each entry has two intact copies.

Severity: promise
Trigger: rare fault
Promise: R7, O35, and invariant 12 of src/replication/README.md.
Expected: the members upload the whole backlog in turn.
Got: no member uploads that extent, or anything after it. 3f5e11b6 left a gap, and continued after it.
Cause: DecodeExtent() (src/replication/log_store.cc) fails for a whole extent of up to 1 MiB if one of its frames is damaged.
    At cluster version 4 a repair neither fetches nor discards an entry that the archive holds.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import damaged_backlog_support
import support


def reproduce(is_control):
    has_caught_up, _ = damaged_backlog_support.damage_backlog([130, 131] if is_control else [130, 131, 132])
    return [] if has_caught_up else ["the archive has not caught up within 60 s"]


support.run_reproduction(reproduce)
