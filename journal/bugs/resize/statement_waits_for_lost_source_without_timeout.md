# If a source loses its majority during the switch, statements on its targets wait without any timeout

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (hang, rare fault). A source was paused during the drain, and statements on its target waited until their `statement_timeout`.

Cause: the coordinator's 30 s apply only to a group without an open link, and the target's wait for the new map had no timeout.

Fix: that wait fails with 57P03 after 30 s. A locking request then aborts its transaction, because it fails out of turn. No cost.

A [later fix](unavailable_source_blocks_remaining_group.md) exempts the requests that need no bucket of that source.

Test: `tests/regressions/resize/statement_waits_for_lost_source_without_timeout.py`.
