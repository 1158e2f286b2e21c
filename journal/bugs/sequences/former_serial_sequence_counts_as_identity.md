# After a serial column has become an identity column, its pg_dump does not restore, and its old sequence cannot be dropped

Found by the model-run tests of the area `ddl`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C3, D12, D13
- Expected: the dump restores without an error, and the next ID is 101.
- Got: the dump adds the identity twice. The second statement fails, so the column draws from the old sequence: the next ID is 2.
- Cause: src/sql/system_catalog/dependency_tables.cc:86 takes every sequence that an identity column owns as its identity sequence.
So do src/sql/ddl/removal.cc:29 (DROP SEQUENCE gives 2BP01), src/sql/ddl/sequences.cc:95 (OWNED BY NONE gives 0A000) and
src/sql/ddl/table_alteration.cc:120 (DROP IDENTITY drops both sequences).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: an identity's sequence is the one in the column's default. That now holds for `pg_depend`, `DROP SEQUENCE`, `OWNED BY`, `DROP
IDENTITY`, `ALTER TYPE` and `LIKE`. `tests/sql/cases/former_serial.sql` compares those with PostgreSQL.

Test: `tests/regressions/sequences/former_serial_sequence_counts_as_identity.py`.
