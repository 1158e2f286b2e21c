# A locking portal sees a TRUNCATE that its transaction ran between the Bind and the first Execute

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. PostgreSQL refuses such DDL with 55006 while the portal is open.

Test: `tests/regressions/cursors/locking_portal_sees_ddl_since_bind.py`.
