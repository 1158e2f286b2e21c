# Begins without the log, and pipelined batches

## Problem

After the row cache and the new event loop, 256 pgbench clients got 24,000 tps from 11 of 32 cores,
and 44,000 with the data on tmpfs. So the bound was latency, and half of it was flushes. Fifteen logs
share one disk, which gives about 22,000 flushes a second in all, 0.67 ms each. A begin waited for
the proxy's outstanding batch, then for the log's outstanding flush, then for its own: about three
flush times. A transaction pays that 1.6 times on average.

## What did not help

`compare_with_postgres.py --only snapshard --duration 6 --warmup 3`, 1,024 clients, 4 loops per
coordinator, an otherwise idle 32-core virtual machine. One run each; three unchanged runs gave
48,142, 53,906 and 52,720 tps at 281, 259 and 265 us of server CPU.

| Change | tps | Server us/tx | Verdict |
|---|--:|--:|---|
| Poll for 200 us before sleeping | 54,015 | 323 | More CPU. At 256 clients 26,556 against 23,563 tps, for 36% more CPU |
| `SCHED_IDLE` for scans in place of nice 10 | 53,237 | 254 | Noise |
| Reno in place of BBR on our sockets | 53,696 | 260 | Noise |
| Commit after the first standby | 54,369 | 263 | Noise: on one disk the three flushes end together |
| At most 24 sockets per turn | 52,469 | 268 | Noise |
| Transparent huge pages | 50,471 | 272 | Noise. The guess was that nested paging made TLB misses costly |

These were temporary switches, and none was committed.

## The two changes

**A snapshot becomes a read.** The proxy asks the primary for its state and a standby for its term,
in parallel, and takes an ID from a pool that earlier batches have filled. The log path remains for
low rates and as the answer to every failure, so the read needs no recovery logic of its own.

- Having the primary confirm its term with a heartbeat round would need no link to a standby, but
  takes two round trips in sequence. It was not built.
- Comparing terms is not enough. A replaced member that is still running never hears of a later
  election, and with the old primary it would confirm a stale state. The same holds with the roles
  swapped. So both report the member generations that they know, and these must be equal.
- Every ID passes through the pool, also on the log path. That removed the code that aborted the IDs
  of cancelled begins, and keeps the IDs of one connection increasing.
- The price: IDs of different loops are no longer ordered in real time, and unused IDs lengthen the
  list by about 25 ms of demand. Below 80 begins a second per loop the pool stays empty.

**Up to eight batches are outstanding.** A commit no longer waits for the previous batch's reply. The
manager keeps each session's last eight results for resends. The extra batches mostly share a socket
write with the snapshot read of the same turn.

## Each gain by itself

The same command with `--warmup 4`, 4 loops per coordinator:

| Clients | Snapshot read | Batches outstanding | tps | p50 ms | Server us/tx |
|--:|---|--:|--:|--:|--:|
| 256 | no | 1 | 22,955 and 24,675 | 11.3 and 10.6 | 514 and 474 |
| 256 | no | 8 | 29,600 | 8.7 | 454 |
| 256 | yes | 1 | 40,897 | 6.6 | 379 |
| 256 | yes | 8 | 44,624 and 42,128 | 5.8 and 6.1 | 361 and 372 |
| 1,024 | no | 1 | 58,207 | 15.9 | 249 |
| 1,024 | yes | 8 | 68,272 | 13.4 | 226 |

These are one or two runs each, not three. A second unflushed log batch on top gave 39,011 tps at 256
clients: more flushes slow the shared disk for everybody.

## Event loops per coordinator

With both changes, two coordinators on the same 32 cores as everything else:

| Clients | 4 loops | 6 loops | 8 loops |
|--:|--:|--:|--:|
| 256 | 44,624 tps, 361 us | | 36,247 tps, 466 us |
| 512 | 59,033 tps, 271 us | 51,877 tps, 326 us | |
| 1,024 | 68,272 tps, 226 us | 74,047 tps, 233 us | 66,907 tps, 265 us |

(At 512 clients the two runs used 8 and 16 pgbench threads.) A loop that sleeps costs a wake-up, and
more loops mean smaller batches. The default beside data nodes went from half of the cores to a third.

## A spurious expiry

Found by the fault check on a saturated machine. A batch that took 250 ms made the proxy try the other
members; the manager took the closed link for a crash, and expired the session 500 ms later. The
timeout is now 1 s on a link that has answered before, and the proxy says that it is alive before it
closes.
