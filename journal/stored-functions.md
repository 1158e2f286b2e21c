# Functions, procedures and triggers

## Problem

Ledgers for PostgreSQL keep their rules in functions and triggers. A call is also the only way for a driver without pipelines to send a whole transaction.
[The module's README](../src/sql/routine/README.md) has the invariants. Only the chosen options were built, so the others have no numbers.

## The parser

`pg_query_parse_plpgsql()` of libpg_query 15-4.0.0 has no catalog, and takes every type for a scalar. Of six valid bodies it rejected four: an assignment to a field of a row type, the same with `%ROWTYPE`,
`$1 := 1`, and `RETURN NEXT` with OUT parameters. So the parser is our own, over the library's lexer. SQL and expressions still go through its grammar.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A call in a plan | A waiting built-in function with the routine's ID as an argument. The planner already keeps those on the coordinator and counts their calls | A new expression kind, which every rewrite would have to learn |
| A set | One array, which a built-in function scans. No operator changed, but it cannot spill | A waiting generator |
| Variables | Parameters, with a plan for each list of types | Rewriting the text, which cannot tell a column from a variable |
| `CALL` and `DO` | Queries, so parameters, Describe and retries needed no code | Utility statements |
| Row types | `record`, whose values have their fields. The relation's ID stands for the type | Composite types in `Type`, which `CREATE TYPE AS` will need |
| A nested write to the caller's table | Refused. The caller goes on under an older command ID | PostgreSQL's check of each row, 27000, which belongs in the data node's write |
| `FOR` over a query | Read whole into a buffer that spills, so the body has no enclosing statement | A cursor |
| A call within a READ COMMITTED write | Part of that write's run | Nested runs: the outer one could not be validated under one snapshot |
| `WHEN OTHERS` and 0A000 | Not caught | Catching it, which would turn a missing feature into another result |

The `DO` block that only ignores `duplicate_object` is still parsed as DDL, because only DDL that is alone in its statement can run online.

## Mistakes that tests found

- A caught error was returned as a `Result`, whose constructor took it for a failure. No handler ever ran.
- A restore binds every view as text of an earlier release, from which routines had been hidden.
- A nested read within a READ COMMITTED run tried to confirm the snapshot after a nested write had waited, and failed with XX000.
- The planner moves a stable call without columns into a subquery's value, which could not wait. Every test had passed a column.

## A guard after the last request

24 clients moved money among 4 accounts, and about a fifth of the calls lacked funds. Half ran at READ COMMITTED. Single runs of 5 s on 4 cores of an overloaded machine:

| Test of the balance | Calls | Slowest call |
|---|--:|--:|
| `IF` on the returned value, later statements started early, the last with the prepare | 660 | 3.6 s |
| The same without that prepare | 599 | 0.41 s |
| Later statements wait for the `IF` | 1,415 | 0.25 s |
| A `CHECK` constraint | 9,915 | 0.09 s |

The likely cause of the first row is that a RAISE after the locks were passed on aborts all later holders. A data node can predict only a failure that it evaluates itself.

So each loop predicts from a routine's history: after 48 calls without RAISE, later statements start early. A wrong prediction repeats about as many calls as are queued,
so it costs no more than the slow calls that follow it. Calls/s in three alternating runs of 1.5 s, with the same clients and accounts, at snapshot isolation:

| Declined calls | Always waiting | Predicting after 48 calls (chosen) | After 128, in another series |
|---|---|---|---|
| None, with `CHECK` in place of `IF` | 1,736; 1,573; 1,654 | 1,769; 1,283; 1,426 | 1,593; 1,613; 1,728 |
| None | 144; 157; 157 | 1,631; 1,208; 1,149 | 685; 1,084; 930 |
| 0.2% | 135; 149; 161 | 1,514; 864; 1,275 | 548; 1,712; 1,645 |
| 1% | 148; 149; 179 | 156; 210; 481 | 139; 191; 193 |
| 5% | 146; 157; 160 | 197; 172; 143 | |
| 20% | 157; 170; 169 | 192; 182; 183 | |

Frequent declines still need the condition to be sent with the write. That was not built: the failed request must also return the row, which the arguments of RAISE read.

## Triggers

The table's definition holds them, so the manager validates writers against them. The planner queues AFTER events where it queues foreign keys, which COPY, upserts and referential actions all pass.
The execution fires them after its last response, so they may write its table. Deferred events join the pending checks.

| Question | Chosen | Rejected |
|---|---|---|
| BEFORE row triggers | Projections that the planner adds between the row's lock and its write | The first draft added them in the binder. It could not reach an upsert's update or a referential action, and ran before the lock |
| Columns that a trigger assigns | Derived from the body, and stored with the trigger | All columns, as in that draft: each `updated_at` trigger made its UPDATE a change of keys, during which a function may not read the table |
| Transition tables | An array parameter of each query, so no operator changed. They cannot spill | A buffer shared between executions |
