# Three tests failed although no promise was broken

Found by model-run searches of seeds, and by runs of the unit tests.

## "P5: a row stays locked" in the SQL simulation

The last transaction locks all rows, and had 10 s to commit. In seed 729 of 2836d27 it had its 206 locks after 0.07 s, and had logged 374 of 412
prepare parts at the deadline: that seed has a `prepare_part_size` of 4 bytes, and 27 ms per log entry. The failure rate rose from 2 in 22,000 seeds to about 1 in 1,000
when a lock and its marker began to take separate parts once a part is full. That doubles the parts at such sizes, and changes nothing at the real 256 KiB.

Fix: with the real part size, the check is unchanged. With a reduced one, 16 concurrent whole transactions must lock all rows and commit within the same 10 s,
which is possible because their parts share log entries. The single transaction follows, with 30 ms more per lock: only keys over 1 MiB still take two parts, but the old check took up to 8.4 s of its 10. [The old check has since been restored](../../loosened-checks.md). A first fix sent `COMMIT` separately
and gave it that allowance; an independent review rejected it as weaker.

## "real time: ... the last was complete before the first was requested"

The checker required a transaction's snapshot to precede the end of its connection. In seed 1296 of 2836d27, an autocommit `UPDATE` lost its connection
while it followed another writer of its row. Both then committed, in order. Its outcome was unknown and it had returned nothing, so the guarantees allow that.

Fix: only for an unknown outcome without any result, the snapshot's deadline is that of the commit.

Test: `SqlHistoryTest.SnapshotFollowsALostConnectionOnlyWithoutAResult`.

## `ComputationTest.AllComputationsShareTheBudgetOfATurn`

Only 55 of its 2,000 computations were unwound. Load was the wrong guess: 300 runs at a load average of 90 passed. Under `ulimit -v 4000000`, `rpc_test` fails with
the same count, because only 55 stacks of 64 MiB fit. The other computations rightly fail with 53200. CI sets no such limit.

Fix: the test asserts that each computation has started, and names the limit.
