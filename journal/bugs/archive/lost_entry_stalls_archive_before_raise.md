# Before `raise-version`, an entry that all three members have lost stops the archive

Found at 4f6b0ab3 by a model-run tester of the archive and the log's repair (promise, rare fault). It is a regression of 4a6043a0: 3f5e11b6 left a gap, and continued after it.

Result: after an outage of the archive, with the same entry of the backlog damaged in all three logs, no member uploaded anything more.

Cause: a repair discards an entry that the archive holds only once each member has answered that it lacks it (invariant 13 of src/replication/README.md). Cluster version 4 has no such request.

Fix: below version 5, a primary that cannot read the next entry is treated as one that lacks it. It leaves a gap once no standby has uploaded that entry for 12 poll intervals of a writable archive, and a base backup follows.
The repair is unchanged, and still discards nothing that another member may have. As at 3f5e11b6, the gap includes the rest of the backlog, and a good copy on a member that is down for that long is not awaited.

Test: `tests/regressions/archive/lost_entry_stalls_archive_before_raise.py`.
