# A prepared statement converts its date literals again after SET DateStyle

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: a prepared statement is planned again with the date order of its previous plan, as it is with the time zone. Cost: after such a `SET`, each execution looks its plan up in the statement cache.

Test: `tests/regressions/sessions/prepared_literal_follows_date_style.py`.
