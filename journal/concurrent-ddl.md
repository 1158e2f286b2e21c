# DDL on different tables

In 0.5.0, any DDL commit aborted every other open transaction with DDL, in all databases. Each `ADD PRIMARY KEY` of `pg_restore` rewrites its table, so parallel jobs discarded each other's work.

| Option | Verdict |
|---|---|
| Record every read of the editor | Exact, but it scans lists and tests for absence in over a hundred places, and one missed read corrupts the catalog. Not built |
| Let the coordinator compare catalogs just before the commit | No new format, but a commit in between still discards a whole rewrite. It is used only when a snapshot moves |
| Classify a change by its result, and let the manager compare keys | Chosen. The [rule](../src/sql/catalog/README.md#concurrent-changes) is one function, and whatever it does not recognize conflicts as before |

Three checks took a table that is absent from the newest catalog for a dropped one. They had never met a table that the transaction itself had created, because any newer catalog had doomed it anyway.

A model-run review found one more rule that had relied on the abort: each change checked the catalog's size limit only in its own catalog, so three concurrent ones could exceed the 256 MiB message that starts a coordinator. They now conflict.

`DROP`, `RENAME`, `GRANT`, views and functions still conflict with all DDL of their database. `DROP TABLE` would need a key for each referenced object.

`pg_restore` of 7 tables with 1.4 million rows, into 4 groups of 3 members on 8 cores, while the rest of the machine was overloaded:

| | `-j1` | `-j4` |
|---|---|---|
| Before | Not measured | 37.9 s |
| After, alternating | 11.6, 9.4, 8.1 s | 10.4, 8.0, 7.4 s |

`-j4` gains only 10 to 15% over `-j1`. The cause was not profiled; one job already runs on all 12 members.

A second measurement had 6 tables of 150,000 rows, 2 groups, and 6 cores of a machine with a load average of 40 to 50. `-j1` took 3.9, 4.7 and 3.3 s, and `-j4` 4.9, 5.6 and 3.6 s, so **`-j4` was slower**.
No transaction aborted. One job kept 2 to 4 cores busy, and four jobs used 17 to 48% more CPU time.
