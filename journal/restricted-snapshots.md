# Data primaries without deltas

## Problem

Every data primary mirrored the manager's list, so it received and applied every delta of the cluster. [Trimming the overlap](main-job.md#deltas) left 16 bytes per
group in each request. At 256 groups a transaction sent 4.8 KB to its groups, of which 135 bytes were its own.

## Options

Figures are from `scale_benchmark`: the production code in the simulator, one host per group, 450 pipelined transactions a second per group, and a coordinator with
2 loops per 15 groups. They count what crosses hosts, without TCP's acknowledgements. A simulated round trip does not grow with the packet rate.

| Design | Bytes per transaction, coordinator to data, at 16, 64 and 256 groups | Packets per second from the manager to the data hosts, at 16 and 64 |
|---|---|---|
| Coordinators forward the last deltas (before 364f159) | 228, 873, 4,839 | 64, 441 |
| The manager feeds each data host (285fdab, removed in 2df8f13) | 120, 127, not run | **17,700, 76,000** |
| **Chosen: only the IDs that concern the group** (364f159) | 116, 123, 135 | 64, 441 |

The feed is simple, and a request never asks for anything. But it costs 1,200 packets a second per data host, on the one machine that every transaction
passes, and those machines carry about 40,000. Pacing would turn that into delay for every request. A tree of relays would spread the packets and add its depth
to that delay; it was not built. With 64 groups of real processes on one busy machine, at 8,000 transactions a second, the manager's primary took 58 and 67 us per
transaction with the feed, and 36 us without it. The other runs of that series did not sustain the rate, so their CPU times compare nothing.

On the reference layout, a coordinator's output fell from 17 MB/s to between 2 and 4.

## How the chosen design came about

[The data node's README](../src/datanode/README.md#snapshots) has the rules. The hard case is a writer that has voted and has no decision yet: only the manager's list says whether it
had finished at the reader's version.

- **Wait for its decision.** An early prepare can stay undecided for half a second, and a reader must not wait for a client.
- **Let the deltas name each commit's groups**, so that a coordinator can forward one group's part. It is exact, but it doubles the deltas, and the manager's output is what still grows.
- **Ask the coordinator at each such read.** A plan reads a row before it locks it, so every transfer on a contended row would pay a round trip.
- **Chosen: assume that it is in flight, and check before the first chunk.** A writer then waits for the lock, which brings the decision. Only a plain read asks.

A read could also send its assumptions with its result, and be repeated if the coordinator finds one wrong. That saves the round trip, and needs a second way to resend a request.
By arithmetic under 1% of load A's reads meet such a writer, so it was not built. A scan of a busy table nearly always asks once per group: the reference layout showed 2,000 queries a second
with its report repeating, and 8,500 under Zipf 0.99.

**The first tests proved little.** No older transaction was open, so `xmin` alone decided each case. A mutation that went undetected showed it.

## Decisions as messages, or from the deltas

f17874f adds the aborted IDs to the feed, and drops the `Decide` of a commit. 2df8f13 removes it.

| 64 groups | Packets per transaction: coordinator to data, manager to data | Transfer p50, p99, ms |
|---|---|---|
| **Messages** | 2.06, 0.01 | 23, 40 |
| From the deltas | 1.26, 2.68 | 23, 38 |

It saves a coordinator 0.8 packets, and releases locks one hop sooner. It needs the feed, which costs the manager three times as many. Messages stay.
Its first version dropped the outcomes of a whole step when one was not in the manager's memory, and its p99 was 400 ms: a lost decision is found only by a heartbeat.
