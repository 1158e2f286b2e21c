# While a new group is down during its copy, the failover of a source stops writes for over 10 s

Found at 3f5e11b6 by the model-run tests of the area `resize` (hang, rare fault). The test's docstring has the promise, the symptom and the cause.

Fix: the hold also passes an export, at once, when the held commits have 2 million versions that a promotion would index. A commit counts with at most 512, because a promotion defers larger ones.
The limits apply to each export, so one target's outage no longer restarts the copies to the others, and an export that has been given up holds no further commits. After a failed scan, batches still carry commits.

Writing held commits back, and keeping them only for the export, would need no such limit. It was not built: a member of 0.4.0 that installed such a checkpoint would omit them from its export.

Cost: with small rows, a copy starts again after about 50 MiB of commits during an outage of its target, instead of 256 MiB. During a resize, each member of a source decodes up to 512 keys of each commit.

Test: `tests/regressions/resize/export_backlog_delays_failover.py`.
