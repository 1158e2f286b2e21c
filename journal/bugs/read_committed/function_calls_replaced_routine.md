# At READ COMMITTED, a function of a locking statement can call a routine's old definition, although it was replaced before that call

Found by a model-run tester of READ COMMITTED, in a comparison with PostgreSQL 15. 3f5e11b6 has it too. The test's docstring has the promise, the symptom and what is known of the cause.

Fix: an expression of a volatile routine takes no snapshot. If it calls a routine or casts to a domain, it now runs as a query in two cases: after a query that had its own snapshot,
and once the event loop has received a newer catalog. The second case alone was tried first, and missed the DDL of another coordinator for up to 2 s.

Cost: at READ COMMITTED, one round trip to the manager for the first such expression after each query. Whole transactions and writes that share their caller's run pay nothing.

Test: `tests/regressions/read_committed/function_calls_replaced_routine.py`.
