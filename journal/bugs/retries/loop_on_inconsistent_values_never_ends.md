# A PL/pgSQL loop in a one-shot transaction never ends, if it waits until a locked read equals an earlier unlocked one

Found by the model-run [review of the transaction layer](../../transaction-layer-review.md). Release 0.5.0 has it too.

- Severity: hang. Nothing wrong commits, and a cancel request or `statement_timeout` ends it
- Trigger: a loop whose end depends on both reads, and a concurrent update of that row
- Promise: G16
- Expected: a second attempt, in which both reads agree. PostgreSQL's REPEATABLE READ gives 40001 at the locking read.
- Got: the loop runs on, and holds the row. That happens in a `DO` block and in an `AFTER` trigger.
- Cause: an attempt with an outdated read runs on, so that its successor inherits all its rows. Its routines see values of no single snapshot meanwhile.
  The limit of 16 queries applies only below a statement that uses a table, and in deferred triggers. A loop without any query has no limit anywhere.

Open. A loop that updates many busy rows looks the same, and finishes only because it runs on. Two limits were considered, and neither was built:

- A count of queries or iterations makes such a batch gain that many rows for each attempt, and it then exceeds the 20 s of retries.
- One check after 200 ms of a `WHILE` loop starts those 20 s early. A batch that takes longer would fail, where it now commits in its second attempt.

A fix needs the number of distinct rows that the attempt has locked. It can then fail a loop that has not raised that number for some time.

Test: `tests/regressions/retries/loop_on_inconsistent_values_never_ends.py`.
