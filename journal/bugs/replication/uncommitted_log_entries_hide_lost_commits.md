# A former primary's uncommitted log entries hide the loss of later commits, so its group serves half a transfer

Found by the model-run tests of the area `maintenance`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: rare fault. A data primary loses its majority under load and crashes. The other two members commit, and then lose their directories.
- Promise: G1, G3, P2 (docs/guarantees.md: "The group then stops rather than serve a part of a transaction").
The lost commit itself is outside the promises; only serving afterwards is the bug.
- Expected: the primary exits with XX001, "has lost committed writes", as it does without the load (--control).
- Got: the group serves, the total of the accounts has changed, and `cluster verify` exits with 0.
- Cause: Primary::CheckRegistration (src/datanode/primary.cc:121) compares log indexes without their terms. The former primary's log ends with
prepares that it never replicated, and the next term has reused their indexes. After its election they raise last_write_index to the manager's
committed index or above. So any loss of fewer log entries than that divergent suffix has is undetected.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: a primary logs its term once the manager's reply has shown that it has every committed write. Votes and heartbeats carry the last logged term, and the manager records it with each commit.
A primary with a lower one stops, and a commit is rejected if a primary has registered with a lower one since its vote. The term of the vote's route would give false alarms, because
a primary can vote for an inherited prepare before it has logged anything. The cost is one log record per election and a byte per vote.

Test: `tests/regressions/replication/uncommitted_log_entries_hide_lost_commits.py`.
