# Moving a running PostgreSQL database in

A model-run trial found no way into 0.5.0 without a long stop. Its own serial applier reached 1,200 transactions/s and could not resume.
[The module's README](../src/migrate/README.md) has the invariants.

## Applying the stream

| Option | Verdict |
|---|---|
| One target transaction for each source transaction, in order | A commit takes about 5 ms, so 200/s without pipelining. Not built |
| The same in parallel, ordered by row dependencies | Each transfer stays whole, but a snapshot can have a later transaction without an earlier one, and the position becomes a set. Not built |
| Net changes of many transactions, in one statement for each table | 20,000 rows took 100 ms on one connection, and their commit 6 ms. A hot account costs one write for each batch |
| Those batches on several connections, committed in order | Chosen. The rows that an uncommitted batch also has wait for its commit, and all others do not |

`UPDATE ... FROM unnest()` took 100 ms and `INSERT ... ON CONFLICT` 125 ms for the same 20,000 rows. Only the first reports a missing row.

Old values of secondary unique keys are not in the stream, so their dependencies cannot be computed. A batch that fails is repeated alone instead.

## The copy

The whole schema exists before the rows, with foreign keys, and the copy runs under `session_replication_role = replica`. That saves the rewrite of each `ADD PRIMARY KEY` and all validation.
A snapshot does not survive its exporter, so a restart repeats the unfinished tables. Resuming within a table would need key ranges with their own positions, and updates that cross them.

## Other decisions

- **libpq is loaded with `dlopen`,** as libcurl is. `pgclient` lacks MD5, client certificates, Unix sockets and replication connections, and the binary must start without libpq.
- **`verify` and `cutover` take the stream over** from `run`, in place of a protocol between processes. The price is that PostgreSQL decodes again from `restart_lsn`: the lag rose to 2 s once. The cutover pays that before it pauses writes.
- **The fence is a statement trigger.** `default_transaction_read_only` is only a default, and `CONNECTION LIMIT` ends reads too. One `LOCK TABLE` of all tables can deadlock with the application.
- **The stream back is PostgreSQL's own subscription.** It is serial, and was not measured.

## What failed

- The first `verify` repeated everything if the source had truncated one table since the snapshot, and never finished beside four truncations a second. It now keeps the other results, and reads such a table first. The copy had the same fault.
- PostgreSQL's subscriber cannot apply a `TRUNCATE` of a table that a partitioned one references, because the message names only partitions. `publish_via_partition_root` would fix that, and silently drop the truncation of one partition. The error is the lesser harm.
- The change feed exists only in a cluster's first database, so another target has no stream back.

## Measurements

`benchmarks/migration.py`, with 4 million accounts. The source and its clients had 8 cores, and the target's 4 groups of 3 members and the tools another 8.

| Step | Result |
|---|---|
| Schema and copy, 4.8 million rows, alternating | 4.2, 3.9, 4.2 s. `pg_dump -j8` without compression and `pg_restore -j8`: 4.7, 4.7, 4.5 s. The goal of twice as fast is missed, and the copy was not profiled |
| Stream, 64 clients in a closed loop | The source ran 39,400 transactions/s alone and 35,000 beside the stream. The lag was 0.10 s at the median, and at most 0.13 s |
| Cutover under that load | 0.75 s, after a lag of 2.0 s at the takeover |
| Cutover of 304 tables with identity columns, on an overloaded machine | 2.7 s. Moving back took 12 s while each fence was a commit, and was not timed again |

A table without a key is scanned by each batch that updates or deletes in it. With rows of 6 KB, the test's ledger fell behind at about 300 transactions/s on an overloaded machine, and the cutover then never ended.
It now fails after three growing rounds, and the test's load is bounded.

## An independent trial

A model that had not written the tool reproduced that hang, with the tool and the cluster on a seventh of one core. Under the unbounded load, the stream was 300 MB behind and the test had not reached its cutover after 225 s. The bounded test passed in 51 s.

It then moved Gitea 1.25 and a billing schema in and back under load: 119 tables with 228,000 rows, enums, domains, `jsonb`, arrays, TOASTed values, triggers, policies, partitions and tables without a key.
It killed `run` three times, and `verify`, `cutover` and `cutover --back` once each. PostgreSQL crashed twice, and coordinators, data primaries and a manager were killed. All 277 issues and 2,117 invoices that had been acknowledged were present, and an own checksum of each table was equal on both sides.
It found that the plan listed the unsupported statements by their text, so that its first one was not the cause of the others. A `REVOKE CONNECT` of the source was not copied either.

With 4 million accounts and 2 groups, on 3 cores for each side of a machine with a load average of 45 to 58:

| Step | Result |
|---|---|
| Lag, with the source at 14,600 transactions/s, of which 9,000 write | 0.16 s at the median, 0.31 s at most, and 1.4 s at the takeover |
| Pause of the cutover | 0.94 s |
| Copy, alternating | 5.0, 4.8, 5.6 s. `pg_dump -j4` and `pg_restore -j4` into one unreplicated server: 3.8, 3.5, 3.8 s. **The copy was slower on so few cores** |

## Profiles of the copy and of `pg_restore`

All on 8 cores of a machine with a load average of 40 to 50, in alternation, with `benchmarks/migration.py`.

**With several jobs, `pg_restore` built the secondary indexes twice.** It starts `t_name_idx` before `t_pkey`, and `ADD PRIMARY KEY` then rewrites the table with its indexes. That rewrite inserted their entries in random order,
and four jobs took 27 to 32 s of CPU time for the keys and indexes, where one took 10 to 14 s. A rewrite now fills each local index without a constraint in a sorted pass.
On 10.5 million rows with one index in one group, `ADD PRIMARY KEY` took 30 s in place of 110 s, in one run each.

| `pg_restore`, in seconds | `-j1` | `-j4` before | `-j4` after |
|---|---|---|---|
| 6 tables of 150,000 rows with two indexes each, 2 groups | 3.8 to 5.0 | 6.3, 7.5, 6.5 | 6.4, 5.2, 5.1 |
| The same, 4 groups | 2.4 to 3.3 | 3.8, 4.4, 3.2 | 3.8, 3.5, 2.9 |
| 30 such tables of 500 rows, 2 groups | 2.7 to 3.1 | 1.4, 1.4, 1.4 | 1.4, 1.4, 1.4 |
| The wallet, nearly all in one table of 2 million accounts, 2 groups | 2.9 to 3.2 | One run: 4.2, with 5.5 for `-j1` | 3.2, 3.2, 3.4 |

**`-j4` is therefore faster only on small tables.** The indexes are still built twice, since their entries contain the row's key, and one job already uses every group's event loop.
Adding the primary key as a secondary index would avoid that, but would slow every later lookup.

**The copy is limited by the primaries' event loops.** With 2 groups, the nodes' loops took over half of the CPU time, mostly for each row's lock and existence check, and the steps before and after the rows took 0.4 s. No backoff ran.
With 4 groups and 4 cores for each side, 4 million accounts took 3.6, 3.6 and 3.3 s, against 3.2, 3.4 and 3.3 s for `pg_dump -j4` and `pg_restore -j4`. That is still a miss. Locking a batch of keys at once, as an index build does, is the next step.

Wrong guesses: that parallel jobs abort each other, and that the log's pacing delays table locks. A lock needs several consecutive steps of the manager's log, and took about 9 ms with or without `ExpediteBatch()`.
