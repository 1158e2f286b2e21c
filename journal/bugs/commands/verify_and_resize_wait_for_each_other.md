# `cluster verify` during a resize keeps that resize from ending for its whole --timeout, by default 120 s, and then always fails

Found at 3f5e11b6 by a model-run tester of the operator's tools (promise, plain use).

Result: the resize "waits for the transactions that began before the switch" until the command gives up. That then exits with 1, and prints that each member "could not be checked: groups are being added or removed, or have been since the snapshot".

Cause: VerifyDatabase() (src/verify/verify.cc) keeps its snapshot while MemberScanner repeats the refused scans. The refusal is permanent for a snapshot from before the switch, and the purge waits for that snapshot.

Fix: the command releases its snapshot when the manager or a member reports a resize, and tries again with a new one for up to `--timeout` seconds. Cost: the check of the current database starts again.

Test: `tests/regressions/commands/verify_and_resize_wait_for_each_other.py`.
