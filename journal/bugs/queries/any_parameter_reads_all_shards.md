# = ANY($1) on an integer distribution column scans the whole table on every shard if $1 is a numeric array

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q17
- Expected: a key look-up on one shard, as for a numeric scalar parameter or a numeric array literal.
- Got: "Remote on all 3 shards" with a table scan.
- Cause: src/sql/planner/key_conditions.cc:101-103 converts numerics to integer keys only if the array is written out.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: an internal function rounds the elements at run time, and the original condition stays as a filter.
`tests/sql/cases/access_paths.sql` checks the rows for fractions, NaN and large values.

Test: `tests/regressions/queries/any_parameter_reads_all_shards.py`.
