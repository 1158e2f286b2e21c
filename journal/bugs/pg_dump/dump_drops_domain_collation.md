# pg_dump drops a domain's COLLATE "C", so that its columns have the default collation in PostgreSQL

Found by a model-run test.

- Severity: wrong
- Trigger: plain use
- Promise: C3
- Expected: in the source, a restored backup and a loaded dump, domains and columns have the collations that PostgreSQL 15 gives them.
- Got: the default collation.
- Cause: CREATE DOMAIN accepts the clause and does not store it.

Fix: a domain stores its collation in an added field. Its columns copy it, and a cast to the domain derives it. Domains and enums of
45c4b11 decode without the field, so such a domain keeps the default collation; f82de28 has neither. Sorting is unchanged.
The catalog still gives an index's columns the default collation.

Test: `tests/regressions/pg_dump/dump_drops_domain_collation.py`.
