# The truncation of a new table is omitted unless the same transaction dropped its predecessor from the same schema

Found by a model-run tester of 5ff34414, from reading.

Symptom: after `DROP TABLE t`, a later `BEGIN; CREATE TABLE t; TRUNCATE t; INSERT ...; COMMIT` sends no truncation, so a subscriber keeps the dropped table's rows.
The same holds within one transaction that drops and creates the schema. PostgreSQL sends the truncation.

Cause: `AddIntermediateTable()` looks for the name only in the catalog directly before the commit, and by the schema's ID.

Fix: that of [created_and_dropped_table_is_omitted.md](created_and_dropped_table_is_omitted.md). No catalog tells which tables a consumer has, so every published truncation is sent, from cluster version 5 on.

Test: `tests/regressions/change_feed/truncation_of_new_table_is_omitted.py`.
