# An untyped parameter that two clauses use gets another type than in PostgreSQL, so an UPDATE stores another value

Found by the model-run tests of the area `adapters`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use. One clause combines the parameter with an integer, and the other with a numeric.
- Promise: Q1
- Expected: the type from the clause that PostgreSQL 15 analyzes first. It takes RETURNING before SET, ORDER BY before GROUP BY, and window
  definitions after the select list. The UPDATE then stores 8, which is 7.5 rounded.
- Got: the type from the other clause. The UPDATE divides integers and stores 7, and the queries give 22P02 for 1.5.
- Cause: the first use that is bound decides the type. src/sql/binder/bind_modification.cc:114 binds SET first, bind_select.cc:130 binds GROUP BY
  first, and BindWindowCall() binds a definition with its call.
- Repeats: 3 of 3 runs; control, which casts the parameter to numeric, 0 of 1. Both 5a984fe and 45c4b11 have the bug.

Fix: if a statement has such clauses and reuses an untyped parameter, `BindQuery()` infers the types in PostgreSQL's order in a second pass, and binds again if they differ.
`tests/sql/cases/reused_parameters.sql` compares more forms.

Cost: such a statement is bound up to three times.

Test: `tests/regressions/data_types/reused_parameter_gets_other_type.py`.
