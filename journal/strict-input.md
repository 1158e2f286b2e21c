# Refusing what release 0.5.0 accepted

PostgreSQL's regression files showed about 50 inputs that Snapshard accepted or answered differently. A model-run comparison of their neighbors
found more. Two destroyed data where PostgreSQL refuses: `ALTER TABLE ONLY ... DROP COLUMN`, and dropping a partition that a foreign key references. Detaching one already matched PostgreSQL.

## Where a new refusal applies

Backups, views and function bodies of 0.5.0 can contain any of these inputs.

| Option | Result |
|---|---|
| Refuse everywhere | A backup with `UPDATE OF net, net` no longer restores, and `RETURN (1, 'fee')` fails after an upgrade |
| Exempt only a restore | Views and function bodies are bound at each use, so they still break |
| Exempt every function body | New functions never get the checks |
| One flag, `AccessContext::is_strict` (chosen) | False in a restore, a stored view, and a routine without `has_strict_body` |

The cost: a restored function is lenient until it is replaced, and so is a session with `check_function_bodies = off`. The two destructive forms are refused regardless.
A cast from text to a date stays lenient, since a stored row can have `'2026-05-Mar'` under a check or an index; literals, parameters and `COPY` are strict.

## Accepted and ignored

| Input | Decision |
|---|---|
| `plpgsql.check_asserts`, `plpgsql.extra_errors`, `DEFERRABLE`, `NO INHERIT`, `COLLATE` in an index | Implemented, or stored and shown |
| `plpgsql.variable_conflict` | `0A000`. Any role could store it in 0.5.0, and applying it would let that role change a `SECURITY DEFINER` function |
| Options and columns of `VACUUM` and `ANALYZE`; `CONCURRENTLY` in `DROP INDEX` and `DETACH` | Validated |
| Planner and memory parameters, `synchronous_commit`, `UNLOGGED`, `fillfactor`, `plpgsql.extra_warnings` | They change no result |
| `COLLATE "C"` for letter case | [Implemented](bugs/data_types/collation_c_does_not_limit_letter_case.md) |

## The distribution in a dump

The [column option](dumps-and-frameworks.md) had its meaning only in a comment. Without it, the statement gave `0A000`, and `psql` went on with the default distribution.
The value now has it too: `0e1` and `0e2` are both 0 for PostgreSQL. A second option such as `n_distinct_inherited` was rejected, because people do set that one.

## NULL in a field of a NOT NULL domain

PostgreSQL 15 does the same: a function returns such a field from an unassigned `%ROWTYPE` variable or an outer join, and `INSERT ... SELECT` even stores it. Snapshard checks every write.
Checking every result would fail those functions, which are valid. Snapshard accepts a few more cases, such as `RETURN QUERY SELECT r.id, NULL::int` beside a row variable `r`, because its values do not carry their domain.
PostgreSQL refuses those with `42804` or `23502`. Closing that gap needs domains in `Type`, as `pg_typeof()` does.

## Left different

- The number of statement triggers of a cascade. PostgreSQL's depends on whether a row trigger exists.
- `nextval('name'::text)` depends on its sequence, which refuses a `DROP` that would break the default.
- Values that describe PostgreSQL's storage: `reltoastrelid`, `log_cnt`, internal triggers and `relpersistence`. A tool would look for objects that do not exist.
- `ALTER INDEX ... RENAME` locks the table, whose definition contains the index. `DETACH ... CONCURRENTLY` adds no check. `pg_get_viewdef` has other line breaks.
