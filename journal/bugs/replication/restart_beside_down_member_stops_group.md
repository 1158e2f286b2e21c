# While one member is down, a clean restart of a second one stops its group until an operator acts

Found by a model-run study of failures, at release 0.5.0. For the managers, the whole cluster stops.

- Severity: outage
- Trigger: two ordinary faults
- Promise: P5
- Cause: a restarted member awaits the terms of both peers, because its disk may be old.

Fix: an absent member [leaves the voters](../../membership-model.md).

Test: `tests/regressions/replication/restart_beside_down_member_stops_group.py`.
