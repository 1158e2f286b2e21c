# After a pause of its coordinator across a remove-group, a report's read of the removed group waits 30 s and gets 57P03

Seen once in a model-run test, and reproduced at d0d242a9 (hang, rare fault). A coordinator was paused for over 60 s, so the resize ended without its report. The report's next read should get 40001.

Cause: `GroupClient` queued the request until its timeout, although it never connects to a group that has left.

Fix: the queued calls of such a group fail within 0.3 s, and a fragment then gets the 40001 of a replaced map. No cost.

Test: `tests/regressions/resize/read_of_removed_group_waits.py`.
