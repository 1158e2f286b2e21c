# pg_dump omits the grants on the functions of an extension, so every role may call them after a restore

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: `pg_proc` lists the overloads of each function whose grants have changed, and `pg_depend` makes them members of the extension, so pg_dump prints only their privileges.
Functions that Snapshard does not implement are omitted, and keep PostgreSQL's default there. No cost.

Test: `tests/regressions/pg_dump/dump_omits_extension_grants.py`.
