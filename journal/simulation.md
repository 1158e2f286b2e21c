# Deterministic simulation

## Design

**An oracle, not only an invariant.** A constant total misses stale reads and lost no-op writes. Each
attempt records its real snapshot, and each row carries its writer's ID. With the final outcomes, the
checker computes the one right answer to every read. It needs no search for cycles.

**A small query language instead of SQL.** The protocols see only keys, values and locks. A test fragment
keeps a run at about 30 ms of CPU, which is what makes 100,000 seeds affordable.

**Links behave like TCP.** A partition holds packets until it heals or the link times out. That is
realistic, and it hid a case: the test for a lost commit reply passed without reaching its branch, because
the reply arrived after the healing. Arbitrary reordering and duplication are left to `RaftRandomTest`,
which drives the state machine directly.

**A worker's job is one event**, so no crash could fall between a write and its flush. The disk therefore
has a fault of its own that crashes the node at its n-th operation. Races within a job are out of reach.

**Each seed has its own subset of faults, delays and sizes.** The first version injected 65 faults per run
and committed only 120 transactions, since the cluster was mostly down. Wider gaps doubled that. Line
coverage then showed no truncation, spill, pipelined request or locking result of several chunks. Adding
those raised it from 92% to 95% (branches: 81% to 87%), and found the deadlock below.

## What it found

Bugs 1 and 2 in [replication-recovery.md](replication-recovery.md), and:

1. **A manager that lost its coordinators expired their sessions before it handed over** (`OutageTest`).
   Every open transaction aborted, a young report lost its snapshot, and writes stopped for 6.8 s, because
   a proxy tried another member only once per link timeout. Sessions that reach a standby now last longer,
   and the proxy has a reply timeout: 1.6 s. A primary that could send but not receive went from 3.8 s to 2.6 s.
2. **With every primary paused at once, writes stopped for 2.5 s**, not 1.6 s. A new data primary spent its
   whole reply timeout on the paused manager. With a shorter first timeout it is 1.7 s.
3. **A deadlock on spilled rows** (about 1 seed in 100, without faults). Spilling moves a row's lock into
   the store, so wait-die took the transaction for one without locks, and let it wait for an older one. It
   showed only with a spill threshold of 0: otherwise the first row's lock hid it by accident.

Two failures were faults of the tests. The failover test stopped at the fourth applied entry,
before the promotion. And a resent test scan returned empty chunks for the rows that it skipped, so a
report that paused after each chunk outlasted the check for progress (1 seed in 12,000, with 31 resends).

One bug it could not find, since no fault modelled it and no check measures throughput: a slow disk kept
its primary (bug 4 there).

No run has shown a violation of P1 to P4 in the unmodified product.

RUNS

## Removing each rule

A simulation that passes at once proves little, so each rule was removed in turn. The first round had 75
mutations, of which 3 no longer applied and 7 survived:

| Survivor | Why | Remedy |
|---|---|---|
| A rejected commit is resolved from the recorded outcome | The lost reply was retransmitted | The test lets the link time out; a fault that resets links and pauses |
| A primary serves only the term that the route names | Needs a stale route and two failovers | A test on a raw link |
| Only a term that was reported to this incarnation counts | A link delivers nothing to a later incarnation | A scripted interleaving |
| A message waits until its term is durable | The recovery rules make up for a lost term | A test that watches the messages |
| A frame that a failed flush left in the cache is written again | The hole is later repaired like damage | A test that restarts the member alone |
| A replaced member is refused | It also stops by itself one message later | The test withholds that message |
| A manager that the coordinators cannot reach hands over | Random faults end, so the cluster recovered anyway | `OutageTest`, whose faults do not end |

Now none survives. The table gives the first test of each kind that fails, with the seeds that CI runs.
A random cluster run names the violated promise. The rules of elections are mostly caught by scripted
tests alone: their interleavings are too narrow for a few hundred seeds.

MUTATIONS
