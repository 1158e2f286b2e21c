# Two transfers that got 08007 stay in progress, and keep their rows locked, on a healthy cluster

Found by the model-run tests of the area `record`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, B7
- Expected: both outcomes settle within 30 s after the faults have ended.
- Got: both are 'in progress' after 35 s. A coordinator had reconnected to a data primary just after
  the managers were paused for 15 s.
- Cause: a request that is queued for a closed link (src/coordinator/transaction/group_client.cc:23)
  is not a participant, so ResumePausedRequests() (contended_requests.cc) passes locks on before
  the transaction has all of them. The two transfers become each other's predecessors. Only
  ManagerProxy::Commit() aborts a deferred commit, and it does not after 08007.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: `Attempt::unsent_request_count` counts the locking requests that wait for a link, and no lock is passed on while there is one. A commit with
predecessors is also aborted after 08007.

Test: `tests/regressions/transactions/commit_cycle_never_settles.py`.
