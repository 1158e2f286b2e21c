# An INSERT that is sent after an acknowledged ALTER TYPE ... RENAME VALUE stores another enum label than the one it names

Found by the model-run tests of the area `drivers`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: P1, C6, D17
- Expected: After 'open' was renamed to 'legacy' and a new 'open' was added, the parameter 'open' is
    stored as 'open'.
- Got: On the other coordinator, about 220 of 300 INSERTs commit 'legacy', whether they are
    prepared, unnamed or have a literal. They do not overlap the DDL.
- Cause: src/coordinator/session/protocol/extended_query.cc:34-36 parses the parameter with the
    event loop's cached catalog, before the snapshot. UpdateEnumParameters()
    (query/query_execution.cc:62) then keeps the old rank instead of parsing the text again. It
    combines the causes of data_types/prepared_statement_uses_outdated_enum and
    ddl/waiter_behind_rename_value_stores_new_label, but needs no overlap with the DDL. Unnamed
    statements and literals probably reach UpdateEnumParameters() because the event loop still
    lists the DDL's table lock.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: enum parameters and extracted literals are parsed under the catalog of the execution. If that turns out to be outdated, the statement runs again.

Test: `tests/regressions/data_types/insert_after_rename_value_stores_other_label.py`.
