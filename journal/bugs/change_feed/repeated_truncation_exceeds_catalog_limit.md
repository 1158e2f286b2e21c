# A transaction that truncates a published table many times fails at its COMMIT with 54000

Found by a model-run tester of recent fixes. It is a regression of b5eeca6c: 78f3819f and 3f5e11b6 do not have it.

Symptom: 3,000 truncations of a table with 200 columns failed at the commit, as did 700 of one with 200 partitions. No slot is needed.

Cause: DdlEditor::RecordEndedRoutes() adds an intermediate catalog for each truncation, also if every publication sends it, and all count toward that limit.

Fix: an intermediate catalog names the new storage of each truncated table, and the next one omits the definitions that only `TRUNCATE` has changed. That also covers truncations that are not sent.

Cost: a truncation still adds about 10 bytes to the commit for each published table or partition.

Test: `tests/regressions/change_feed/repeated_truncation_exceeds_catalog_limit.py`, and `repeated_unsent_truncation_exceeds_catalog_limit.py` beside it.
