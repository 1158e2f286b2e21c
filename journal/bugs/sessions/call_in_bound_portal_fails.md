# A valid CALL or DO gets 55000 if its portal has a name, as with JDBC's fetch size, or if its Execute arrives after its Bind was handled

Found at 3f5e11b6 by the model-run tests of the area `history` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: only a SELECT starts at its Bind. CALL and DO start at their Execute, as utility statements do in PostgreSQL. No cost.

Test: `tests/regressions/sessions/call_in_bound_portal_fails.py`.
