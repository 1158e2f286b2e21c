# If a materialized view has a NULL in a column of a NOT NULL domain, as after an outer join, the restore omits that constraint

Found by a model-run backup and restore of a schema with domains.

- Severity: needless failure
- Trigger: plain use
- Promise: O17
- Expected: the restored domain refuses NULL, as the source does.
- Got: the backup succeeds. The restore prints "omitted ALTER DOMAIN public.amount SET NOT NULL" and exits with 1, and every table of the domain then accepts NULL.
- Cause: the column of the materialized view keeps its domain (src/sql/ddl/materialized_views.cc), and REFRESH does not check it. The restore loads those rows with the checks of the domain, and src/backup/rejected_definitions.cc then drops its NOT NULL.

Fix: `COPY (BACKUP)` into a materialized view skips the checks of its columns' domains, as `REFRESH` does. PostgreSQL 15 restores with `REFRESH`, which accepts the NULL too. `ALTER DOMAIN` still validates materialized views, as it does there. No cost.

Test: `tests/regressions/backup/null_in_materialized_view_drops_domain_constraint.py`.
