# A numeric power whose result is a power of ten can have another scale than in PostgreSQL

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: none yet. Another estimate changes the last digit of results near a power of ten, so it needs a new function version and a rebuild of the indexes that use `^`.

Test: `tests/regressions/data_types/power_of_ten_has_other_scale.py`.
