# A deadlock of two large INSERTs puts the data primary in an infinite loop; after the second such deadlock the group has no primary

Found by the model-run tests of the area `seeds`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: G23, L14, P5
- Expected: one of the two transactions gets 40P01 or 40001, the other continues, and every node keeps answering.
- Got: the primary uses a full core, answers nothing and outlives SIGTERM. Both transactions get 40001 after the failover.
  The same statements then hang the new primary, and the group stops.
- Cause: src/datanode/request_access.cc:154. ReleaseNewLock() releases all acquisitions since line 135, including a spilled lock that the
  other transaction restored to this owner during the wait (line 161). That grants the other's request, which does the same in return.
  The two coroutines resume each other within one turn, so no timer or probe runs. Line 221 has the same release. Simulation seed 1745.
- Repeats: 2 of 2 runs; control 0 of 2.

Fix: as in [transactions/two_transactions_commit_the_same_primary_key](../transactions/two_transactions_commit_the_same_primary_key.md). With a trace in
the unfixed code, the seeds 5695, 5709, 1745, 4980 and 8663 of `simulation_test` each restored spilled locks thousands of times. They passed
with this fix as the only change.

Test: `tests/regressions/row_locks/deadlock_of_bulk_inserts_hangs_primary.py`.
