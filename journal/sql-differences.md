# Finding the SQL results that differ from PostgreSQL's

## Problem

A model-run comparison with PostgreSQL 15 found about 50 statements with another result, although the
differential tests passed. The random queries had no grouping sets, window frames, set-returning
calls, whole rows or aggregates of an outer level, and templates had only fixed cases.

## Causes

Most differences came from four shortcuts.

| Shortcut | Effect | Replacement |
|---|---|---|
| The binder took an aggregate's level from its bound arguments, in which a subquery is one column of the current level | `(SELECT sum((SELECT v.k)))` gave a row per input row | The level comes from the log of column uses, which includes those within subqueries. `GROUPING` shares the code. |
| Equal expressions were the same value | Two aliases of a column were one grouping key, and two volatile aggregates had one result | Outputs that must stay apart get a wrapper that constant folding removes |
| A whole row was a row constructor of the visible columns | Wrong field names, `NULL` comparisons in `IN` and `CASE`, and a row of `NULL`s taken for the padding of an outer join | Own fields, comparison as one value, and a marker column. The marker stays in the plan only if it is read and the table has no `NOT NULL` column. |
| Literals of a simple query become parameters | `'30'` stored in an `interval day` column was 30 seconds, truncated to 0 | A statement with such a literal is planned as written |

## What each kind of search found

- **Random templates** found differences in `to_char`, `to_timestamp` and `interval` that were left after the
  listed ones had been fixed: 19 in the first 2,000 calls, and after those 33 in 16,000.
- **About 80 statements written to attack the four shortcuts** found the most that matters, including the
  `interval day` case, which stored wrong data.
- **Wider random queries** found nothing more. They guard the planner, but never leave the constructs
  that their author thought of.

## Wrong guesses

- Raising the errors of constants while planning, as PostgreSQL does, did not keep a failed `INSERT` from drawing a
  sequence value: its literals are parameters by then. Defaults are now computed after the other values.
- `SELECT random() a, random() b ORDER BY 1` looked wrong with `a = b`. PostgreSQL gives that too.
- Refusing `\y` on all text with non-ASCII letters broke cases with right answers. It is refused only if the
  pattern matches without its word boundaries.
- PostgreSQL 15 is no reference for `GROUP BY p, ROLLUP (q) ORDER BY q, p` with two aliases of one column: its rows
  are not in that order. The test compares them unordered.
