# After a PostgreSQL dump is restored, a unique index on lower(email) of a varchar column matches no ON CONFLICT (lower(email)), and no lookup uses it

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, Q6, D13
- Expected: as in PostgreSQL 15, the upsert updates the existing row, and WHERE lower(email) = '...' uses the index.
- Got: 42P10, "there is no unique or exclusion constraint matching the ON CONFLICT specification", and a scan of the table on every group.
- Cause: PostgreSQL's pg_dump, and ActiveRecord's schema.rb from it, write the key as lower((email)::text). src/sql/expression/coercion.cc:161 removes
  the varchar-to-text cast of an argument only if it is implicit, and IsSameKey (implication.cc:105) skips such a cast only at the root.
  The same 42P10 follows the restore of a key (a || b), or of a predicate with LIKE or lower(), on varchar columns.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `IsSameKey()` ignores casts that keep the value at every depth, and serves lookups, predicates and `ON CONFLICT`. Existing
indexes need no change.

Test: `tests/regressions/backup/restored_expression_index_is_not_matched.py`.
