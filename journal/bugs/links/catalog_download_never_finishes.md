# A coordinator that needs over 2 s to download the catalog never serves after its restart, and blocks DDL on the other coordinators. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, O12, G5
- Expected: with 20 MB of definitions, 2 event loops and a 100 Mbit/s link, the coordinator serves about 4 s after its restart.
- Got: it accepts no login within 45 s, and keeps its link saturated. ALTER TABLE on the healthy coordinator waits meanwhile, because the
sessions of the restarted one stay alive and never acknowledge the table lock. Each loop downloads its own copy.
- Cause: the catalog is one message (src/manager/replies.cc:18), and only a complete message stops the reply timer, whose maximum is 2 s
(src/rpc/primary_link.cc:55-64). Each timeout discards the partial reply, sends KeepSession and requests the whole catalog again.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: the reply timeout starts again while part of a large message arrives or leaves.

Test: `tests/regressions/links/catalog_download_never_finishes.py`.
