# Locking each row at its fetch

## Problem

In 67159d07, `DECLARE ... FOR UPDATE` and many portals locked and stored their whole result. PostgreSQL's manual (`SELECT`) says that "only rows actually
fetched or stepped past by the cursor will be locked". `lock_recheck` then locked the stored rows again at each fetch, to omit those that the
transaction had changed. It covered only some plan shapes, needed up to two further plans and an operator of its own, and had three open bugs.

## Decision

A locking query has its ordinary plan and one on-demand plan. The latter gathers the candidates on the coordinator, and locks as many as each read asks for.
The ordinary plan runs if the first read takes the whole result and no other statement precedes it, so `fetchrow()` by key or with `LIMIT 1` keeps its single request.

No shape is refused. An operator above a locking subquery may read ahead: a sort does so in PostgreSQL too, and a join here reads 1,024 rows. The manual
promises only that "the rows locked are those returned to the outer query by the sub-query". If `ROLLBACK TO` releases such locks, PostgreSQL returns the rows
unlocked, and Snapshard fails with 55000.

| Tried or considered | Outcome |
|---|---|
| A cursor always runs the on-demand plan | Built. Its scan has no `LIMIT`, so `FETCH ALL` [met the error of a later row](bugs/cursors/locking_portal_evaluates_rows_beyond_limit.md). A fetch of fewer rows than the `LIMIT` still can |
| Start every locking portal at its Bind | [Withdrawn earlier](bugs/cursors/limited_locking_portal_sees_writes_since_bind.md), because Bind then fixes the snapshot. Now none starts there |
| Cap each locking request at the fetch's count | Not built: a sort under `FETCH 1` would take a round trip per row |

The cost, which was not measured: a round trip per fetch, and a full sort instead of a top-N sort if the fetch is smaller than the `LIMIT` and no index has the order.

`tests/clients/test_locking_cursors.py` compares the returned and the locked rows with PostgreSQL's after each step. Four scripts in `cursors/` changed their expectation:
`declared_cursor_locks_no_rows`, `portal_returns_unlocked_rows_after_savepoint` and `rollback_to_fails_split_fetch_of_older_cursor` assumed locks at `DECLARE`, and
`omitted_rows_skip_select_list` accepts both results, because the select list is computed "for each selected row".

## Suspected differences that stay

The quotations are from the manual of PostgreSQL 15.20. The classification is model-labelled. The third row and the bound portal of the first are from the code; the rest was reproduced.

| Snapshard | PostgreSQL | Why it stays |
|---|---|---|
| `DROP`, `TRUNCATE` and `ALTER` succeed under the session's own cursor, which keeps its rows (tested). A locking portal that is only bound reads the altered table | 55006 | The manual does not mention that refusal. It says that "all cursors are insensitive" |
| `EXECUTE` under a row limit computes only the rows that it returns | It computes all | 55.2.3: Execute can terminate "before completing the execution of a portal" |
| A portal that starts at its Execute resolves enum and `regclass` parameters there | At Bind | 55.2.3 does not say when values are converted |
| A second update of a row that violates a `NOT VALID` foreign key succeeds, if neither changes the key | The first succeeds, the second gives 23503 | `ALTER TABLE` says that "subsequent inserts or updates" are checked, which PostgreSQL applies only to changed keys. Its check of a row that the transaction has written is undocumented, and would cost each update of a referencing table a round trip |
| `WHERE EXISTS (SELECT FROM u WHERE t.a::int > 1 AND t.a <> 'text')` gives 22P02. With the guard first, it succeeds | It succeeds | 4.2.14: "The order of evaluation of subexpressions is not defined" |
| `RANGE '1 month' PRECEDING` subtracts the offset from each row, so a frame's start can move back at a month's end | It never moves back | 4.2.8 defines the frame by the difference from "the current row" alone |
