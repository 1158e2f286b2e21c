# A primary whose host loses large packets and also runs a coordinator keeps its role, and the other coordinator commits nothing. Needs root

Found by a model-run study of failures on 85d957d2.

- Severity: hang
- Trigger: rare fault
- Promise: P5, G4
- Expected: a standby takes over and writes resume within 10 s, as when the host loses all packets (the control).
- Got: no commit for as long as the fault lasts.
- Cause: a large message stalls the remote coordinator's link, and no new one opens. The open replication links still carry their small appends, so there is no
  election. A handover needs most coordinators, and the one on the faulty host still reaches the primary.

Fix: connections that can carry replication send a full-sized segment once a second ([decision](../../partial-failures.md)).

Test: `tests/regressions/links/mtu_black_hole_beside_coordinator_keeps_primary.py`.
