# Review of the statement order and of locking cursors

A model that wrote neither change compared the expectations of [statement-order.md](statement-order.md) and [locking-cursors.md](locking-cursors.md)
with the manual of PostgreSQL 15.20. All verdicts are model-labelled. "Allowed" means that the manual leaves the result open. "Difference" means
that it does not, and that our manual names the difference.

## Changed expectations

| Test | Verdict |
|---|---|
| `upsert_of_locked_table_starts_unread_query`, `with_query_beside_cascade_runs_whole`, `with_query_beside_join_runs_whole`, `with_query_runs_before_its_first_read` | Allowed by 7.8.4, and the sets are right. "Only the update is performed" applies to a row "that was already updated", and holds. |
| `skipped_exists_starts_with_query` | Allowed. The manual also allows 23505, which the check at the statement's end excludes. |
| `with_query_precedes_write_of_linked_table` | Allowed. Both outcomes satisfy the key. |
| `with_query_runs_after_all_rows`, `locking_query_returns_deleted_row` | Allowed. 7.8.4 returns the deleted row, and `SELECT` may omit locked rows that "no longer satisfy the query conditions". |
| `with_order_differs_at_run_time` | **The set was too wide.** The updated row still satisfies the condition, so only returning it is allowed. The test now requires that. |
| `with_query_order.sql`, `write_order.sql`, `initial_steps.sql` | Allowed. They assert one member of the set, the documented order, which is stricter. |
| `object_dependencies.sql` | Allowed. The upsert would affect a row a second time. |
| `multi_row_delete_fails_before_cascade`, `referential_row_order.sql`, `referential_action_order.sql` | Allowed, narrowly. `CREATE TABLE` checks a constraint "immediately after every command", and does not say whether the actions precede that. PostgreSQL fails for one row order too. An application whose rows had the other order now gets 23503, so it needs its upgrade step. |
| `cyclic_update_passes_intermediate_check`, `self_referencing_update_passes_key_check` | Allowed. Both also check the final rows. |
| `test_random_foreign_keys`: success with valid rows; 23503 from `SET DEFAULT` | Allowed. 5.4.5 names the second. |
| The same: 23503 from two keys on one column | Allowed only by that narrow reading, since PostgreSQL succeeds for every row order. It is a needless error, and changes no row. |
| `update_exchanges_unique_keys`, `large_update_exchanges_unique_keys`, `global_key_check_follows_with_query`, `foreign_key_events_fire_out_of_order`, `unique_key_changes.sql` | Difference, as decided. But "no statement that succeeds there fails for it" was false: see the second bug below. |
| `like_parameter_precedes_its_guard` | Allowed by 4.2.14. The `CASE` form, which it specifies, is asserted. |
| `declared_cursor_locks_no_rows` | Specified, and matches: "locked at the time they are first fetched" (`DECLARE`). |
| `portal_returns_unlocked_rows_after_savepoint`, `rollback_to_fails_split_fetch_of_older_cursor` | The locks match. 55000 is a difference: `ROLLBACK TO` leaves the cursor "at the position that FETCH left it". The alternative is to return unlocked rows. |
| `omitted_rows_skip_select_list` | Allowed. |

## Suspected differences

| Suspect | Verdict |
|---|---|
| DDL under the session's own cursor | Allowed, if the cursor keeps its rows. It did in all 96 combinations of 8 statements, plain, locking and held cursors, both isolation levels, and DDL before or after the first fetch, with 4,000 rows of 500 bytes. |
| A second update under a `NOT VALID` key | **Difference, which was undocumented.** `ALTER TABLE` says that updates "fail unless there is a matching row". PostgreSQL itself accepts the first update, so no application can rely on that. Eight other cases, with changed keys, moved rows, upserts and deferred checks, equal PostgreSQL: none adds an invalid reference. It is now in docs/sql.md. |
| `EXECUTE` under a row limit; parameters that are resolved at Execute | Allowed by 55.2.3. Not run again. |
| The cast in `EXISTS` | Allowed by 4.2.14. Not run again. |
| `RANGE '1 month' PRECEDING` | Allowed: the offset is "the maximum difference" from the current row. Not run again. |

## Bugs that the review found

**An action missed a concurrent reference to a reused key.** The search for references that were committed after the snapshot skipped each key that
the statement had given to another row, so such a reference ended at that row. It affected `CASCADE`, `SET NULL` and `SET DEFAULT`. 67159d07 has it for a
`WITH` query that deletes a key which the statement inserts again. `cluster verify` cannot see it, because the reference is valid.

`reused_keys.cc` now counts the references to those keys under both snapshots. Locking the references instead was rejected, because steps under the latest snapshot take no lock.
Under key exchanges, inserts and online index and key builds, with hashed and replicated parents at both isolation levels, 245 of 263 audits saw a reference at another row before the fix, and 0 of 917 after it.

| Cascading update of 20,000 global keys, 3 groups on 4 shared cores, alternating runs | Before, in s | After |
|---|---|---|
| No key is reused | 0.51, 0.37, 0.47 | 0.66, 0.60, 0.52 |
| All but one are | 1.03, 0.80, 0.71 | 1.74, 2.24, 1.89 |

A statement that writes no key of the referenced table, such as a plain `DELETE`, has no further step.

**`ON CONFLICT DO NOTHING` gave 23505** for a key that an earlier `WITH` query had written, if a third part could free a key of the table. That key was still queued.
The queued keys of the table are now inserted before such a part. So they cannot take a key that a still later part frees, which 7.8.4 allows.
