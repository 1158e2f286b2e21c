"""Before `raise-version`, one damaged entry at a different index of each member's log stops the archive, although each entry has two intact copies.

Severity: promise
Trigger: rare fault
Promise: R7, O35, and invariant 12 of src/replication/README.md.
Expected: once the archive is writable again, the members upload the whole backlog in turn.
Got: no member uploads anything more, and no new base backup can be restored. 3f5e11b6 left a gap, and continued after it.
Cause: a read of the log failed as a whole at a damaged extent, so no member uploaded the entries before its own damage.
    At cluster version 4 a repair neither fetches nor discards an entry that the archive holds.
Repeats: 3 of 3 runs; control 0 of 1.
"""

import damaged_backlog_support
import support


def reproduce(is_control):
    # Each row is in another segment.
    has_caught_up, check = damaged_backlog_support.damage_backlog([50, 150] if is_control else [50, 150, 350])
    if not has_caught_up:
        return ["the archive has not caught up within 60 s"]
    return [] if check.returncode == 0 else [f"archive check fails: {check.stdout}"]


support.run_reproduction(reproduce)
