# Retrying and overlapping the statements of a whole transaction

## Retry by rewinding bytes

A transaction that arrives whole should be retried inside the coordinator. It can be one statement,
part of a multi-statement query, or any mix of Parse, Bind, Describe, Execute and Close messages, and
its replies must look as if it had run once.

| Option | Verdict |
|---|---|
| Record the decoded statements and replay them | A second interpreter for every message type, with its own bugs, and a cost on every transaction. Not built. |
| Decide up front whether the transaction is whole | Scans every pipeline on the hot path for the few that conflict. Not built. |
| Keep an input position and an output size, and rewind both | Chosen. Two integers per transaction. The scan for its end runs only after a conflict. |

Rewinding needs every effect of a message to be undone. Variables and portals already roll back with
the transaction. Named Parse and Close do not, and got an undo log. `COMMIT AND CHAIN` was the trap:
it ends a transaction without passing through the idle state, so the checkpoint would have stayed
before a committed transaction. It removes the checkpoint.

Safety only needs that the client has seen no result, so the first statement of an interactive
transaction could be retried too. We do not: the second of two concurrent writers would then succeed
where REPEATABLE READ promises 40001, and the client could not tell that its snapshot had moved.

## Parse takes the snapshot

The first plan was to bind against the loop's cached catalog, and to fetch a fresh one only if a name
was missing. That finds a new table, but describes the old columns of a table that another coordinator
has just altered, and Execute then fails with "cached plan must not change result type" on a statement
parsed a moment ago. Parse now begins the transaction, as PostgreSQL's does. It costs nothing when
Execute follows before Sync, and one manager round trip for a lone Parse.

## Sending writes together

A pipelined transfer still made five sequential round trips to the data nodes: four statements, and
the prepare of the group that the last statement did not touch.

One design defers results: send a write, leave a gap in the output, and go on to the next message. A
failure then has to take back the later messages' output and effects. The chosen design only *starts*
later statements early, by reading ahead, and still handles every message in order, adopting the
running execution. Errors need no new code, and RETURNING and FOR UPDATE work. It decodes each such
Bind twice.

It is correct for plans whose requests all acquire locks, because a group runs those in order. A plain
read could overtake a write that waits for a lock, so it ends the run.

In the simulator (100-300 us per packet, one seed, deterministic):

| | In turn | Together |
|---|---|---|
| Transfer in one query | 6.5 ms | 5.2 ms |
| 1,000 single-row inserts in one query | 508 ms | 46 ms |
| Transfers per second to one account, 16 clients | 127 | 154 |

On loopback, with other jobs keeping the load average at 60-85 on 18 cores, three alternating runs of
`bench wallet --pipeline --connections 256` gave 12,477, 10,388 and 11,600 tps before, and 11,658,
14,126 and 14,645 after. One hot account did not gain there (537, 608, 427 against 493, 475, 464 per
second). The remaining extra round trip is the prepare of the other group, which could go out with the
statements if the transaction could be told to prepare before their results arrive.

Bug: the assertion that the adopted statement is the expected one compared the whole query texts, which
is quadratic in a script. 300,000 inserts took 73 s, and `memcmp` was 24% of a later profile.

## Where a retry waits

The session first checked that it could rewind, then waited for the next attempt's locks and snapshot, and then rewound. Two faults came
from that wait. A connection that closed in the turn in which the wait ended had lost its checkpoint, and the rewind aborted the process.
A timeout during the wait flushed the first attempt's output, which acknowledged savepoints that no longer existed.

Checking again after the wait would mend only the first. Now the session rewinds at once, and the wait is part of `TakeSnapshot()` in the
repeated statement. Nothing suspends between the check and the rewind, and a timeout is an ordinary error of that statement, after the
repeated BEGIN and SAVEPOINT.

Three attempts to reproduce the abort with real processes passed on the faulty binary: 16 Python clients with 1,200 disconnects, with and
without a primary key, and pausing the manager and the coordinator in turn. The test that remains disconnects after each event of a simulation.

## A client's retry beside its reservation

After a conflict on one row, the retry's reservation, snapshot and first statement now leave together. Interactive transfers under snapshot isolation were measured on a busy machine, so with round trips of 10 ms and a fifth of the rate: 1,500/s, 125 hot accounts, 24 s.
The transfer p99 of 0.5.0 was 319, 287 and 344 ms, and that of the alternating runs with this change 250, 266 and 311 ms. Those builds also differ in the release's other changes.
