# A revoked role reads values from the errors of its writes

Found by a model-run tester, on 3f5e11b6. The message of a cast in `ON CONFLICT DO UPDATE`, and the detail of a check violation, showed a stored value.

Cause: an upsert counted as a write that reads nothing, and `RevealRowDetail()` used only the snapshot's catalog.

Fix: every statement passes the check before it starts, and a search for conflicts counts as a read. The detail also needs the privilege in the newest catalog.
Cost: one round trip to the manager before the first upsert into a table, in an interactive transaction of a role other than the administrator.

Test: `tests/regressions/security/revoked_role_reads_through_write_errors.py`.
