"""Before `raise-version`, a log entry that is damaged on all three members before its upload stops the archive.

Severity: promise
Trigger: rare fault
Promise: R7 and O35.
Expected: a gap, and then a new base backup, as at 3f5e11b6 and at cluster version 5.
Got: no member uploads anything more.
Cause: at cluster version 4 a repair cannot ask its peers for the entry, so it never concludes that no member has it.
"""

import damaged_backlog_support
import support


def reproduce(is_control):
    has_caught_up, _ = damaged_backlog_support.damage_backlog([50, 50] if is_control else [50, 50, 50])
    return [] if has_caught_up else ["the archive has not caught up within 60 s"]


support.run_reproduction(reproduce)
