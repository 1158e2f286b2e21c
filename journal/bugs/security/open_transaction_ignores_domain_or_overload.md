# An open transaction reads other tenants' rows after a domain in a policy's function gets a check, or a built-in function gets an overload

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: within a definer's code, a policy's function or that of a restricting view, the use of a domain gets 40001 if the latest catalog has a further constraint, and so does a view's own cast.
A call there gets 40001 if a function with the name of any built-in one has appeared, because a routine's calls are not known before it runs.

Cost: 40001 for such open transactions. After DDL, each call of an older transaction lists the changed definitions.

Test: `tests/regressions/security/open_transaction_ignores_domain_or_overload.py`.
