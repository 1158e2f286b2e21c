# Many clients that each update 2 MiB per transaction keep a resize from switching

Found by a model-run tester of the fixes of resizes and the archive (hang, plain use). It is a regression of 10c0e865: 78f3819f, like 3f5e11b6, limits only a single prepare.

Result: 32 clients each updated 700 rows of 3,000 bytes in a loop, all on the remaining group. `remove-group` had copied its 496 rows, but had not switched after 45 s:
"group 0 waits for the end of a large transaction". With 78f3819f it ended after 2.6 s. With 16 clients of 3 MB, it took 7.7 s instead of 3.0 s. Writes were not delayed, and nothing was lost.

Cause: `SwitchReadiness::HasLargeUndecidedWrites()` limits the sum of a group's prepares to 16 MiB. The drain would let them end, but it starts only after every group has reported that it is below that limit.
Until then, nothing holds back new prepares. The check applies to every group, and also counts rows that do not move. docs/operations.md does not name this wait.

Fix: only the size of each prepare is limited again, as in 3f5e11b6. The drain lets the smaller ones end. Cost: those that outlast the drain are exported after the switch, so their number bounds that work, not 16 MiB.

Test: `tests/regressions/resize/concurrent_prepares_prevent_switch.py`.
