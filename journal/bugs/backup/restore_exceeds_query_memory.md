# A restore into a cluster with the source's settings fails with "out of memory"

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: O20, O21
- Expected: the restore loads every row, if necessary with fewer or smaller concurrent COPYs.
- Got: "the restore is incomplete; repeat it on a new cluster". With query_memory_mb = 512, the
smallest default, that took 8 tables of 600,000 rows.
- Cause: each of the 8 jobs loads a chunk in one COPY, which keeps a pending check for every row of a
DEFERRABLE unique constraint, and src/backup/restore.cc:22 neither retries 53200 nor splits a chunk.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a chunk that fails with 53200 is repeated alone, and then in halves. 40P01 is retried too.

Test: `tests/regressions/backup/restore_exceeds_query_memory.py`.
