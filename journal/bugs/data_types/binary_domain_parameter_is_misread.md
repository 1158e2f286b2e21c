# A binary parameter that is declared with a domain's OID is decoded as the type of its target column, so 1500 is stored as 7.41e-321

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: C1, Q7, D17
- Expected: As in PostgreSQL, the parameter is decoded as bigint, the base type of the domain, and
    then converted: 1500.
- Got: 7.41e-321, the same 8 bytes read as double precision.
- Cause: src/coordinator/session/protocol/extended_query.cc:18 discards the declared OID. That line
    also causes data_types/declared_enum_parameter_compares_as_text; its fix must include domains.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: Parse resolves the OID of a domain to its base type in the snapshot's catalog.

Test: `tests/regressions/data_types/binary_domain_parameter_is_misread.py`.
