# Finding a slow statement

## Problem

A model-run trial as a new operator found no way to rank statements by time. `EXPLAIN ANALYZE` had no times and ended at `Remote`, and a statement whose
client had disconnected was missing from the log, because its session was destroyed before the statement ended.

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

## Times within fragments

A field in each response would cost every request a byte. Instead one bit of an existing varint asks for counts, and the executor appends them to each
chunk's bytes, so no protocol between the nodes changed. Each chunk has the counts since the previous one, because a `LIMIT` cancels a stream before its last.
A node shows the slowest shard's time: a sum would exceed its parent's, and hide skew. Reading the clock twice for each batch slows a look-up, whose batch has one row.
