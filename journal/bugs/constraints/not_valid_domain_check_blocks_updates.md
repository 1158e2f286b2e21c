# A row that violates a NOT VALID check of a domain cannot be updated in any other column

Found by the model-run tests of the area `queries`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use. A restore also makes a domain's check NOT VALID if rows violate it.
- Promise: Q1, D17
- Expected: As in PostgreSQL, a check applies only to a value that is converted to the domain. So an
    UPDATE of another column, a rewrite of the table, CREATE TABLE AS and the validation of another
    check succeed.
- Got: 23514 from each. 45c4b11 refused NOT VALID on a domain with 0A000.
- Cause: ApplyDomains() in src/sql/ddl/domains.cc puts all checks into `domain_checks`, which
    src/sql/executor/stored_table.cc evaluates for all columns of every written row, and
    src/sql/ddl/row_work.cc in every validation.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: an update checks the domains of its assigned columns, a rewrite those of its converted ones, and a validation one column.
`ALTER DOMAIN` skips the `NOT VALID` checks. An update that moves the row to another key or group still checks every column, and
so does `INSERT ... SELECT` from the same domain. `tests/sql/cases/restored_definitions.sql` compares the other forms with
PostgreSQL.

Test: `tests/regressions/constraints/not_valid_domain_check_blocks_updates.py`.
