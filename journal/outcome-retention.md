# How long the manager keeps outcomes

**Problem.** From a reading of the source: the manager stored one RocksDB key for each abort and never removed one. With 1% aborts at
60,000 transactions a second that is 19 billion keys a year, whose Bloom filters alone take 24 GB of memory. A lookup was a blocking
read on the loop, so one `pg_xact_status` of an old ID could stop every commit for a disk access. The sizes here are computed.

## Storage

| Option | Size of 2^35 IDs at 1% aborts | Verdict |
|---|---|---|
| One key for each abort, truncated | 340 million keys; 430 MB of filters in memory | No migration, but the memory follows the abort rate |
| A bitmap | 4 GiB at any abort rate | Too large for the usual rate |
| All in memory, within 64 MiB | 15 hours fit | No disk read, but a client that returns after a weekend gets no answer |
| For each 4,096 IDs, the differences between the aborted ones | About 0.5 GB; 10 MB of filters | Chosen. Format 1 is converted when the store opens |

Compaction alone is no bound, so outcomes are also truncated: the latest 2^35 IDs stay. It is a count because no safety argument may use a clock.

## Truncation without a guess

A client can be told "unknown", as PostgreSQL's NULL does. A prepared transaction cannot. So each primary reports an ID below which its
group's log has every commit decision, and the manager forgets nothing above the lowest report. An absent group stops truncation.
The obvious report, the lowest ID in the primary's transaction table, is wrong in three ways:

- A lower ID that is in flight can still prepare. The report is therefore capped by an `xmin` that the manager sent earlier.
- A decision takes effect before it is logged, and a successor would ask again. The report reads the applied log.
- A deposed primary does not know its successor's prepares. Only the registered term counts.

A late request can still leave locks or a prepare under a forgotten ID. Were that part of a commit, the group's report would have stayed below
it, so the current primary is told to discard it. Without an answer its locks would stay forever.

## Reads

Replies on a link are ordered, so holding one for the disk would delay that proxy's commits. Instead the lookup reads only the page cache.
On a miss the reply leaves the outcome out, a worker reads it, and the proxy asks again after 5 ms, or the data node with its next heartbeat.
