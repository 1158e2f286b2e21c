# A restore refuses a new database that has an owner as "not empty", so a restored database never has its source's owner

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: the owner of the schema `public` does not count as content. It keeps the schema unless the backup names another owner. No cost.

Test: `tests/regressions/backup/restore_refuses_owned_database.py`.
