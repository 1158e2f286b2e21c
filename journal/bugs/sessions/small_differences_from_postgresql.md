# Three uncommon statements silently give another value than PostgreSQL. The cases are independent

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, D17
- Expected: The results of PostgreSQL 15 in build_cases().
- Got: After setval(start - 1) a sequence reads as unused; rows that OFFSET skips do not call
    nextval(); a view's enum literal does not follow RENAME VALUE.
- Cause: In the order of the cases, below src/sql: catalog/sequence_state.cc:47 (the counter 0 means
    unused); AddSortAndDistinct() in binder/bind_ordering.cc (outputs are computed after OFFSET);
    probably UpdateEnumLiterals(), which was not read (one literal is both an enum and a text).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the manager stores `is_called`, and volatile outputs are computed below `OFFSET`. One literal in a view's text cannot stand for
two values, so `RENAME VALUE` fails with 0A000 if a view compares that label with several types.
Since views are [stored resolved](../../stored-views.md), each comparison has its own constant, and the rename succeeds.

Test: `tests/regressions/sessions/small_differences_from_postgresql.py`.
