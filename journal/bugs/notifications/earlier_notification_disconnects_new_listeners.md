# Listeners on a newly added coordinator are disconnected for up to 5 s after a NOTIFY that preceded it

Found by a model-run tester of recent changes (promise, rare use). It follows the fix of
[missed_reload_loses_first_notification](missed_reload_loses_first_notification.md): 78f3819f and 3f5e11b6 keep the listener.

- Symptom: a NOTIFY commits, every host reloads, and the new coordinator starts. Each LISTEN there then ends with `57P01`, although no node has failed and no notification is lost.
- Cause, from the code: `AddMonitoringLink()` compares the peer with `notified_indexes_`, which only the next notification updates, and not a `reload`. The comparison ends 5 s after the last notification.

Fix: the guess by time is gone. A `LISTEN` commits only after each peer has answered its monitoring link, or counts as unreachable, so a publisher always has the link of a listener that it omits.

Cost: the first `LISTEN` of an event loop waits for a round trip, and for up to 2 s if a peer does not answer. A later answer disconnects the listeners, as does any return of a peer.

Test: `tests/regressions/notifications/earlier_notification_disconnects_new_listeners.py`.
