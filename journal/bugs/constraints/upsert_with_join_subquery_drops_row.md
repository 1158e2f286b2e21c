# A multi-row upsert whose DO UPDATE has a correlated subquery with a join succeeds, but one proposed row is not stored

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: plain use
- Promise: Q1, Q6, Q13
- Expected: INSERT 0 6: row 201 renames the owner of 'e1', so row 202 has no conflict and is inserted.
- Got: INSERT 0 5 without an error, and row 202 is missing.
- Cause: src/sql/planner/subquery_batching.cc:117 puts a Sorted Aggregate between the conflict search and the writes. It reads
  past the batch boundaries of SplitBatches (modification_nodes.cc:293), so row 202 finds its conflict before row 201 is
  written. src/sql/executor/write_operators.cc:226 then discards it as a second update of one row.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: above `SplitBatches`, a correlated subquery with an aggregate is not joined in batches, but runs once per row.
`tests/sql/cases/write_order.sql` covers the other forms of subqueries too.

Test: `tests/regressions/constraints/upsert_with_join_subquery_drops_row.py`.
