# After remove-group and add-group, commits on the new group are acknowledged without waiting for their third copy

Found at 3f5e11b6 by a model-run tester of the core (promise, plain use). A commit on the added group was acknowledged in 3 ms while a standby was paused, although `second_standby_wait_ms` was 1000.

The coordinator's `CopyTracker` keeps the log indexes of the removed group with the same number, so it takes each vote of the new group as copied.

Fix: the tracker offsets each link's log indexes past those of the earlier links, so nothing that an earlier link has reported covers a new vote. No cost.

Test: `tests/regressions/resize/readded_group_skips_third_copy.py`.
