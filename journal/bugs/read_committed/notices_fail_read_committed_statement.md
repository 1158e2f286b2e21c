# At READ COMMITTED, an UPDATE of 1,000 rows gives 40001 after waiting for one of them, if its trigger raises a notice for each row

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: the notices of a run that may be repeated stay in the output buffer, as query memory. Only above a quarter of the free query memory are they sent, which forbids a repetition. Cost: they arrive at the end of the statement.

Test: `tests/regressions/read_committed/notices_fail_read_committed_statement.py`.
