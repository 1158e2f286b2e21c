# A parameter that the driver declares with an enum's OID is treated as text: a guarded UPDATE stores a status that its condition excludes

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: C1, Q1, D17
- Expected: With psycopg's register_enum(), the parameter has the enum's type and order, as in PostgreSQL: 'archived' < 'settled' is
    false, so no row changes; and UPDATE ... FROM (VALUES (%s, %s)) assigns it to the enum column.
- Got: The comparison is alphabetical, and the row becomes 'archived'. greatest() returns the lower label. The VALUES form fails with 42804.
- Cause: src/coordinator/session/protocol/extended_query.cc:16-18 discards every declared OID of an enum, enum array or domain, and infers
    the type from the parameter's use, which defaults to text.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: Parse resolves the OID of an enum, an enum array or a domain in the snapshot's catalog.

Test: `tests/regressions/data_types/declared_enum_parameter_compares_as_text.py`.
