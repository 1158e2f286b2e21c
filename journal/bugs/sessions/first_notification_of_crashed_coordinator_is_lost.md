# The first notification of a coordinator that crashes is lost silently

Found by reading the code.

- Severity: promise
- Trigger: a coordinator that has published no notification yet crashes between sending a commit and publishing its notification.
- Promise: Q1
- Expected: each listener gets the notification, or is disconnected and polls.
- Got: the transaction commits, and listeners receive nothing.
- Cause: notifications are not part of the commit record. A coordinator learns of a possible loss only from the end of a link that has carried one.

Fix: from its first `LISTEN` on, a loop keeps a link to each other coordinator. It disconnects its listeners when one ends, and again when it is restored.
A coordinator that starts and fails between two connection attempts is therefore reported only when it returns.

Test: `tests/regressions/sessions/first_notification_of_crashed_coordinator_is_lost.py`.
