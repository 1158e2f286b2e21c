# Fewer snapshots at READ COMMITTED

## Problem

A TPC-C transaction asked the manager for 3.0 snapshots, by `coordinator_begin_seconds`. With 16 clients on four cores of a busy machine, those requests took 2.8 ms of its 14.8.

| Cause | Change | Requests saved per transaction, counted from the plans |
|---|---|--:|
| A call's first read confirmed the provisional snapshot, and then took another for itself | It uses the first | 0.8, in sequence |
| A write that also reads without a lock took a snapshot first | It starts under the loop's cached snapshot, and the primary reports any version that this does not see | 0.85, in sequence |
| After a newer version, each later statement asked for a confirmation | One confirmation covers it | Depends on the contention; they overlapped the statements |

With all three, two clients on one warehouse needed 1.6. [Payments and TPC-C](payments-and-tpcc.md) has the throughput, which was measured only for the three together.

## Options for the second

| Option | Verdict |
|---|---|
| Reuse the call's snapshot until the transaction has observed something newer | Not built. Every way to observe a commit would have to end the reuse: a caught unique violation, an earlier holder of `FOR KEY SHARE`, a sequence, a sleep. A polling loop would need a time limit |
| **Let the primary validate the reads** | A commit follows its prepares, so a read that meets no invisible version has the result that a new snapshot would give. Nothing about the program matters |
| The same for queries without locks | Not built. The confirmation detects a deposed primary only among the participants, and rows can reach the client before the last one is read. It would save a delivery 10 of its round trips |

A failed validation costs one more run. So a plan with a scan that has no equal key column still takes a snapshot first: on a busy table it would always run twice.
The first run can also lock a row that matches only under the cached snapshot, and the statement keeps that lock.

## Result

The three changes together [showed no gain in throughput](payments-and-tpcc.md#fewer-snapshots-and-more-groups), in two pairs of runs on a noisy machine, and a fast path must gain 5%.
Only the first remains. 36dbfc50 added the other two, 73fd00e4 their tests, and 761f3331 removed them. They changed no message and no stored format.
