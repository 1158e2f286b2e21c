# A primary hands over although the standbys' hosts are as overloaded as its own

Found by `test_writes_resume_after_the_loss_of_a_zone` in CI: five transfers got 40001 with no fault in place. The primary's log said that its round trips were much slower than those between the standbys.

- Severity: needless failure
- Trigger: all hosts of a group have no idle CPU
- Promise: O10
- Cause: a primary and its host's relay run more often than a standby, and so wait longer for a CPU. `PrimaryPlacement` took that for a slow host.
- Repeats: 4 of 8 runs beside 32 busy processes; 0 of 8 with the fix.

Fix: standbys report how much of their host's CPU time is used. If both hosts are as busy as the primary's, its own waits for a CPU excuse a part of its round trips.
That needs cluster version 5. [The design notes](../../primary-placement.md#equally-contended-hosts) have the measurements and the cost.

Tests: `HostLoadTest.CpuWaitsThatASuccessorWouldInheritAreNotDegradation`, with the latencies of those runs, and `CpuWaitsDoNotExcuseRetransmissionTimeouts`. The fault test is unchanged.
