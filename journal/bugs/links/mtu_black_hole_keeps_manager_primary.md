# A manager primary whose host loses full-sized packets keeps its role, and no transaction commits

Found by a model-run tester of the core. A recorded history on three hosts had no commit for 27 s, the whole fault, which began at the switch of a resize. The test needs no resize,
and its docstring has the promise, the symptom and the cause. The fix of [mtu_black_hole_stops_group](mtu_black_hole_stops_group.md) keeps new links from opening, but not open ones from carrying small messages.

Cause, confirmed with `ss` and the logs: before the fault, the primary had only its replication connections with the standbys. A standby opened its link for
`ReportRedirectedNodes` at the first redirect, and that handshake failed throughout the fault. The primary received no report, and expired all sessions after 2 s.

Fix: each manager keeps a link to both others from its start, whatever their roles, so the reports pass wherever small log entries do. The rule for a handover is unchanged.
The outage is 2.1 to 2.4 s. It costs six idle links with their heartbeats, and one connection attempt a second to a member that is down or is a standby of an older release.

Limits, from reading: a report with some hundred nodes fills a packet, and would be lost too. So would the reports of a link that had not opened when the fault began.
Sending them on the replication link would cover both, but needs a new message and cluster version.

Test: `tests/regressions/links/mtu_black_hole_keeps_manager_primary.py`.
