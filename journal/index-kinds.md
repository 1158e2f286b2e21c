# GIN indexes and global non-unique indexes

A GIN index was accepted and stayed empty, so a containment query scanned its table. A look-up by a secondary key asked every group.

## GIN

| Question | Chosen | Rejected, and not built |
|---|---|---|
| An entry | One key for each term and row, like any local entry. Builds, resizes, visibility and `cluster verify` only needed a loop over a row's entries. | Compressed lists of rows for each term: all writers of a common term would conflict under snapshot isolation. |
| A term | A 64-bit hash of the path and the scalar, for both operator classes. Keys are bounded, and each row is rechecked anyway. | Separate terms for keys and values, as in PostgreSQL's `jsonb_ops`: each search would also read the list of its key, which has every row. |
| Several terms | A merge by row key that seeks past gaps. It streams, and yields the order of the primary key, so a page ends early. | Reading only the rarest list: two terms of 2% each would fetch 50 times the result. |
| An operand without a term | The scan reads the table instead | An entry for every row, which each write would pay for |
| An index of an earlier release | A flag that only the creation of new storage sets, checked for every partition. `REINDEX` fills it. | The automatic rebuild of stale indexes: an upgrade would start builds of 10 entries a row, and slow down writes, unasked. |

1,000,000 rows with 5 members and 2 tags, 4 groups, on a loaded machine. The minimum of up to 25 runs, in ms.

| Statement | Snapshard | PostgreSQL 15 |
|---|---|---|
| `@>` with a unique value | 0.17 | 0.05 |
| `@>` with a common and a rare value, 67 rows | 0.47 | 4.0 |
| `@>` with two values of 2% each | 0.84 | 8.2 |
| `@>` with a third of the rows: a table scan | 63 | 107 |
| `&&` with three tags, 1,500 rows | 0.56 | 0.30 |
| Building the `jsonb` index, one run | 5,700 | 4,500 |

## Global indexes

A global unique index already had non-unique entries, for keys with a NULL. So `WITH (global)` only changes which indexes are global, and lets one value's entries supply an order.
A dump must load into PostgreSQL, which refuses an unknown parameter, so it has a spelling of the default `fillfactor`, as it does for the distribution.

With 16 groups, one client and 2 rows for each value, in three alternating runs on a loaded machine:

| ms | Local | Global |
|---|---|---|
| Look-up | 0.27 to 0.37 | 0.18 to 0.22 |
| Insertion | 1.30 to 1.44 | 1.37 to 1.62 |

Throughput and larger clusters were not measured.
