# The manager's protocol

## Outcomes: store only aborts

Clients may ask for an outcome days later. One bit per ID is 18 GB a week at 240,000/s, and needs a
truncation rule with a "too old" answer. Aborts are about 0.2% of the wallet's transactions, so the
manager stores only those, as keys in RocksDB. Any other ID below `xmax` that has left the list has
committed. Nothing is ever dropped, so no dropped outcome can be mistaken for another.

Cleanup wanted each commit's exact version, which an orphan's resolution cannot give without storing
it per transaction. The way out: the cleanup rule needs only an upper bound on the successor's
version, and compares the predecessor's *ID* with the pinned snapshot's `xmax`. That keeps one extra
version in the rare case that the writer was in flight at the pin.

## After an expiry, resend the same batch

A commit may have been applied although its reply was lost and the session then expired. The first
design had a separate recovery exchange. Now the proxy opens a new session and sends the same batch:
begins are begun again, and a commit of an ID that is no longer in flight is answered "not in
flight", after which the proxy asks for the recorded outcome.

One operation is not safe to repeat. A bulk insert returns unused sequence values with a
compare-and-set. If others advance the counter back to the expected value between the two copies,
the second copy hands their values out again. Found by reasoning when the operation was added;
assignments are now dropped from a batch that changes sessions.

## Failure detection counts ticks

A manager that was paused sees its timers fire before it reads its sockets. With deadlines in time,
it would expire every session on waking. Silence is counted in ticks of a re-armed timer instead, so
a pause of any length counts as one tick. A proxy whose batch is in the log is not silent either.

## Wait-die with parallel requests

A transaction without locks may wait for an older one, which is what makes a single UPDATE block as
it does in PostgreSQL. Two parallel first requests, each claiming "no locks", can deadlock. Options:

1. Send the first request alone. Costs a round trip for each multi-shard statement.
2. Compute the claim at the end of the turn, and hold later requests until the claiming one ends.
   That deadlocks with itself when a locking stream from one group feeds writes to another.
3. **Chosen:** send at once, and withdraw the claim with one message when a second group is involved.
   The data node judges the waiter again. The wallet's interactive statements never send it.

## Requests wait for a primary

Without an answer to `Open`, each write during a failover would go to a doomed link and fail at once,
and a client's ten retries would be gone in milliseconds. The data node now confirms the link, and
the coordinator holds unsent requests until then. Only requests that were already sent fail.

## DDL against writers

The manager keeps two versions per table: its last definition and its last committed write. A writer
is aborted if the definition is newer than its snapshot. DDL that validated rows is aborted if a write
is. Any two concurrent DDL transactions conflict, which is coarse, but makes name uniqueness and
dependencies correct without the manager decoding a definition.

## A cut-off manager primary expired everybody

Found by the simulated outage test. A primary that reached its standbys but no coordinator expired
every session after 2 s, before it handed over: all transactions in flight aborted, a young report
got 72000, and writes stopped for 6.8 s. Proxies were slow to look elsewhere, since they waited for
the link's silence timeout, which never fires when only their own direction is blocked.

A request now has a reply timeout (250 ms, doubling) after which the proxy tries the other members.
A standby reports who came to it. The primary gives those coordinators 4 s more, and hands over when
they outnumber the ones it hears. The simulated outage fell to 1.6 s with no abort. The extension is
bounded because a coordinator that alone is cut off must still lose its locks.
