# If a leaving group loses its majority during the drain before the switch, all statements on the healthy group fail after 30 s

Found at 78f3819f by a model-run tester of the core (hang, rare fault); 3f5e11b6 has it too. Both standbys of the leaving group were paused during the drain of `remove-group`. The buckets switched.
An update of a row that never moves then waited until its `statement_timeout` of 40 s, and so did one of a moved row, which should get 57P03 after 30 s.
If the standbys are paused before the drain, the first succeeds and the second gets 57P03.

A primary reports that it is ready until it steps down, although it can no longer commit its seal. After the switch, `GroupState::CanServeMap()` delayed every request of the new map, also for the target's own buckets
([C18](../../bucket-moves.md#no-progress)), and `GroupResizer::WaitForMap()` had [no timeout](statement_waits_for_lost_source_without_timeout.md).

Fix: during the switched phase, a request that is routed by keys or to one replica names the groups that had those keys under the old map (`Execute::source_groups`). The target waits only for these sources,
and a new group also for the replicated rows. It hides the buckets of the incomplete imports. Any replica now means one of the old groups.

Such a fragment reads no other bucket, because the planner uses the number of groups only for estimates: its plan must also be right under a map that gives the group nothing else.
Broadcasts and writes to replicated tables still wait for every source. The latter share their route with the deletion of a stale index's entries, which can be in any bucket.

A target now commits while a source is down, so it defers its cleanup for at most 5 s after the switch.

Cost: a field of cluster version 5; under version 4, every request waits as before. One virtual call for each execution of a plan.

Tests: `tests/regressions/resize/unavailable_source_blocks_remaining_group.py`, and the three tests of `ResizeTest` that call `SwitchWithoutSource()`.
