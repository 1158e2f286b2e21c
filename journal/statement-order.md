# One order within a statement

## Problem

67159d07 imitated the order in which PostgreSQL happens to run modifying `WITH` queries, insert unique keys and fire foreign key triggers. That took
`modification_order`, `table_conflicts`, `foreign_key_order`, `key_cycle_operator` and `row_events` (1,220 lines), and hooks in 20 more files.
Five bugs were open in it, and fixes kept causing new ones. It could not be completed: PostgreSQL's result
[changes with its plan](bugs/with_queries/with_query_beside_join_runs_whole.md), and with the physical order of its rows.

## Decision

[The manual](../docs/query-execution.md#order-within-a-statement) has the order.

| Question | Chosen | Rejected |
|---|---|---|
| An unread `WITH` query | Before the main statement, like the others | After it, as in PostgreSQL: "read" is not decidable before the run. Applications notice only through unique keys, which are now checked at the end |
| A locking clause beside a modification | It returns the snapshot's rows | Omitting changed rows: `WITH a AS (SELECT ... FOR UPDATE), d AS (DELETE ...) INSERT INTO archive TABLE a` would lose them |
| Unique keys | Delete the old keys with the rows, queue the new ones on the coordinator, insert them at the end. One row by its key, and any statement that frees no key, write at once as before | Insert at once and queue only the collisions: replicas could disagree about a collision. Delete and insert whole rows: it takes a stronger lock than a partial index needs. Neither was built |
| `NO ACTION` | At its key's position among the actions | At the statement's end, as the standard says. It was built, and a single-row `DELETE` then removed invoices that PostgreSQL protects ([test](bugs/constraints/cascade_bypasses_on_delete_restrict.md)) |
| `RESTRICT` | The same | Before all actions: it refuses to delete a user whose post has a cascading author and a restricting editor, which PostgreSQL allows |
| Several deleted or updated rows | The actions of one row do not excuse a reference to another row. Each event carries its path through the cascades, in the schemas where that can matter, and the coordinator joins the removed references with the checks | Keys alone, in creation order: it reopened [a fixed bug](bugs/constraints/multi_row_delete_bypasses_restrict.md). A check before the actions of its own table (53edb44e): it [still deleted protected rows](bugs/constraints/foreign_key_events_fire_out_of_order.md) through two cascaded tables |

Checking unique keys at the end is a deliberate difference, and not a result that PostgreSQL's manual allows: it says that PostgreSQL checks each row
"immediately", and that the standard does not. No statement that succeeds there fails for it. It makes exchanges of referenced keys possible. Two cascades
into one column would then move a reference twice, which `AddDoubleMoveCheck()` refuses.

The search for references that a cascade has missed now follows that cascade at once if another action sets the same columns. It used to find
those of a later `SET DEFAULT`, and gave 40001 for 23503.

| Statement, on 3 groups and 4 shared cores | 67159d07, in s | Now |
|---|---|---|
| Delete 2,000 rows whose two cascades reach conflicting keys, without indexes | 4.27, 3.91, 4.86 | 0.03, 0.03, 0.03 |
| Change a local unique key of 50,000 rows | 0.21, 0.21, 0.23 | 0.32, 0.37, 0.24 |
| Change a global one | 0.24, 0.31, 0.32 | 0.22, 0.28, 0.22 |

The runs alternated. The local key is slower, because its entries now pass through the coordinator.

## Tests whose expectation changed

The quotations are from the manual of PostgreSQL 15.20. The classification is model-labelled.

| Manual | Tests | They now assert |
|---|---|---|
| 7.8.4: "the order in which the specified updates actually happen is unpredictable"; "Only one of the modifications takes place" | `with_queries/`: `skipped_exists_starts_with_query`, `upsert_of_locked_table_starts_unread_query`, `with_query_beside_cascade_runs_whole`, `with_query_beside_join_runs_whole`, `with_query_precedes_write_of_linked_table`, `with_query_runs_before_its_first_read` | The set of outcomes |
| 7.8.4: they "cannot 'see' one another's effects on the target tables" | `with_queries/`: `with_order_differs_at_run_time`, `with_query_runs_after_all_rows`; `row_locks/locking_query_returns_deleted_row` | The set of outcomes |
| Both | `with_query_order.sql`, which replaces `interleaved_queries.sql` and three lines of `write_order.sql`; three statements of `initial_steps.sql` | PostgreSQL's result when it is made to read the queries in written order, without locking clauses |
| `INSERT`: "will not be allowed to affect any single existing row more than once"; 7.8.4: "not supported" | One statement of `object_dependencies.sql` | 21000 |
| 5.4.5: "if any referencing rows still exist when the constraint is checked"; `CREATE TABLE`: `RESTRICT` "is the same as NO ACTION except that the check is not deferrable" | `constraints/multi_row_delete_fails_before_cascade` | PostgreSQL's outcomes for the two row orders |
| The same | `referential_row_order.sql`; two statements of `referential_action_order.sql` | PostgreSQL's result for another order of the rows or queries |
| 5.4.5 gives no time for the check of a changed reference among the actions | `constraints/`: `cyclic_update_passes_intermediate_check`, `self_referencing_update_passes_key_check`; `test_random_foreign_keys` | 23503, or rows that satisfy the keys |
| 5.4.5: "if an action specifies SET DEFAULT but the default value would not satisfy the foreign key constraint, the operation will fail" | `test_random_foreign_keys` | Also 23503 from such a key, if the default is a key that the statement removes |
| `CREATE TABLE`: "The SQL standard says that uniqueness should be enforced only at the end of the statement" | `constraints/`: `update_exchanges_unique_keys`, `large_update_exchanges_unique_keys`, `global_key_check_follows_with_query`, the upsert of `foreign_key_events_fire_out_of_order`; `unique_key_changes.sql`, formerly `key_cycles.sql` | PostgreSQL's result with `DEFERRABLE` keys |
| 4.2.14: Boolean expressions "can be reorganized in any manner allowed by the laws of Boolean algebra" | `queries/like_parameter_precedes_its_guard` | No rows or 22025, and no error under `CASE` |

With 8 seeds instead of CI's 2, `test_random_foreign_keys` runs 2,880 statements on one topology. Four succeed with valid rows where PostgreSQL fails between two actions.
In two, `SET DEFAULT` names a deleted row, which gives 23503 before a later cascade deletes the referencing row.
Of the 8,640 statements of 24 seeds, two of seed 17 get 23503 where PostgreSQL succeeds in every row order: one column has both a cascading and a
`NO ACTION` key to the same row, and another row's cascade deletes the referencing row first. That pair of keys was [exempted later](bugs/constraints/delete_fails_although_cascade_precedes_check.md).
