# Two crashes of a group's primary within 30 s abort a long read-only report, although the first member has recovered in between

Found by the model-run tests of the area `remainders`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: rare fault
- Promise: G7, B4 (docs/query-execution.md states this limit, L15)
- Expected: the report continues on the third primary until the script cancels it.
- Got: 40001 "lost the connection to the primary of group 0".
- Cause: PrimaryLosses (src/coordinator/transaction/primary_losses.h) cannot distinguish unrelated crashes from those that the statement
  causes, and an aggregate returns no row that would reset the count.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: repeated losses delay the statement instead of failing it: by 2, 8, 30 and then 60 s, and the retry of a whole transaction by at most 10 s.
The error is still 40001 if the group then has no primary for 30 s. A coordinator cannot tell which crashes a statement has caused. So a read
that does crash primaries now repeats that once a minute until it is canceled, and a whole transaction up to five times instead of twice.

Test: `tests/regressions/transactions/two_crashes_abort_long_report.py`.
