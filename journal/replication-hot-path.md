# The cost of one replicated batch

Every transaction passes through the manager's log twice and through a data group's log once, so the
CPU time per batch and the number of batches matter more than bytes.

All figures are from `replication_benchmark` (one group, loopback, 200-byte entries at Poisson times,
ext4 on a virtual disk) on a 32-core EPYC virtual machine that other jobs shared (load 5 to 9). They
include the benchmark's own timer wake-ups, and exclude kernel threads.

## Where the time goes

The first version, which allowed two batches in flight:

| Entries/s | Cores | Wake-ups/s | p50 |
|---|---|---|---|
| 500 | 0.37 | 8,300 | 730 us |
| 5,000 | 1.45 | 37,800 | 797 us |
| 20,000 | 1.81 | 43,100 | 816 us |
| 200,000 | 2.22 | 35,800 | 925 us |

Ten times the entries cost 23% more. The cost is per batch, and nearly all of it is wake-ups at about
40 us each: 16 for a lone entry. Each member has five (its loop, its flush thread, the write, the
cache flush, its loop again), and the primary one or two more for the replies. Encoding and copying
are not worth tuning. The levers are fewer batches, and fewer wake-ups per batch.

## Fewer batches: pipeline only full ones

Entries leave for the standbys when the primary starts to flush them, since no commit can precede that
flush. The open question was how many uncommitted batches to allow. At 20,000 entries/s, alternating:

| Batches in flight | Cores | p50 (us) |
|---|---|---|
| Unlimited | 1.84, 1.82, 1.81 | 819, 852, 835 |
| 2 | 1.82, 1.80, 1.77 | 821, 856, 920 |
| 1 | 1.40, 1.44, 1.40 | 807, 838, 885 |

The guess was that a second batch would cut the latency by a quarter. It cut nothing: it mostly waits
for the standby's previous flush. One batch costs 22% less CPU, so that is the rule, and a further one
starts only when 1 MiB has queued up. With 64 KiB entries at 2,000/s this costs latency (p50 1.1-1.3 ms
before, 1.3-1.5 ms after) and still saves 9% of the CPU.

Between machines, an entry waits half a batch on average for the one before it. The estimate was 0.3 ms
per log. It was about 1 ms, and [batches are now pipelined there](replication-latency.md).

## Fewer wake-ups: flushing on the standby's loop (rejected)

A standby has no clients, so it could call `fdatasync` on its event loop and save two wake-ups. With
two batches in flight it gave 1.54, 1.58 and 1.52 cores against 1.82, 1.80 and 1.77, and a p50 of 605,
674 and 695 us against 821, 856 and 920.

But a loop in a flush answers no heartbeat. When members share a disk and it stalls for 1.4 s, both
standbys fall silent, the primary steps down, and every open transaction of the group aborts. With a
flush thread the same stall only delays commits (`KeepsItsPrimaryWhenAllDisksHang`). The alternative is
the commit "Flush a standby's log on its event loop", and the commit after it removes it.

## The flush itself

1 KiB writes into a zero-filled file, two runs of 2,000:

| Method | Time (us) | CPU (us) | Wake-ups |
|---|---|---|---|
| `pwrite` + `fdatasync` | 127, 143 | 52, 51 | 2 |
| `O_DIRECT` + `fdatasync` | 120, 134 | 43, 42 | 2 |
| `O_DIRECT` + `O_DSYNC` | 110, 133 | 37, 43 | 2 |
| io_uring, `O_DIRECT` + `O_DSYNC` | 196, 177 | 36, 36, plus a kernel thread | 1 |
| io_uring, buffered | 196, 223 | 90, 111 | 4 |

Direct I/O would save about 10 us of the 240 that a member spends per lone entry, and needs aligned
frames and a fallback for file systems without it. io_uring would replace the flush thread, but is slower
here and is disabled in many containers. Plain `fdatasync` stayed,
until [a measurement with 195 logs](replication-latency.md) reversed that.

A suspicion that did not hold: zero-filling in large writes makes the kernel use large folios, and
`/proc` then charges 64 KiB or 1 MiB per 1 KiB flush. The time per flush barely moves (124 to 144 us).

## Idle

65 groups (195 members, as threads of one process) use 0.17 cores and 2,000 wake-ups/s. A member has
one timer, which is restarted only when a deadline moves earlier. Each starts with one 256 KiB segment.
