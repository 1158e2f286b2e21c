# A transaction that truncates a published table many times fails at its COMMIT with 54000

Found by a model-run tester of recent fixes. It is a regression of b5eeca6c: 78f3819f and 3f5e11b6 do not have it.

Symptom: 3,000 truncations of a table with 200 columns failed at the commit, as did 700 of one with 200 partitions. No slot is needed.

Cause: DdlEditor::RecordEndedRoutes() adds an intermediate catalog for each truncation, also if every publication sends it, and all count toward that limit.

Fix: none yet.

Test: `tests/regressions/change_feed/repeated_truncation_exceeds_catalog_limit.py`.
