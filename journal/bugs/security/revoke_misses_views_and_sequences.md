# After a REVOKE, an open transaction still reads a view and uses a sequence, and a cascade still runs

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: promise
- Trigger: plain use
- Promise: S7, Q1
- Expected: 42501, as in PostgreSQL. After a table swap, 40001, because a retry reads the new table.
- Got: each statement succeeds, and the one after the swap gets 42501.
- Cause: only the first read of a table asked for the latest privileges, sequence functions checked
  the snapshot's, and a referential action checked none.

Fix: the first read of a view counts like that of a table. A sequence function also checks the newest catalog, again after the manager's reply, and `setval()` asks
for one first. An action fails if the child's owner lacks `DELETE` or `UPDATE`. A statement that only the latest catalog permits gets 40001.
Cost: one round trip for the first read of a view and for `setval()`, except for the administrator.

Test: `tests/regressions/security/revoke_misses_views_and_sequences.py`.
