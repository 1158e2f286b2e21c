# Deadlock detection in place of wait-die

## Problem

Wait-die failed a transaction that held one lock and met an older holder of another, although nearly no such wait is a deadlock. Every change of a row's holders
judged all its waiters again, so 3,000 sessions on one row stalled their node. And a transaction that [locks first](whole-transactions.md) must be able to wait.

## Comparison

`contention_benchmark` at seed 1: 16 groups, a round trip of 4 ms, 4,500 transfers and 4,500 holds a second. Transfer p50 / p99 in ms, or the rate if it fell behind:

| Options | Wait-die (f0a93de) | Detection alone, first probe scheme | With locking first and chains (b3e9c39) |
|---|---|---|---|
| `--interactive-percent 100` | 40 / 82, 3.3% retries | 40 / 80, 2.6% | 40 / 79, 2.5% |
| The same with `--hot-accounts 60` | 41 / 348 | 41 / 372 | 41 / 507 |
| `--hot-accounts 60` | 28 / 99 | 27 / 137 | 22 / 38 |
| `--zipf 0.99` | 772/s | 122/s | 24 / 47 |
| `--fee-accounts 50 12` | 392/s | 14/s | 186 / 557 (44 / 145-165 at seeds 2 and 3) |

By itself, detection saves a fifth of the clients' retries, and is **worse** in overload: a waiter keeps its other locks, so queues form behind queues. It was kept
because the other two changes need it. The second row, where the hot rows are nearly always locked, has lost: the shortcut that saved a reserved retry its snapshot
round trip was removed, to leave fewer ways to take a snapshot.

## Design

Edge chasing (23b09c8) sends nothing until a request has waited 10 ms, and needs no node that knows all waits. A lock has one queue per mode, so a release examines
only their heads.

## What went wrong

- At first the youngest member sent the probes, so every waiter of an ordinary queue did. The set of forwarded probes was cleared when full, and they multiplied in
  cycles. Now the oldest finds the cycle, and a second lap ends the youngest: 360 probes instead of 25,320 in the run with fee accounts.
- A prepare that a new primary inherits has no link, but its transaction can still wait elsewhere. Its probes go to all links (b3e9c39).
- A probe follows one holder of a shared lock. While that was the strongest, a victim that returned at once hid a cycle through another holder until the statement
  timeout. It is now the earliest (4f44883).
