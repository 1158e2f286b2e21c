# Suspected bugs

Model-labelled suspicions from reading the code or from a single run. None has a script yet.

## Lost data and wrong answers

- Managers on old copies of their directories serve if only the data groups that are down know the lost commits. Lost commits that wrote no rows can stay undetected.
- Damage to both the last log frame and `log/end` on several managers is undetected.
- `RESTRICT` can still be bypassed if two keys reference different cascaded tables, or an `UPDATE` changes two referenced keys. Some statements on cyclic foreign keys succeed where PostgreSQL gives 23503.
- A `CASE` that reads a column still runs its subquery in an index key or a `FULL JOIN` condition.
- A backup checks statements, not rows: a stale generated value or an out-of-range timestamp can make its restore omit a key or a row. A table whose `CREATE TABLE` fails is omitted with its rows. The race with `setval()` is only narrower.
- Foreign key actions follow key order, not insertion order, so a `DELETE` can give 23503 where PostgreSQL succeeds. A multi-row upsert accepts a transient duplicate.
- Just after `REVOKE`, an open transaction can still read a view without tables.
- A domain cast in an index keeps its old constraints.
- Sequence functions use the snapshot's privileges, and a cascade ignores privileges revoked from the child's owner.
- If `host` is edited without raising `generation`, another node's relay can forward for the old machine.

## Stops, hangs and needless failures

- A commit decision that a group logs under old managers can stop the newest ones permanently.
- With one member damaged, one log lost and the third shorter, a group stops even if the missing entries were uncommitted.
- A demoted primary blocks until its hung file read returns. With a standby down, the handover for a hung point read then costs the majority. With slow reads on all disks, member 0 regains the role despite its backoff.
- A catalog that is already above 256 MiB aborts the manager. Tens of millions of table locks on one coordinator can exceed a message's size.
- Two clients that alternate one unique value beside payments cause deadlocks: `PredictLockMode()` reads a value that changes during the wait.
- Nested `LIMIT`s with a join can lock extra rows. One recorded history on an overloaded machine had a DDL transaction of 21.7 s.
- After a table swap and a `REVOKE` on the old table, an open report gets 42501.
- The SQL parser, `EXPLAIN`, the literals of `EXECUTE`, and system views that bind views are not preempted. Decoded fragments are not charged, and enum versions are never freed.
- A DDL statement of 15 MB at 100 Mbit/s causes manager elections.
- SQL simulation seed 3187 of 45c4b11, a writer that starves behind DDL, was not diagnosed and has not recurred.

## Slower than 45c4b11, each measured once on a loaded machine

- A correlated `EXISTS` with a volatile function: 16 to 30 times.
- A join of 100,000 rows to a `DISTINCT` or `string_agg` subquery: over 8 s instead of 3.3.
- `regexp_replace` with groups: 4 to 6 times.
