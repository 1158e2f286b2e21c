# Finding a slow statement

## Problem

A model-run trial as a new operator found no way to rank statements by time.

## Statement totals

Only the last option was built.

| Option | Assessment |
|---|---|
| One table for each process, as in PostgreSQL | All loops would write the same few cache lines for each statement |
| Counters in the statement cache's entries | They vanish with an eviction, and texts that differ in literals have separate entries |
| **One table for each loop, merged when the view is read** | No shared state. It uses the requests that already serve `pg_stat_activity` |

The identifier is a hash of the normalized text and not of the parse tree, so it needs no knowledge of the AST, but differs with the case of keywords and
the length of a list. A parsed statement computes it once. Recording took 0.4% of the coordinator's samples in `perf record`, with
`snapshard bench wallet --rate 3000` on a busy machine.

At 10,089 transactions per second in a closed loop, `RecordCall` itself had 0.21% of 45,946 samples. All of the coordinator's clock reads, for any purpose, had 0.98%.

`EXPLAIN ANALYZE` times only the coordinator's operators. Table sizes and the hottest keys are not built.
