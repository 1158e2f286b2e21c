# The snapshot of a lost coordinator stays retained, and blocks the end of a resize, for as long as the manager's primary changes once a minute

Found at 78f3819f by a model-run tester of the core (hang, rare fault); 3f5e11b6 has it too. In a recorded history with repeated failovers of the manager, a `remove-group` waited for
"the transactions that began before the switch" for 240 s, although all hosts had lost power meanwhile. In the script, two switchovers keep the exported snapshot of a killed coordinator for over 90 s instead of 60.

`FailureDetector` counted the 60 s of an expired session in the primary's memory, so each new primary started them again. From reading, `VACUUM FULL` and the cleanup of old versions wait in the same way.

Fix: the primary logs the elapsed part once a second (`RecordOverdueTime`), and its successor continues from there. It still counts ticks: a logged wall time would end a report early after a jump of the clock or an outage of the managers.

Cost: a command and a field of cluster version 5, and 60 small log entries for each lost session. Each failover still adds up to 1 s, and its time without a primary.

Test: `tests/regressions/manager/failovers_prolong_lost_snapshot.py`.
