# If a leaving group loses its majority during the drain before the switch, all statements on the healthy group fail after 30 s

Found at 78f3819f by a model-run tester of the core (hang, rare fault); 3f5e11b6 has it too. Both standbys of the leaving group were paused during the drain of `remove-group`. The buckets switched.
An update of a row that never moves then waited until its `statement_timeout` of 40 s, and so did one of a moved row, which should get 57P03 after 30 s.
If the standbys are paused before the drain, the first succeeds and the second gets 57P03.

A primary reports that it is ready until it steps down, although it can no longer commit its seal. After the switch, `GroupState::CanServeMap()` delays every request of the new map, also for the target's own buckets
([C18](../../bucket-moves.md#open)), and `GroupResizer::WaitForMap()` has no timeout.

Fix: partial. The wait now [fails with 57P03 after 30 s](statement_waits_for_lost_source_without_timeout.md), and a group must commit a log entry before the drain starts. So only a loss of the majority
within the drain, 50 ms by default, leads here. The test's drain takes 1 s, and its update of a row that never moves still fails.

A second such entry after the drain would narrow that further, and prolong every pause. To close it, a request by key must name its bucket (B4), which is a new field of `Execute`, and needs proof that
no such fragment reads another bucket, also where the planner relies on a single group. That was not attempted.

Test: `tests/regressions/resize/unavailable_source_blocks_remaining_group.py`.
