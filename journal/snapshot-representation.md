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

`IsVisible` of a random ID above `xmin` takes 44 ns, most of it a binary search of the base list. IDs
below `xmin` and IDs newer than the table take one comparison and one load.

## Details that mattered

- The whole snapshot and the delta use one gap encoding, counted down from `xmax`. Most transactions
  finish soon after they start, so the first gaps are the small ones.
- A data node that lacks a version asks for it and parks the request. The first idea was to fail the
  request and resend it, but writes are never resent, and a second pipelined request of the same
  transaction would have overtaken it.

## The whole list per request, end to end

A temporary one-line switch made the coordinator send its whole snapshot ahead of every request, in
place of the deltas. That is kinder than Postgres-XL, whose list is four times as large and also comes
whole from the manager. One run each, on an otherwise idle 32-core machine: 4 groups, 4 coordinators,
`bench wallet --profile B --connections 24000 --rate 10000 --pause-ms 2000`, about 20,000 in flight.

| | tps | Transfer p99 beyond the pause | Failed or unsent |
|---|--:|--:|--:|
| Deltas | 9,722 | 34 ms | 0 |
| Whole list | 7,639 | 18,612 ms | 6,261 |

The whole list collapses at a sixth of the required rate. With deltas, the same cluster carried
60,735 tps with 25,855 in flight.
