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

## Both designs, three runs each

e65503f sends every begin through the log, and 1708e8b removes that again. Both keep eight outstanding batches. `benchmarks/compare_versions.py` with load A
on 4 groups and 2 coordinators of 2 loops, a report every second, alternating runs of 3 s on 11 reserved cores of a shared machine. Every verdict was `pass`.
The first two tables compare 67d829a, which has overlapping snapshot reads and commits with the first standby, with the same change applied to it.

On one host, with the logs on its disk:

| Load | Begins | tps | Point read p50, ms | Transfer p50, ms | Manager group, us/tx |
|---|---|---|---|---|---|
| 50/s | Log | | 1.9, 1.8, 2.0 | 5.1, 5.3, 5.3 | 2,125, 2,128, 2,185 |
| | Read | | 1.8, 1.9, 1.9 | 4.9, 5.1, 5.3 | 2,111, 2,365, 2,573 |
| 2,000/s | Log | | 1.4, 1.6, 1.6 | 4.3, 5.1, 5.1 | 460, 376, 436 |
| | Read | | 0.5, 0.5, 0.6 | 3.4, 3.3, 3.7 | 358, 357, 357 |
| 256 connections | Log | 20,931, 20,700, 20,726 | 4.8, 5.0, 4.9 | 18.2, 18.7, 18.2 | 31, 31, 30 |
| | Read | 24,217, 22,243, 23,214 | 2.8, 3.6, 3.6 | 15.2, 17.9, 17.4 | 31, 32, 31 |

With 2 ms added to every round trip, the clients' included, and flushes of 1 to 2 ms in `/dev/shm` (`delayed_loopback --delay 1 --jitter 0
--stall-probability 0`, and the libraries `tcp_links` and `slow_flush`):

| Load | Begins | tps | Point read p50, ms | Transfer p50, ms | Packets to and from the manager group per transaction |
|---|---|---|---|---|---|
| 50/s | Log | | 11.9, 12.0, 12.2 | 41.5, 40.5, 41.5 | 5.2 |
| | Read | | 11.8, 12.2, 11.8 | 40.5, 41.5, 40.5 | 5.2 |
| 1,000/s | Log | | 12.9, 12.8, 13.3 | 42.0, 41.5, 43.0 | 3.2 |
| | Read | | 7.2, 7.3, 7.4 | 35.8, 35.8, 36.4 | 5.9 |
| 256 connections | Log | 7,581, 8,232, 6,205 | 15.5, 14.3, 19.2 | 51.7, 47.1, 62.0 | 0.5 |
| | Read | 8,601, 8,499, 8,708 | 10.5, 10.5, 10.2 | 48.6, 49.2, 48.1 | 1.7 |

At 50/s the pool is empty, so both take the log. Above that the read saves a replicated flush per transaction: 1 ms on one host and 5.5 ms here, for two to three times the
packets to the manager. It stays.

An earlier set of these runs used the shared disk in place of `slow_flush`, and other jobs spoiled it: transfer p50 at 1,000/s was 36, 97 and 37 ms with the read and 79, 39 and 37 with the log. With 256 connections
it gave 5,414, 4,042 and 5,709 tps against 6,448, 5,067 and 7,159, in favor of the log. The controlled runs did not repeat that.

**The read as first built gained almost nothing on a slow network.** On 1708e8b against e65503f, with the same delay and the real disk, transfer p50 at 1,000/s was 59, 59 and 62 ms with the read and
58, 57 and 79 ms with the log, and 256 connections gave 3,454, 3,512 and 3,389 tps against 3,690, 3,308 and 3,438. (One forwarding thread carried all packets then, and bounded the latter.) Only point reads gained:
12.0, 11.9 and 12.5 ms against 14.6, 14.6 and 20.5. On one host those two commits gave 18,421, 19,058 and 18,208 tps against 16,503, 17,705 and 16,775.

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
