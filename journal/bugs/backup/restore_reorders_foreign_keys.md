# A restore changes the order of foreign keys, and drops the comment on a partition's inherited NOT VALID check

Seen once at 3f5e11b6 by the model-run tests of the area `upgrade`. The test's docstring has the symptom and the cause.

Fix: a dump has the foreign keys of all tables in the order of their IDs. The comment follows the parent's statement that creates the check. No cost.

Test: `tests/regressions/backup/restore_reorders_foreign_keys.py`.
