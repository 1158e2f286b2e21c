# Failures at peak

A silent failure stopped writes for 1.5 to 3.0 s, against a limit of 2 s. The machines in question stall for 50 to 300 ms now and then, which must move nothing.

"Rehearsed" below means real processes on one machine: 6 data hosts, 3 managers and 2 coordinators in network namespaces, joined by a user-space switch with
a round trip of 4 ms (up to 15 ms when the machine was busy), at 3,000 to 5,000 transactions/s. Other jobs kept the load average at 20 to 80, and each fault ran once.

## Timeouts

The longest time without a write in `OutageTest`, in seconds. The columns are before and after; each row has one cause.

| Fault | Before | After | Change |
|---|--:|--:|---|
| A data primary is silent | 1.5 | 0.78 | The election timeout is 0.7 s instead of 1.4 s, and heartbeats are 100 ms apart |
| The manager primary is silent | 1.6 | 1.02 | The same, and a proxy gives up after 0.8 s instead of 1 s. Its next batch can be 0.2 s away |
| A data primary cannot receive | 2.7 | 0.76 | It tells its standbys that it steps down. They used to wait a second timeout |
| A silent coordinator holds a lock | over 2 | 0.89 | Its session expires after 0.7 s if a request waits for that lock |
| A killed coordinator holds a prepared lock | 0.7 | 0.40 | The same after 0.1 s; and a redirect counts only if it follows the session's last request |

What bounds the aim of 1 s is the stall: 300 ms, plus a heartbeat interval, plus a change of route at 0.3 s, leave little of 0.7 s.

- **A fixed 0.7 s was rejected** without a run: on an overloaded machine it would double the false failovers. The timeout is twice the longest silence of the last
  minute that ended by itself, up to the old 1.4 s. The first version counted only silences within a term. A 32 MiB row on a slow link would then have deposed every primary in turn.
- **A shorter session timeout for all was rejected.** An expiry aborts transactions and drops advisory locks, and helps nobody unless a request waits. A manager that hears no session at all
  shortens nothing, since it is probably the one that is cut off.
- **Reservations needed their own rule.** They have no ID, so the manager names the silent coordinators, and a primary closes the link of a blocking reservation.
- A standby answered appends only when its flush ended. With the shorter timeout, two slow disks looked like a partition, so it now answers every 100 ms.
- Replication changes its route after 0.3 s, so that a paused relay causes no election. Other links keep 0.5 s: a stall would otherwise make thousands of them probe.

Rehearsed, the slowest transaction took 0.13 to 0.18 s after a kill, and 0.86 to 1.27 s after a pause or a cut. The p99 was back within 2 s.

## What the separate machines showed

At 60,000/s pipelined, the worst second's transfer p99 was 158 ms after a data machine was killed, 819 ms after a pause, 885 ms after a cut and 1,343 ms after a power loss,
against 50 to 70 ms otherwise. The logs of that run gave three changes, none of which was measured by itself:

- **All five primaries went to one neighbour**, since member 1 always campaigned first. After the power loss, that host needed up to 0.9 s for its backlog. Member 2 now precedes
  member 1 in every second group of a host.
- **The managers handed over twice within 2.2 s of an outage.** The first guess was overload. In fact the data standbys ask for a manager while their primary has none, and stop
  afterwards. The new manager primary took those 128 nodes for cut off, against 64 in contact. A group now counts once.
- The outage logged 30,000 slow statements, so that log has a limit.

A later run with those changes gave 827 ms for the power loss, 860 ms for a paused manager primary and 360 ms for a killed coordinator. With 5% loss the primaries moved after 3.0 s.

## Planned work

| | Unpaced | Paced | Decision |
|---|---|---|---|
| A coordinator stops: worst p99 | 909 and 1,327 ms, from 73 | 111 and 104 ms, from 52 | Its sessions end over up to 5 s. The cost had been all its clients' logins at once |
| A host returns with empty disks | 0.8 s; p99 hidden by noise | 1.1 s; p99 unchanged | 8 MiB/s per member, plus four times the writes. The rehearsal had only 6 members of 250,000 rows |
| A backup of 3 million rows | 2.5 s; p99 63 ms, from 49 | 2.8 s; p99 58 ms, from 48 | No gain: the coordinator [already paces exports](backup.md). The client's pacing is 90d78c3, and 5671043 removes it |

The first pacer of a catch-up dropped the credit of a commit that was larger than one read, so a standby barely gained on a bulk load. Its test showed that.

**A handover is not invisible.** It takes about 15 round trips and 6 flushes: the vote, the first entry, a link to the manager, the registration, the route, a link from each
coordinator, and the retry. Rehearsed, the p99 of that second was 117 to 194 ms, from about 55. A host's handovers are now spread over 3 s, so that fewer than 1% of a second's transactions
should meet one at 64 groups; the rehearsal was too small to show that. Keeping links to the standbys open would save about 6 round trips, for three times the links, and was not built.
