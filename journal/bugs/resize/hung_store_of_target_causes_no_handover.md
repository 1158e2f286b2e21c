# If the store of a remaining group's primary hangs before the switch of remove-group, that group serves nothing afterwards, and never hands over

Found at 3f5e11b6 by a model-run tester of the core (hang, ordinary fault). The syncs of one primary's store hung while its log worked. After the switch of remove-group, no statement on that group finished, and the primary did not change.

Requests wait for the imported rows to be stored, and the primary's rule for a stalled store does not count that wait.

Fix: the rule counts every applied import, purge, tag or layout that is not stored, so it also covers a stall earlier in the copy or in the purge. Cost: such a stall causes a handover even if only the resize waits.

Test: `tests/regressions/resize/hung_store_of_target_causes_no_handover.py`.
