# The writes of loops and row triggers

## Problem

Each write of a loop or of an AFTER trigger took a round trip, and any BEFORE row trigger made its statement send one request for each row.

## Figures

`benchmarks/row_triggers.sql` writes 20,000 rows. These are milliseconds of four alternating rounds, with 4 groups on four cores of a busy machine, and files in memory.
The builds with changes also had the other work of that hour.

| | 904e18fb | Deferred writes | Also batches behind a BEFORE trigger | PostgreSQL |
|---|---|---|---|---|
| No trigger | 27, 58, 50, 54 | 34, 63, 47, 35 | 41, 35, 38, 35 | 48, 50, 45, 49 |
| BEFORE, sets a column | 260, 272, 272, 287 | 269, 353, 279, 170 | **135, 194, 177, 120** | 58, 81, 78, 94 |
| AFTER, inserts a row | 3,314; 2,379; 1,652; 2,242 | **434, 533, 453, 426** | 365, 507, 537, 272 | 114, 125, 133, 146 |
| AFTER, updates one of 100 rows | 2,315; 2,908; 3,632; 2,716 | **359, 359, 441, 377** | 478, 341, 389, 432 | 470, 657, 645, 643 |
| A loop of insertions | 1,772; 2,921; 961; 1,646 | **197, 158, 384, 186** | 216, 320, 260, 204 | 63, 64, 43, 68 |

Each write is still one execution and one request, which is what remains against PostgreSQL.

## Choices

| Question | Chosen | Not built |
|---|---|---|
| How iterations overlap | The interpreter continues before a write's outcome, if it ignores the result | Extending the lookahead, which must predict the control flow and the parameters |
| The first four writes | Awaited, because parallel locks would undo the order in which a short transaction avoids deadlocks. The number is a guess | Deferring all |
| `FOUND` and `ROW_COUNT` | Any use disables it for the function | Waiting at each use |
| `nextval` | Awaits the earlier writes, since its value must follow their locks. So an audit table with a `serial` key gains nothing | Blocks of values |
| Which BEFORE triggers allow batches | Those whose tokens name no subquery, no user-defined function and none of the session | Binding the body, whose types only a call knows |
