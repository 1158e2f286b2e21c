# A backlogged standby that never caught up

Seed 361 of the SQL simulation, near 4688d1f, ended with "data-0-2 cannot be promoted", 62 s after the last fault. The member installed a checkpoint about every 25 s.

The checkpoints were a symptom. A trace of the acknowledgements showed that the member took 80 ms per batch on a disk that flushes in 6.5 ms, and stored about 65 entries a second
while the other standby stored 90 to 170. It fell behind until the primary had discarded the entries that it needed, and was never current enough to succeed it.

A standby withholds its acknowledgement while its store has a backlog, and checked that condition only when a message arrived or its timer fired. A current standby
gets an append every few milliseconds. One that lags by a full window gets only heartbeats and probes, so each short backlog cost it up to 250 ms, and kept it lagging.
The simulation's small limits make such backlogs frequent; in production they start at 512 MiB.

| Option | Assessment |
|---|---|
| The state machine notifies the log | No polling, but each path that shrinks the backlog must remember to. Not built |
| **Poll every millisecond while an acknowledgement is withheld** | No cost without a backlog |

Over seeds 1 to 200, the requests to promote a member after the faults, which repeat every 100 ms, fell from 1,968 to 1,710, and from 124 to 31 in the worst seed.
Checkpoints installed after the faults did not fall: 24 before, 32 after. Other commits had already changed the trace of seed 361, so it proves nothing about the fix.
`StandbyAcknowledgesWhenItsBacklogEndsWithoutAwaitingAHeartbeat` fails without it.
