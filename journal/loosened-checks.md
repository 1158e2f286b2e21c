# Review of the loosened fault tests

Eight changes between f82de28 and 45c4b11 loosened a fault test without an independent review. A model that wrote none of them has judged each from its diff.

| Change | Verdict | Now |
|---|---|---|
| ef206b1: a `_with_reset` fault excuses aborts on every group | **Looser.** It hid the bug `links/reset_filter_aborts_open_transactions` | Removed |
| ef206b1: a partial partition raises the stall limit of all groups from 2 to 10 s | **Looser.** A change of route takes under 1 s, and a failure must not delay other groups | Removed. Only the fault's target has 10 s: its group, its coordinator, or everything if it is a manager |
| 764b7d6: the SQL simulation has 60, 10 and 3 seeds | **Looser.** The 60 seeds missed 2 of 9 mutations | 100, 20 and 5 again |
| 0a9c356, f35e6fa: counters and truncation run only in the SQL simulation | **Looser.** That runs the real statements, but in only some of far fewer seeds, at a quarter of the fault rate | Both simulations have them |
| c8d7be0: the wait for an abandoned lock consists of attempts of 10 s | Right. The test's own waiter is a live transaction, and may hold `xmin`. The abandoned transaction has the same deadline, and `check_xmin_advances` is unchanged | Kept |
| e38d9e3: a partition has 2 s to show in the gauge, and skips the coordinators on the primary's host | Right. The assertion tests the fault and not a promise, writes must have resumed before that wait, and a filter between hosts cannot separate two nodes of one host | Kept |
| 8baa16d: two partial partitions do not run on three hosts | Right. There, one isolates a host and kills a member on another, which leaves no majority. The other cuts one pair of hosts, as `cut_between_zones` still does | Kept |
| d7d606f: writes must resume only after the last promotion of a recovered member | **Looser.** The next promotion follows after 0.3 s, which hides a member that cannot serve | Asserted after each promotion again |

With the first two removed, five runs at 2836d27 passed all 29 checks, at load averages of 70 to 95. They had 157 partial partitions, 44 of them with
resets, on separate hosts and on three and six shared ones. Outside the target, the longest stall was 1.13 s.

## Changes between 45c4b11 and 5a984fe

A model's review called these changes looser. Another model, which wrote none of them, checked each. It ran seeds 1 to 4,500 of the SQL simulation on the
system of 5a984fe, and checked each history under the new rules and under each old one. No seed failed under the new rules.

| Change | Evidence and verdict | Now |
|---|---|---|
| The final lock on all rows has 30 ms more per row | **Looser.** The old check passes all seeds. The slowest, 4163, takes 8.7 s for 419 rows | The check of 45c4b11, with 10 s. [Earlier searches](bugs/transactions/false_failures_of_tests.md) exceeded that in 2 of 22,000 seeds |
| A 23503 is accepted after the transaction's own rewrite | The old check was wrong: after a snapshot, another session's deletion and a rewrite, PostgreSQL 15.20 gives 23503 too. None of the seeds reaches the case. The replacement was **too loose** for an unknown deleter | The parent's insertion and each snapshot that shows it must precede the rewrite's end. So must the commit of a sole possible deleter |
| The snapshot of an unknown outcome can follow the transaction's end | The old check was wrong: it rejects seeds 725 and 2855, in which a whole transaction commits after its connection has ended. The replacement was **too loose**, because it covered 08007 too | Only a whole transaction whose connection ended without any result or error |
| The statements after an 08007 may have run | The old check was wrong: in `transactions/unknown_outcome_reopens_committed_transaction`, 08007 replaces all results, as docs/clients.md says. None of the 21 08007s of the seeds needs the exception | An 08007 must answer a request with a commit, and replace all its results or only the last completion |
| `FirstStatementTest` renames a schema without a pause or a counter | **Looser.** The old pause no longer works: the rename's table locks wait 2.6 s for the paused coordinator, which then begins nothing provisionally. For whole transactions, the warm-up queries alone satisfied the counter | All cases pause, those with a table lock during the `COMMIT`. The counter covers only the tested transaction. It is 0 for a whole transaction with a range scan, which the test now asserts |
| `ClientRetryTest` expects `NOWAIT` to succeed on a reserved row, and has no `SKIP LOCKED` | The old assertions were wrong: in the same steps, PostgreSQL 15.20 grants row 1 to both | Both must respect a reserved row once the retry has locked it, and obtain it otherwise. The two other `NOWAIT` assertions are back |
| `run.py` waits for writes between promotions | Right, from its diff. It is the assertion that the last row above restored, and a member cannot be checked after the next promotion. The simulation promotes members without such a wait | Kept |
| Entries of `mutations.toml` | Right. They follow changed source lines. Scripted or unit tests detect all 14 that were built | The entry on unconfirmed results removed two branches, and is split. Both halves are detected |

Three documented promises had become weaker:

| Promise | Now |
|---|---|
| A report survives any failover | Restored, with an [open bug](bugs/transactions/six_unrelated_crashes_fail_report.md) |
| A timeout does not wait for the decoding of a catalog | [Fixed](bugs/sessions/timeout_during_catalog_decoding_discards_savepoints.md) and restored |
| DDL is online although a Parse, Bind, Describe or `COMMIT` follows in its pipeline | Not restored. An online build commits by itself, and those messages [can fail afterwards](bugs/ddl/failed_pipeline_commits_online_build.md). A fix has to defer the build's last step to the Sync |
