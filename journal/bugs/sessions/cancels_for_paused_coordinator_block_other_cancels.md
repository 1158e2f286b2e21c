# While 512 cancel requests wait for a paused coordinator, cancels of sessions on the healthy coordinators are dropped

Found at 3f5e11b6 by the model-run tests of the area `stress` (promise, rare fault).

Cause: one limit of 512 pending requests covered all target coordinators and the incoming links.

Fix: the limit applies to each target.

Test: `tests/regressions/sessions/cancels_for_paused_coordinator_block_other_cancels.py`.
