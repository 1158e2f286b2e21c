# A whole-table UPDATE never commits beside traffic, if a function that reads a table runs before it has locked its rows

Found by a model-run tester, who counted the attempts of such updates with triggers and functions. 3f5e11b6 has it too.

Without a forced interleaving, `UPDATE ... SET balance = balance - get_fee()` on 20,000 rows got `40001` after 20 s and 594 attempts, beside three clients that
updated random rows 175 times a second. With a subquery in place of the stable function, it took 2 attempts and 0.3 s.
On 1,000 rows, each of these took over 10 attempts: a stable function in `WHERE`, a function with an `EXCEPTION` block, a `BEFORE` statement trigger with a query,
an earlier `INSERT` that calls a function with a query, and an earlier `pg_advisory_lock()`. Row triggers of the `UPDATE` took 2.
The same starvation shows with a row policy that calls such a function, `SELECT f(id) FROM accounts` with an updating function, and an `INSERT` whose `BEFORE` or deferred trigger updates the rows:
each was canceled after 4 s and over 40 attempts. All of these ended within 2 s at READ COMMITTED, and the first did after `LOCK TABLE`.

Cause: `RoutineFrame::SuspendEnclosingStatements()` and `AcquireSessionLock()` call `MakeInteractive()`. The attempt then no longer locks first. It fails at the
first changed row, and the retry reserves one more row each time. [A trigger's advisory lock](trigger_loses_turn_at_advisory_lock.md) starves after the same call.

Fix: once a transaction has conflicted on two different rows, `TransactionBlock::FixSnapshot()` leaves its attempt whole, and records an unlocked read so that the
snapshot cannot move. A newer version then makes the attempt fail after its statement has locked its rows, and the retry inherits them. The routine's next query or
handler fails first, and output and commit pass the checks of any whole attempt. Earlier attempts and READ COMMITTED are unchanged.

Cost: four attempts instead of the two of a subquery.

[Not fixed](retry_gains_one_row_after_lock_or_function_call.md): an attempt still ends at the first query of a function after a changed row. So a statement that alternates between locks and such queries, like
`SELECT f(id) FROM accounts` with an updating function, keeps its rows but can need many attempts. An earlier `pg_advisory_lock()` and a deferred trigger still call `MakeInteractive()`.

Tests: `tests/regressions/retries/function_starves_whole_table_update.py` and `function_starves_whole_table_update_with_outdated_read.py`.
