# An open transaction calls an extension's function in a write or a routine after its EXECUTE has been revoked

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: a commit depends on the schemas of the extensions that its transaction has called. A routine's simple expression with such a call runs as a query unless its catalog is known to be the latest.

Cost: a writer that calls such a function gets 40001 after any change of that schema's definition. In a transaction that is older than the last DDL, those expressions take the time of a query.

Test: `tests/regressions/security/open_transaction_calls_revoked_extension.py`.
