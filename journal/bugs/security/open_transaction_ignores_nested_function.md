# An open transaction reads other tenants' rows after a function has been restricted that a view's function calls in turn

Found by reading, in a model-run fix of [the direct call](open_transaction_ignores_replaced_view_function.md). 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: the transaction records the relations of its statements that call routines, and the session its running routines. A call or a query that meets a replaced routine or view
gets 40001 if one of those routines belongs to an applied policy, or to a view that restricts the role (`IsWithinRowRestriction()`).
The same mistake was in three more places: a readable view below a restricting one, a view that is dropped and created again, and such a function. A name that denotes another object now counts as a replacement.

Cost: 40001 for those open transactions, and a set insertion for each relation of a statement that calls a routine. A function or a view that shadows another one from an earlier schema of the search path is not detected.

Test: `tests/regressions/security/open_transaction_ignores_nested_function.py`.
