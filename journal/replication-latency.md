# Replication between machines, and 195 logs on one disk

On separate machines a commit took 28 to 32 ms, though a flush took 1 to 2 ms and a round trip 2 to 4. It passes through two logs. In each, an entry
waited for the previous batch's round trip, and then for the slower standby.

All figures are from 11 reserved cores of a 32-core virtual machine, whose other cores and whose disk were busy with other jobs. Runs alternated.

## Reproducing it

The kernel has no netem. `delayed_loopback` routes 127.0.0.1 through a TUN device, so real TCP runs over it and its acknowledgements are counted. By default
each direction takes 0.5 ms plus an exponential 0.5 ms, and a connection stalls for up to 25 ms during 2% of the time. `libslow_flush.so` adds 1 to 2 ms to a flush.
Stalls are independent per connection. A real machine that loses its CPU stalls all its connections, so the model favours using the faster standby.

```sh
delayed_loopback -- env LD_PRELOAD=benchmarks/replication/libslow_flush.so replication_benchmark --dir /dev/shm/d --groups 4 --rate 800 --seconds 4
```

| Standbys awaited | Next batch starts | p50, ms | p99, ms | Packets per entry |
|---|---|---|---|---|
| Both (before) | After the commit | 7.6, 7.7, 7.4 | 18.5, 18.7, 18.0 | 1.0 |
| First | After the commit | 6.5, 6.4, 5.8 | 11.2, 11.3, 9.2 | 1.3 |
| Both | After 0.5 round trips | 6.2, 6.2, 5.9 | 14.8, 14.3, 13.5 | 2.7 |
| **First** | **After 0.5 round trips** | 5.3, 5.5, 5.3 | 9.0, 9.4, 9.3 | 2.7 |
| First | After 1 round trip | 5.2, 6.2, 5.6 | 8.0, 10.8, 10.5 | 2.5 |
| First | After 1.5 round trips | 5.9, 5.4, 5.4 | 10.9, 9.5, 9.8 | 2.0 |

By itself, [the first standby](standby-quorum.md) gains 1.3 ms at p50 and 8 ms at p99, and pipelining gains 1.5 and 4 ms. About 4.3 ms of the 5.3 are the model's
floor: the faster of two round trips, a flush, and half a flush of queueing.

**Packets were not cut: they rose.** The plan was to drop messages that carry only a commit index, to send heartbeats only on idle links, and to send before the local flush.
The code already did all three. A batch is four packets, so the only lever is the number of batches, and that is what pipelining spends. With two appends in flight, 17% of the
packets are also bare acknowledgements, against 2%. In a whole cluster at 1,000 transactions/s per group, all packets rose by 15%.

That can lose. The first version of the delay tool had one thread, which saturated at about 50,000 packets/s, much like a machine's tunnel. With all traffic of 4 groups through it, transfer p50 was
80 ms before and 176 ms after (one run each). A group now sends and receives about 2,100 packets/s for its log instead of 760. With 8 members on a machine that is 11,000 instead of 4,000, of 45,000.
Intervals of 1.5 round trips would save a quarter of them here, but would not pipeline at all where flushes are fast.

## When to pipeline

On one machine pipelining costs 22% more CPU and gains nothing ([earlier](replication-hot-path.md)). A busy machine also has slow batches, so their duration cannot tell the cases apart.
A standby therefore echoes the primary's send time plus the time for which it held the request. The estimate follows a lower sample at once and a higher one by 1/64, so it stays near the network's
minimum. From 0.5 ms on, batches are pipelined.

Sending each entry at once, without waiting for the primary's disk, was not built. The entry would queue behind the standby's flush for as long, and cost two packets of its own.

## Direct I/O

Threads that each append 700 bytes to a zero-filled file and flush it, three runs of 2 s:

| Threads | `pwrite` + `fdatasync`: per second | CPU, us | `O_DIRECT` + `O_DSYNC`: per second | CPU, us |
|---|---|---|---|---|
| 1 | 2,123, 5,357, 5,158 | 112, 68, 71 | 4,142, 5,640, 5,744 | 67, 64, 62 |
| 15 | 18,351, 16,279, 17,691 | 101, 115, 104 | 19,181, 17,014, 22,221 | 95, 106, 76 |
| 195 | 15,335, 15,919, 15,167 | 204, 202, 203 | 24,782, 23,240, 24,147 | 105, 108, 96 |

The earlier verdict, that it saves only 10 us, came from one thread. Blocks of 512 bytes were no faster than 4 KiB. The feared change of the format was not needed: the file keeps
its last partial block in memory and writes it again, as the page cache did. The log no longer passes through the page cache, so a catch-up and a restart read it from the disk.

`replication_benchmark --seconds 3` on loopback and the real disk, p50 in ms:

| | Before | First standby | And direct I/O |
|---|---|---|---|
| `--groups 65 --rate 800` | 16.4, 20.2, 22.7 | 15.5, 15.4, 20.0 | 11.6, 12.6, 12.4 |
| Its p99 | 46, 108, 70 | 41, 33, 45 | 27, 31, 25 |
| `--rate 300`, mostly lone entries | 1.49, 1.47, 1.43 | 1.21, 1.17, 1.38 | 1.46, 1.42, 1.15 |

A lone entry gained little, and nothing from direct I/O. It still takes 16 wake-ups, 6 of them in sequence. Two per member are the disk's write and cache flush. The other two could go only with a flush on the loop
or with io_uring, and [both were rejected](replication-hot-path.md).
