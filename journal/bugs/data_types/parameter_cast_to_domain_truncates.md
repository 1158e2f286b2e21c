# A parameter that is cast to a domain over varchar(n) is silently truncated and stored, where PostgreSQL refuses it

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, D17
- Expected: As in PostgreSQL, `$1::account_number` gives the parameter the domain's type, and a value of 10 characters fails with 22001.
- Got: The INSERT succeeds, and stores the first 8 characters.
- Cause: src/sql/binder/bind_expression.cc:312 infers the domain's base type without its length for the parameter, and then applies
    an explicit cast, which truncates.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a parameter that is cast to a domain, or declared with one, keeps the domain's type modifier, which Bind and EXECUTE apply as an assignment does.
A literal is still truncated, as in PostgreSQL.

Test: `tests/regressions/data_types/parameter_cast_to_domain_truncates.py`.
