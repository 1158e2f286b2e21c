# Parser and binder

Times are the best of 15 loops of thread CPU time, on a 32-core AMD EPYC virtual machine with a load average above 60.

## Reading libpg_query's raw tree

The library offers JSON, protobuf and, through an internal header, PostgreSQL's own nodes. An earlier survey had found that JSON
loses negative integers, that protobuf takes about 30 us for a short `UPDATE` against 2 us, and that both overflow the stack on a
chain such as `1+1+...`. So the parser reads the raw nodes. With the conversion to our AST, the wallet's `UPDATE` parses in 2.5 us
and binds in 4.7 us; its point `SELECT` takes 2.6 us and 3.7 us. Plans are cached, so neither was tuned.

The price is that the node definitions come from PostgreSQL's headers and the parser from another package. **That caused a wrong
result.** libpg_query reorders the enum `LimitOption`, so the header's `WITH_TIES` is the library's plain `LIMIT`. Every
`ORDER BY ... LIMIT n` could return extra rows, and `WITH TIES` did not. The first differential run showed only the missing tie,
because no written case had a tie at a plain `LIMIT`, and the wrong guess was that top-N pushdown had dropped it. A mutated statement
then returned two rows for `LIMIT 1`. Comparing all enums and fields of `pg_query.proto` with the headers found no other difference in
a node that the grammar produces.

The grammar itself recurses on some error paths, by 16 bytes of stack per byte of text. A thread with a large stack was not an
option, as the library leaks a thread-local key per thread. Texts above 16 KiB are parsed on a mapped stack of 64 times their size.

`DISTRIBUTE BY` is never grammatical, so the scan for it runs only after a syntax error, and other statements pay nothing.

## How a view is stored

| Option | Problem |
|---|---|
| The bound plan | Makes every plan node a stored format, and needs a printer from plans to SQL |
| The text alone | `SELECT *` grows with the table, a rename breaks the view, and a new column can make a name ambiguous |
| The text, rewritten on each rename | Needs a printer for the whole AST |
| **The text, and for each relation name in it the ID and the column names at that time** | The printed text needs patching after a rename |

Only the last was built. Binding a view presents each relation under its recorded names, which settles all three problems of plain
text in about ten lines. Printing substitutes `(SELECT new AS old ...) old_name` for a changed relation.

Checks, defaults and index expressions are stored bound, because data nodes evaluate them without a binder. `ALTER COLUMN TYPE`
prints and binds them again.

## Grouping sets without an operator

A union of one aggregation per set would read the input once per set, and evaluate volatile inputs differently each time. Instead the
input is joined with the list of sets, keys outside a set are nulled, and one ordinary aggregation runs. An empty set must yield a row
for an empty input, so the join is then an outer join whose padding row every aggregate filters out. The cost is that each row is
aggregated once per set.

## What testing found

About 700 written statements are compared with PostgreSQL on six topologies. The first run, on one, had five mismatches: the `LIMIT` bug,
two from a sequence whose increment was altered, and two that are now documented differences.

Then each statement was mutated by a few tokens, 80 times, and both servers ran the result. That found the real shape of the `LIMIT`
bug; `t = t` on whole rows, which must treat nulls as equal unlike `ROW(...) = ROW(...)`; and a table name accepted as an index
column. The other differences were row types, unordered results, and which of two errors is reported. Those make the comparison too
noisy to keep, so `tests/sql/test_mutations.py` checks only that no mutation causes a crash or an internal error.
