# A trigger UPDATE OF a generated column does not fire if a BEFORE trigger changes that column's input

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: as in PostgreSQL, each generated column counts as updated if the table has a `BEFORE UPDATE` row trigger, even a disabled one. Cost: those triggers fire more often.

Test: `tests/regressions/routines/trigger_misses_generated_column_change.py`.
