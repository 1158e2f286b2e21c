# If a leaving group loses its majority up to 1.4 s before the switch, all statements on the healthy group hang, without any timeout

Found at 78f3819f by a model-run tester of the core (hang, rare fault); 3f5e11b6 has it too. Both standbys of the leaving group were paused during the drain of `remove-group`. The buckets switched.
An update of a row that never moves then waited until its `statement_timeout` of 40 s, and so did one of a moved row, which should get 57P03 after 30 s.
If the standbys are paused before the drain, the first succeeds and the second gets 57P03.

A primary reports that it is ready until it steps down, although it can no longer commit its seal. After the switch, `GroupState::CanServeMap()` delays every request of the new map, also for the target's own buckets
([C18](../../bucket-moves.md#open)), and `GroupResizer::WaitForMap()` has no timeout.

Fix: none yet.

Test: `tests/regressions/resize/unavailable_source_blocks_remaining_group.py`.
