# One commit of 16 MB of definitions blocks the event loops of another coordinator for seconds, which can abort their transactions

Found by the model-run tests of the area `residual`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14 (docs/query-execution.md allows "tens of milliseconds or more" for this step)
- Expected: a session of the other coordinator waits less than MAX_LATENCY_S, and an unrelated open transaction commits.
- Got: the session waits 2 to 7 s (2.9 s of CPU time). Beyond 2 s the coordinator's manager session expires, and the COMMIT gets 40001.
- Cause: Catalog::Decode() (src/sql/catalog/catalog.cc) has no checkpoint, and each loop calls it within 1 s of the commit. A NULL
  element of an array takes one byte, so the limit of 16 MiB per commit admits 16 million of them.
- Repeats: 6 of 6 runs; control 0 of 1.

Fix: `CatalogCache` decodes a change of over 64 KiB on a thread of its own, once per loop. Transactions and logins that need the version wait for it, and a
statement's wait can be canceled. Nothing starts provisionally or early meanwhile. `LOCK TABLE` and the steps of DDL, which decode relative to their own catalog, now do so
in a computation. The check of a sequence's privileges already did, but read the cached image after a preemption without owning it; it now takes a copy.

Cost: new transactions of the loop still wait for the decoding, about 3 s in the script.

Test: `tests/regressions/resource_limits/catalog_decoding_blocks_event_loop.py`.
