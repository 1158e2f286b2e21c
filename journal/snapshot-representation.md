# How a snapshot is stored and moved

## Problem

Every data primary and every coordinator loop follows the in-flight list: about 80 copies at 64
groups. Whatever one copy costs per transaction is paid 80 times. Scan threads read snapshots while
the transaction thread applies later deltas, and one report holds a snapshot for an hour.

## Options

1. **A sorted vector per version.** 160 KB per delta at 20,000 in flight. Ruled out by arithmetic.
2. **Copy-on-write bitmap chunks.** Truly immutable, but the starting design's model put it at 1.1%
   of a core per copy at 60,000/s, which is 15 us per transaction over 80 copies. Not built.
3. **One mutable array of finish versions.** Fifty times cheaper in that model, but a snapshot is then
   a view into a structure that moves, so scans and reports need a second, materialized form, and
   the visibility rule would exist twice.
4. **Chosen: a chain of fixed-size tables of finish versions.** A table holds the list at its base
   version plus slots for the next IDs. Slots are written once, always with a version above that of
   every existing snapshot, so old snapshots cannot observe the write. A `Snapshot` is three integers
   and a shared pointer, is safe on any thread, and keeps alive only its own table.

## Measurements

`build/release/snapshot_benchmark`, one core of a shared 32-core AMD EPYC virtual machine; 20,000 in
flight with exponential lifetimes, and one report that pins `xmin`.

| | Bytes | CPU per link |
|---|---|---|
| Whole list per request (encode and decode), already gap-coded | 20,151 | 283 us |
| Deltas of 30 transactions (60,000/s), per transaction | 1.93 | 46 ns |
| Deltas of 120 transactions (240,000/s), per transaction | 1.72 | 41 ns |

`IsVisible` of a random ID above `xmin` took 44 ns, most of it a binary search of the base list. Since
031f4a8 only the oldest IDs need that search ([measurements](manager-throughput.md)).

## Details that mattered

- The whole snapshot and the delta use one gap encoding, counted down from `xmax`. Most transactions
  finish soon after they start, so the first gaps are the small ones.
- A data node that lacks a version asks for it and parks the request. The first idea was to fail the
  request and resend it, but writes are never resent, and a second pipelined request of the same
  transaction would have overtaken it.

## The whole list per request, end to end

e0885ad does what Postgres-XL does, and eb47dca removes it. The manager sends one copy of the list, at four bytes per ID, for each transaction that begins, and the coordinator sends one with
each request to a data node. It is lenient: the manager encodes each version once, begins and commits are still batched, and the transactions of a batch share one decoded copy.

**The manager alone.** `manager_benchmark --clients 800 --in-flight N`, three alternating runs of 2 s on an otherwise idle 32-core virtual machine. The list also holds the clients' transactions and the IDs that
are granted ahead of use.

| Held | Whole list, transactions/s | Manager primary, us each | Deltas, transactions/s | Manager primary, us each | Bytes of deltas per transaction and link |
|--:|---|---|---|---|---|
| 100 | 118,200, 109,400, 143,800 | 8.6, 9.3, 7.1 | 406,050, 354,850, 410,250 | 1.5, 1.8, 1.5 | 1.04 |
| 2,000 | 93,400, 104,450, 109,700 | 11.0, 9.7, 9.2 | 557,950, 377,200, 394,500 | 1.2, 1.6, 1.7 | 1.12 |
| 20,000 | **9,111, 9,558, 10,535** | 110, 105, 94 | 459,800, 410,600, 317,350 | 1.4, 1.6, 1.9 | 1.49 |

With the whole list the primary's core is saturated in every row. At 20,000 it moves 0.8 GB/s and carries a sixth of the required 60,000 a second. With deltas it uses 0.6 cores, the 800 clients are the
bound, and the length of the list does not show; 16,000 clients gave 1.31, 1.05 and 1.06 million.

**Load B in a closed loop**, on the same machine: 4 groups in `/dev/shm`, 4 coordinators of 3 loops, a report every second, three alternating runs of 4 s with `benchmarks/compare_versions.py`.
Bytes are per transaction, and are all that the coordinators' links carry in both directions.

| Connections, pause | Design | In flight | tps | Transfer p99, ms | Manager primary, us | Bytes, manager | Bytes, data nodes |
|---|---|--:|---|---|---|--:|--:|
| 100, 1 ms | Whole list | 530 | 19,553, 20,992 | 16, 12 | 43, 42 | 2,200 | 4,900 |
| | Deltas | 700 | 25,824, 24,314, 27,422 | 10, 11, 9 | 36, 36, 35 | 78 | 246 |
| 2,000, 33 ms | Whole list | 2,800 | 43,096, 41,744 | 55, 56 | 22, 21 | 11,300 | 24,900 |
| | Deltas | 3,000 | 47,694, 47,783, 49,408 | 37, 41, 33 | 19, 19, 19 | 66 | 258 |
| 20,000, 333 ms | Whole list | | **No run finished within 70 s** | | | | |
| | Deltas | 21,200 | 56,164, 55,633, 56,651 | 141, 111, 83 | 11, 10, 13 | 52 | 265 |

The last row offers at most 60,000 a second. Every finished run had the verdict `pass`. The output of the whole list's second run in the first two rows was lost. In one of its unfinished runs the
coordinators had no link to a manager left. The likely cause is that replies of over 100 MB exceed the proxy's timeout and are requested again, so this collapse overstates what the list alone costs.

**Load B at a rate that the whole list survives.** 6,000 a second with a pause of 3,333 ms and 22,000 connections, about 19,700 in flight; 2 coordinators of 2 loops on 11 reserved cores of a shared machine.
Three alternating runs, each with the verdict `pass`:

| | tps | Transfer p50, ms | p99, ms | Manager primary, us | Bytes, manager | Bytes, data nodes |
|---|---|---|---|---|---|---|
| Whole list | 5,696, 5,211, 5,746 | 7.1, 430, 8.7 | 75, 1,491, 59 | 131, 168, 128 | 79,329, 98,865, 80,060 | 164,161, 183,946, 162,537 |
| Deltas | 5,776, 5,700, 5,699 | 3.6, 5.8, 3.3 | 44, 86, 23 | 74, 73, 77 | 93, 79, 93 | 2,198, 2,209, 2,087 |

At 10,000 a second (one run each), deltas passed, and the whole list had not finished after two minutes. Its 244 KB per transaction would be 15 GB/s at 60,000 a second. The deltas' 2 KB here are probably whole snapshots,
which a data node asks for after a pause longer than the horizon of 5 s.

An earlier, uncommitted switch sent only the gap-coded snapshot (one byte per ID) with each request to a data node. At 10,000 a second it committed 7,639, with a transfer p99 of 18.6 s, against 9,722 and 34 ms
(one run each).
