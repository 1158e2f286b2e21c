# A healthy data primary hands over after a failover of the manager

Found by: CI and a model-run repetition of `test_the_promises_hold_under_faults[networks-and-disks]`, which failed in 1 of 40 runs.

Symptom: after `isolate_with_coordinator:manager_primary` had ended, the new manager primary handed back within 0.9 s. 10 ms later a data primary
without a fault handed over with "most coordinators cannot reach it", and a write through the healthy coordinator got 40001.

Cause: four mistakes in src/manager/failure_detector.cc. The log of the failed run does not show which of the last two moved the manager.

1. `IsUnreachable()` counted only the sessions that the new primary had heard from, so one report was a majority.
2. A coordinator that returns from an isolation reports every group as unreachable until it has reconnected, and that report counted at once.
3. `IsBetterConnected()` took a single redirect, which is part of every search for the primary, for proof that the node was cut off.
4. It counted data nodes and not groups, so the probes of two standbys outvoted their primary.

Fix: all live sessions count, a report counts after 2.5 s of continuous contact, a redirect counts once it is repeated after 0.5 s without a contact,
and a group counts once. A manager primary that no coordinator reaches hands over up to 0.5 s later. A data primary that none reaches hands over no
sooner than 2.5 s after a manager failover.

Tests: tests/unit/manager/failure_detector_test.cc has one case for each mistake; all four failed before the fix.
