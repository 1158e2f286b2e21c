# A bound locking query selects other rows, or fails, if its transaction renames the label of an enum parameter before the first Execute

Found by a model-run tester of the fixes for locking queries, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and the cause.

Fix: `FinishParameters()` converts them under the catalog of the plan, which is the pinned one if there is one. It has no cost.

Test: `tests/regressions/cursors/locking_portal_rebinds_enum_label.py`.
