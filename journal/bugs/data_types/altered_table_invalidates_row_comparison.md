# ADD COLUMN or DROP COLUMN invalidates a view that compares two whole rows with IS DISTINCT FROM

Suspected by a model that read the code, and reproduced by the model that fixed it.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, D13
- Expected: as in PostgreSQL 15, the view stays valid, and gives 42804 only for rows that are equal in all common fields.
- Got: each query of the view gives 42601, and a backup exits with 1.
- Cause: ResolveIsDistinct() (src/sql/expression/resolver.cc) paired the fields of whole rows like those of row constructors.
- Repeats: every run.

Fix: `CompareDissimilarRows()` compares the fields that can be paired, and raises the error only if they are equal. It changes only comparisons that
failed before. `tests/sql/cases/dissimilar_whole_rows.sql` has further cases.

Test: `tests/regressions/data_types/altered_table_invalidates_row_comparison.py`.
