# A coordinator that starts, commits a notification and crashes within 250 ms loses it, and the listeners stay connected

Suspected from reading, and reproduced by a model-run script that pauses the manager during the commit (promise, ordinary fault).

Cause: a listener's coordinator probes an unreachable peer every 250 ms, and a publisher opened its own link only after the commit. So no link ended at the crash.

Fix: before the first commit of a notification, an event loop opens its links and awaits an answer. A peer already reports a possible loss when such a link ends. The request is a notification on a channel without a name, which older releases accept.

Cost: that commit waits for a round trip, and for up to 2 s if a peer does not answer. Such a peer's listeners learn of a loss only when the publisher returns, as for any unreachable coordinator.

Test: `tests/regressions/notifications/briefly_running_coordinator_loses_notification.py`.
