# A coordinator that missed a `reload` silently loses a notification that directly follows the first LISTEN on the new coordinator

Found by a model-run tester of the fix of `missed_reload_loses_notifications`, by omitting the delay between LISTEN and NOTIFY. It is a remainder of that bug, which 3f5e11b6 has.

Cause: LISTEN returns before the monitoring link of its loop is established, so the publisher has no link to close.

Fix: a `LISTEN` commits only after that link has been answered. The first fix, which closed new links for 5 s after a notification, [disconnected listeners needlessly](earlier_notification_disconnects_new_listeners.md).

Test: `tests/regressions/notifications/missed_reload_loses_first_notification.py`.
