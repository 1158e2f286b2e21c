# A second TYPE ... USING in one ALTER TABLE reads the values that the first one has converted

Found by the model-run tests of the area `frameworks`.

- Severity: loss
- Trigger: plain use
- Promise: Q1
- Expected: every `USING` expression reads the old row, as in PostgreSQL.
- Got: `ALTER m TYPE numeric USING m / 100.0, ALTER fee TYPE numeric USING fee * m / 100.0` stored fees that were 100 times too small.
- Cause: each action rewrote the table by itself.

Fix: `SetColumnTypes()` binds all conversions of a statement against the old definition, and rewrites the table once. A check over
two of the columns therefore sees only the final row. Changing one column's type twice in a statement fails with 0A000.

Test: `tests/sql/cases/type_changes.sql`.
