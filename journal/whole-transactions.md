# Locking first, and chained commits

## Problem

A transaction that arrived whole paid a round trip for its snapshot, and ran again whenever a row had changed since. Commits on one row could not overlap, which
limited it to about 35 a second on a slow network ([hot rows](hot-rows.md)). An `UPDATE` of a whole table never finished beside traffic.

## Decision

The client has seen nothing of a whole transaction, so its snapshot can be the instant at which it holds all its locks (ab96f19). It waits, reads the newest versions,
and runs again only if it has also read something that it did not lock. A transaction that has all its locks then passes a contended one on at its prepare, and
its successor commits only if it does (7bb6ece). The [architecture](../docs/architecture.md) has the rules.

`contention_benchmark`, set up as in [deadlocks](deadlocks.md). p50 / p99 in ms, or the rate if it fell behind. The last column has seeds 1 to 3, the others seed 1:

| Options | Before (f0a93de) | Locking first | With chains (b3e9c39) |
|---|---|---|---|
| None | 27 / 50 (with detection) | 21 / 34 | 21 / 31-34 |
| `--hot-accounts 60` | 28 / 99 | 22 / 66 | 22 / 38-40 |
| The same with `--interactive-percent 50` | 38 / 194 | 37 / 196 | 37 / 149-196 |
| `--merchant-rate 2000`, the merchant's transfers | 38/s | 36/s | 28 / 34, or 35 if a CHECK declines 5% |
| `--zipf 0.7` | 27 / 520 | 22 / 471 | 22 / 35-36 |
| `--zipf 0.99` | 772/s | | 24 / 45-47 |
| `--update-all --accounts 100000 --interactive-percent 50` | Not in 5 s | | 2.3 to 4.3 s, for which most transfers wait |

The middle column understates that step: a mistake then made every contended transaction run twice. CPU time is free in the simulator, so none of this is a throughput.

Real processes on one overloaded machine (2 groups, in `/dev/shm`; one run each of `bench wallet --pipeline --rate 500 --merchant-rate 1000 --merchant-connections 200`):
f82de28 fell behind at 442 merchant transfers a second, and 998fdc0 kept up, with a p50 of 10 ms.

## Alternatives

| Option | Verdict |
|---|---|
| A declined transaction polls the manager for its predecessor's outcome | 45 / 70 ms for the merchant, against 39 / 48 when the manager answers as soon as it knows (both with that mistake) |
| Lock contended rows in the order of the statements | 156/s with fee accounts. The most contended row now comes last |
| Order transactions by timestamps that the groups agree on, so that several hot rows pass on at once | Not built. So all but the last are held for about two round trips, and the run with fee accounts is close to saturation |

## What the checks found

- The exhaustive model in `tests/models` found a missing rule before any code existed: a prepare that a new primary inherits is final.
- The SQL simulation found a transaction that showed a system table from before a DDL commit beside a locked row from after it. Its commit now depends on the
  catalog. Doing that for all transactions that meet a newer version would fail contended ones throughout a migration.
