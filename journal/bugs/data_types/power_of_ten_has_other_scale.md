# A numeric power whose result is a power of ten can have another scale than in PostgreSQL

Suspected in a model-run review, and reproduced on 3f5e11b6.

Cause: the scale follows from an estimate of the result's decimal exponent. PostgreSQL's has 8 digits and ours has 16, so they can lie on different sides of an integer.

Fix: a power of ten takes its scale from an estimate that is rounded like PostgreSQL's. Its value stays the same, so indexes stay valid in a rolling upgrade, except one on the result's text.
A result within about 1e-8 of a power of ten, but not equal to it, can still have one digit more or less than PostgreSQL's. Changing those would change stored index keys.

Test: `tests/regressions/data_types/power_of_ten_has_other_scale.py`, with 1,512 powers whose text equals that of PostgreSQL 15.
