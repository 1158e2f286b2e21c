# One crash and restart of a data primary aborts a long read-only report with 40001

Found by the model-run tests of the area `history`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: ordinary fault
- Promise: G7, B4
- Expected: the report survives the failure of one node and returns its total.
- Got: 40001 "lost the connection to the primary of group 0", 30 to 40 s after the restart.
- Cause: the group returns its primary to the restarted member 0 by itself (src/replication/primary_placement.cc).
src/coordinator/transaction/fragment_stream.cc:245 counts that planned handover as a second lost primary, and an aggregate has sent
no row that would reset the count (line 215), so primary_losses.h:18 stops the resending.
- Repeats: 4 of 5 runs (2 of 2 since the report was lengthened); control 0 of 2.

Fix: a primary that hands over or steps down says so on its links, and does not count as lost. A loss is also forgotten after 30 s, so a report
survives any number of failures that are further apart. A statement that itself crashes a primary after more than 30 s is therefore repeated until it
is canceled.

Test: `tests/regressions/transactions/one_crash_aborts_long_report.py`.
