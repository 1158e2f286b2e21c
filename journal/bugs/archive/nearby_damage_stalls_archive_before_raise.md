# Before `raise-version`, damage at different entries of one extent on all three members stops the archive

Found at 99d0e2c8 by a model-run tester of that fix (promise, rare fault). Like [an entry that all members have lost](lost_entry_stalls_archive_before_raise.md), it is a regression: 3f5e11b6 left a gap, and continued after it.

Result: after an outage of the archive, no member uploaded the extent or anything after it, although each entry had two intact copies. After `raise-version` the archive caught up without a gap.

Cause: a read of the log fails for a whole extent of up to 1 MiB if one of its frames is damaged. At cluster version 4 a repair neither fetches nor discards an entry that the archive holds.

Fix: `PrepareLogRead()` also returns the consecutive entries of a damaged extent's valid frames, so the members upload in turn. It still reports the damage. It has no cost.

Test: `tests/regressions/archive/nearby_damage_stalls_archive_before_raise.py`.
