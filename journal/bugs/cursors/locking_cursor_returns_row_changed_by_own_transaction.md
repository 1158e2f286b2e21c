# A cursor with FOR UPDATE returns the old version of a row that its own transaction has updated, so a canceled payout is paid

Found by the model-run tests of the area `connectors`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, C1, C7
- Expected: as in PostgreSQL 15, a locking cursor omits a row that a later statement of its transaction has updated or deleted. A worker
that pays each pending payout, and cancels the other payouts of the same invoice, pays payouts 1 and 2.
- Got: the cursor returns payout 3 as 'pending' after the worker has canceled it, and the worker pays the invoice twice. A portal with a row
limit (asyncpg's cursor, JDBC's fetch size) omits a deleted row, but not an updated one. DECLARE returns both.
- Cause: a portal scans under its first command ID, and locks under a later one (src/sql/executor/execution.cc:70). LockKeyOperator
(write_operators.cc) drops an updated row only with `drops_updated_rows`, which is for WITH queries. DECLARE stores all rows when it locks
them (src/coordinator/session/statement/utility_statements.cc:217), and FETCH does not check them again.
- Repeats: 3 of 3 runs; control, which cancels the payout before the cursor opens, 0 of 1.

Fix: a fetch reads under the portal's first command ID, and [its lock omits a row that was written
since](../cursors/locking_portal_sees_writes_since_bind.md). DECLARE still locks all rows, as documented, and stores them with
their keys. So does a portal that cannot lock on demand. After any other query, each fetch locks its rows again, which omits the changed ones
and takes a round trip to the data groups. Under LIMIT, the scan stays open to replace omitted rows, so a sort without an index keeps all rows. Without that,
row_locks/for_update_locks_unreturned_rows got too few.
ROLLBACK TO treats such a fetch as a locking statement: the rows stay locked, but a later write of a row that another transaction has locked since the snapshot gets 40001.
A first fix ran the query twice, which excluded SKIP LOCKED and volatile functions. [Some
forms remain](../cursors/eagerly_locking_cursor_returns_changed_rows.md).

Test: `tests/regressions/cursors/locking_cursor_returns_row_changed_by_own_transaction.py`.
