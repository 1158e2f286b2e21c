# A function or trigger that raises invalid_authorization_specification (28000), as a login or tenant check does, ends the client's session

Found at 3f5e11b6 by the model-run tests of the area `routines` (promise, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: `SessionRoles` records that its check has found the login role or the database dropped, and 28000 ends the session only then. No cost.

Test: `tests/regressions/routines/raised_28000_closes_connection.py`.
