# If two members lose their data, and one returns with a copy from a time when the third was no voter, they elect a primary without the third

Found by a model-run review of [the fencing](../../changed-fault-tests.md#the-fencing). Release 0.5.0 awaits the third, and recovers.

- Severity: long wait
- Trigger: three faults
- Promise: G3
- Expected: the two wait for the third, and the group serves all commits.
- Got: their primary exits with XX001, and the third can fail a check in `raft_standby.cc` when it gets that primary's entries. The managers do the same. With both directories emptied, the group recovers all commits.
- Cause: the most current log among the two names the awaited voters (src/replication/raft_voters.cc), and it is older than the third's return.

Open: the two have the states of an empty restart beside an absent third member, which must not wait.

Test: `tests/regressions/replication/two_old_disks_elect_without_third.py`.
