# While DNS answers take 3 s, writes never resume after a data primary's host is lost, although every name resolves and no address has changed

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: rare fault
- Promise: P5
- Expected: writes resume within 10 s. (With a lost first name server, glibc's default delay is 5 s for each lookup.)
- Got: no write succeeds for 45 s, when the script stops. With immediate answers, writes resume within 2 s.
- Cause: src/net/tcp_stream.cc:73 resolves the name again for each connection attempt, and keeps no earlier result. The link's silence limit of
2 to 2.5 s includes that lookup, so each attempt is closed before its answer arrives, and the answer is discarded.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: a process connects to the last known addresses of a name, and refreshes them in the background. A node resolves all hosts when it starts or
reloads. After an address has changed, one attempt goes to the old one, which can cost 2.5 s.

Test: `tests/regressions/links/slow_dns_prevents_failover.py`.
