# Without CREATE EXTENSION pgcrypto, a call of the user's own digest(text, text) silently runs pgcrypto's function instead

Found at 3f5e11b6 by the model-run tests of the area `upgrade` (wrong, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: in overload resolution, an extension's functions count as members of its schema. If that is not searched, they are used only if no routine matches. No cost.

Test: `tests/regressions/definitions/extension_function_hides_user_function.py`.
