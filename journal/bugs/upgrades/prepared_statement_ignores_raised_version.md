# A statement that was prepared before `raise-version` keeps the bugs of cluster version 4

Found at 78f3819f by a model-run tester of the operator's tools (loss, rare use). 3f5e11b6 has both underlying bugs, and no version 5.

Result: after `raise-version`, a session that had prepared its statements earlier still sent an `UPDATE` of the distribution column to the feed as a bare deletion under
`publish = 'update, delete'`, so the subscriber loses the row. Its `BEFORE` trigger still fired for a skipped change, and released a hold twice.
The upgrade restarts the coordinators before the raise, so they have cached the application's plans by then. A new connection gets
the same plans, and the feed's loss also shows with simple queries. Any DDL ends it.

Cause: `row_changes.cc` and `modification_nodes.cc` in `src/sql/planner` read `GetActiveClusterVersion()` while they plan. A raise invalidates no cached plan.

Cause: the planner selects some options by the active cluster version, but a cached plan stayed valid after a raise.

Fix: a plan is valid only at the cluster version at which its planning began.

Test: `tests/regressions/upgrades/prepared_statement_ignores_raised_version.py`.
