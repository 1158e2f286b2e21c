# Subqueries that no row needs

An uncorrelated subquery runs before its statement, and its error travels as a parameter. That cannot undo a `nextval()` or a row lock.
A correlated one had a guard only in `CASE` and `COALESCE`, and lost it after a volatile condition, with a complex `CASE` operand, and under `BETWEEN`.

| Option for one with effects | Verdict |
|---|---|
| A guarded apply over a cache | The same subquery can also be an index bound, and would run twice. Not built |
| **A volatile call that runs the step on first use** | Chosen. The evaluator's own short circuits decide, and the planner already keeps volatile calls in place |

The cost is that such an expression runs on the coordinator. So the subquery still runs first if its condition reads a key column, as in a job queue's
`WHERE id = (SELECT ... FOR UPDATE SKIP LOCKED)`, or no column. So does one in `LIMIT`, a window call, a `FULL JOIN` or the operand of `IN`, which cannot wait.
On a table without matching rows, PostgreSQL may skip those. `random()` and the clock have no lasting effect, and stay parameters.

For correlated subqueries, `AND` and `OR` now give guards. An operand that must not be evaluated twice is first computed as a column.

PostgreSQL is no reference for an error in a correlated `EXISTS` that it can hash: it then evaluates the filter on all rows. The first test expected that.
