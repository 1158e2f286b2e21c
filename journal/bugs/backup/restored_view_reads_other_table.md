# A restore exits with 0, but a view that compares two tables of one name returns other rows

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: O17, O19, C3
- Expected: the restored view lists payment 1, which the bank has not confirmed, as the source does.
- Got: it is empty after ADD COLUMN or a rename of the table or its schema. If both tables are in one
FROM clause, every backup fails instead: table name "payments" specified more than once.
- Cause: RemoveStaleQualifiers() (src/sql/parser/tokens.cc:119) shortens `ledger.payments.id` to
`payments.id`, which the inner `bank.payments` captures. src/sql/catalog/format.cc:99 adds the alias
`payments` without checking that it is unique. pg_get_viewdef() and pg_dump use the same text.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the binder reports which relation each qualifier denotes. A relation that needs an alias gets a unique one if its name is
ambiguous, and its qualifiers are replaced. A stored view now matches `schema.table.column` only by the written schema, since two
schemas can swap names. `tests/cluster/test_random_round_trips.py` covers other forms.

Test: `tests/regressions/backup/restored_view_reads_other_table.py`.
