# Restoring one database into a live cluster silently recreates each dropped role with its password and memberships, so it reads the live databases again

Found at 3f5e11b6 by the model-run tests of the area `privileges` (security, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: if another database of the target has a relation or a routine, a missing role is created without LOGIN, SUPERUSER, REPLICATION, CREATEDB and memberships in existing roles, and no cluster-wide setting is added. The restore prints each skipped statement. Cost: whoever moves a database with new roles into a cluster that has data must run those statements.

Test: `tests/regressions/security/restore_revives_dropped_login.py`.
