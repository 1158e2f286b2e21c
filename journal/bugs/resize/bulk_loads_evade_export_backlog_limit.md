# While a new group is down during its copy, bulk loads make the sources' logs and dropped tables grow without limit

Found at 3f5e11b6 by a model-run tester of the core (promise, rare fault). With the new group down, 300 MiB of bulk loads stayed in each source member's log, and their truncated tables in its store.

The limit on the export's backlog counts only buffered writes, not spilled rows.

Fix: each member records the sizes of the spills after the hold, and the backlog includes those that follow its first commit. Cost: 16 bytes of memory per held spill, and a copy restarts in more cases.

Test: `tests/regressions/resize/bulk_loads_evade_export_backlog_limit.py`.
