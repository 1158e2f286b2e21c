# After an UPDATE that renumbers primary keys, queries through a global unique index miss rows that have a NULL key column

Found by the model-run tests of the area `rows`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q13, D14, P1
- Expected: with UNIQUE (customer_id, closed_on), WHERE customer_id = 7 finds all 10 rows after UPDATE ... SET id = id - 1.
- Got: it finds 8 rows, permanently (3,767 of 5,000 in a larger table), and `cluster verify` reports the missing entries.
- Cause: src/sql/planner/row_changes.cc:212-215 deletes and inserts global entries batch by batch. An entry with a NULL ends
  with the row key, so one row's new entry can equal another row's old entry. write_operators.cc:26 ignores the duplicate
  insertion, and a later batch then deletes the entry.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: an insertion that finds its entry present writes it again, and a deletion skips an entry that the current command has written. A
command never changes a row that it has written, so such an entry always belongs to a new row, whatever the order of the batches.
`tests/sql/cases/distributed_writes.sql` has a case with 3,000 rows.

Test: `tests/regressions/constraints/key_update_loses_global_index_entries.py`.
