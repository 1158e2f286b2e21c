# With the collation C or POSIX, upper(), lower() and ILIKE convert letters outside ASCII

Found by a model-run comparison with PostgreSQL 15, in the audit of ignored options. The test's docstring has the promise, the symptom and the cause.

Fixed from cluster version 6 on. Each such function has an ASCII variant with the same name, which the binder selects. A routine's call and its variables carry the collation too.

| Option for the expressions that 0.5.0 stored | Result |
|---|---|
| Convert and rebuild them | Rows could violate a converted check, generated values would change, and a unique index would accept new duplicates |
| Keep them, and print `COLLATE "default"` (chosen) | No row changes, and PostgreSQL gives the printed text the same meaning |

- A query's ASCII `lower(code) = v` implies Unicode's `lower(code) = lower(v)`, so the old index still serves it. `ON CONFLICT` looks for the old form if no index has the new one.
- A backup of 0.5.0 has `lower(code)` for the Unicode variant. It also has `COLLATE "C"` where `C` and `POSIX` columns meet, and in inlined bodies, so a restore selects no ASCII variant (`snapshard.legacy_letter_case`).
  A server of version 6 adds a statement that turns that off. A field in the manifest would be missing if the client of 0.5.0 takes the backup.
  A `pg_dump` of 0.5.0 cannot be told from one of PostgreSQL, so it has PostgreSQL's meaning unless that parameter is set.
- A view has no stored rows, so it gets the result of its query. A materialized view gets it at its next refresh.

A model-run test of the upgrade then found three faults, which are fixed: a backup could not be restored if a saved call had a `COLLATE` clause around it, `ON CONFLICT` missed an old index whose inlined body has one,
and a composite type ignored those of its fields.
`ALTER COLUMN TYPE` binds an inlined body again, so such a body then gets the ASCII variant, and its index is rebuilt.

Left different: [some assignments to a `record` variable](dynamic_row_loses_field_collations.md).

Tests: `tests/regressions/data_types/collation_c_does_not_limit_letter_case.py`, `tests/sql/cases/collation_letter_case.sql`, `tests/cluster/test_collation_upgrade.py`.
