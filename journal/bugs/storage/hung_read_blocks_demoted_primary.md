# If a primary's table files hang while one standby is down, the group stops although two members can write their logs

Found by the model-run tests of the area `stalls`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G4
- Expected: the primary hands over and continues as a standby, so the statement finishes on its successor.
- Got: the statement still waits after 25 s.
- Cause: ~Primary() joined its read threads on the event loop, so the demoted member neither voted nor acknowledged an entry.
  For that reason, a hung scan caused no handover at all while a standby was down.

Fix: the read and scan threads belong to the member (`ReadWorkers`). A demotion abandons the requests on them, and keeps only their `PrimaryContext`
until the reads end. A checkpoint is installed only after that. While such a read lasts, the member reports itself as stalled.
A scan that has completed no read for 4 s causes a handover also while a standby is down.

Cost: a standby has six idle threads.

Test: `tests/regressions/storage/hung_read_blocks_demoted_primary.py`.
