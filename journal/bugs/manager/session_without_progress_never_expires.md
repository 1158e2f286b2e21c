# An outcome that was reported as 08007 stays 'in progress', and its row locked, while a coordinator cannot receive a large reply. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, G5, B7
- Expected: the COMMIT succeeds after the 5 s that the reply needs, or its unknown outcome settles within 30 s.
- Got: the coordinator's link has slowed to 50 Mbit/s, and another coordinator commits a DDL statement of 15 MB. COMMIT then gives 08007.
45 s later the outcome is still 'in progress', and an UPDATE of the row through the healthy coordinator waits.
- Cause: each copy of an already applied batch, and each KeepSession, renews the session (src/manager/manager_primary.cc:108, 130), so one
that makes no progress never expires. The commit stays behind 8 unanswered batches (src/coordinator/transaction/manager_proxy.cc:275).
The reply never arrives because of the timeout that links/catalog_download_never_finishes.py describes.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: neither end takes a large message in transit for silence, so the reply arrives. A session also expires after 20 s without a new batch, a transfer
or a wait for the log, which `FailureDetectorTest.SessionExpiresIfItOnlyRepeatsItsRequests` forces.

Test: `tests/regressions/manager/session_without_progress_never_expires.py`.
