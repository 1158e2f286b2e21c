"""An export that fills a link of 25 Mbit/s makes the data primary hand over as a slow host, which aborts the group's open transactions. Needs root.

Open: see the known issues in README.md.
Severity: needless failure
Trigger: plain use, on a link below 4 MiB/s
Promise: L14, O10
Expected: a heavy statement causes no election. All hosts have the same links.
Got: handovers ("its round trips are much slower"), and 40001 in an unrelated transaction.
Cause: only a transfer of 4 MiB/s or more excuses slow round trips (src/replication/primary_placement.cc).
Repeats: at 4, 10 and 25 Mbit/s.
"""

import export_support
import support


def reproduce(is_control):
    return export_support.check_export(25, is_control) or export_support.check_export(4, is_control)


support.run_reproduction(reproduce)
