# idle_in_transaction_session_timeout ends a client that reads a large result without a pause

Found by a model-run reading of the code's assumptions about sockets.

- Severity: needless failure
- Trigger: plain use, with the lower timeout that docs/guarantees.md recommends
- Promise: C10
- Expected: all rows, as in PostgreSQL 15. docs/clients.md applies the timeout only while a client does not read its results.
- Got: the connection ends after the timeout, without an error message, while the client reads 100 KB/s.
- Cause: SessionState::WaitForClient() runs the timeout until the stream has drained, and TcpStream writes again only at EPOLLOUT. Linux reports that
only once a third of the send buffer is free, and that buffer grows to 4 MiB. The bytes that the client takes meanwhile do not restart the timeout.

On loopback, COPY TO with psycopg at 1,000 rows of 100 bytes a second was ended by a timeout of 10 s too. With an MTU of 1,500 or 9,000 on loopback, it showed in 2 of 5 runs, probably because the send buffer can stay smaller. A real network was not measured.

Fix: if the timeout expires while the socket refuses output, it counts from the kernel's last transmission of data (`TCP_INFO`). A further extension
requires that the unacknowledged bytes have changed, so retransmissions to a client that does not read extend it only once.
Cost: two system calls at such an expiry. A reader must still open its receive window once within the timeout.

Test: `tests/regressions/sessions/idle_timeout_ends_steady_reader.py`.
