# After ALTER DOMAIN adds a check, a backup succeeds, but its restore drops a generated column that casts to the domain, and the views on it. 45c4b11 restores both

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O17, O19
- Expected: The restore has all columns and views, or ALTER DOMAIN or the backup fails.
- Got: The restore prints "omitted generated column", and exits with 1.
- Cause: UpdateDomainUses() in src/sql/ddl/domains.cc adds the check to stored casts without
    validating the rows, and a restore computes the column again. PostgreSQL does not validate
    them either.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a restore also suspends the violated check or `NOT NULL` of a domain that the table uses only in a cast, and adds it again
after the rows. The script covers both, and accepts no failed backup.

Test: `tests/regressions/backup/altered_domain_makes_restore_drop_column.py`.
