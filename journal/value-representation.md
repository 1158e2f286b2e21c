# Values, numerics and the evaluator

All times come from loops over one operation (best of five) or from one scan (best of three) on an AMD EPYC virtual
machine that other work was loading heavily. Repeated measurements differed by up to a factor of two, so only larger
differences mean anything.

## A value describes itself

Postgres-XL and Citus have sent rows to the wrong shard because a key was spelled in another type or scale. That can
happen whenever comparison, hashing and key encoding each take a type as a separate argument. Here a `Value` carries a
kind, all three are functions of the value alone, and the resolver guarantees that the two sides of a comparison have the
same kind. char(n) and jsonb have kinds of their own for this reason only: they are strings that compare differently.

A value takes 24 bytes. 16 would have put uuid, interval and 128-bit numerics on the heap; that layout was rejected without
being built. Rows store a tag byte per value instead of a null bitmap and offsets, so a row needs no schema version, and a
column added later is simply absent. Decoding the third of five columns takes 22 ns and all five 39 ns.

`regclass` must print a name that only the catalog knows. Giving the output functions a catalog would have made the lowest
layer depend on a higher one, so the cast looks the name up and the value carries both the OID and the name.

## Numerics: an Int128, then GMP

Up to 37 digits a numeric is an inline `Int128` and a scale. `sum` adds values of one scale as plain integers: 3 to 4 ns per
row, the same as for `bigint`.

Larger numerics first used Boost's `cpp_int`, which needs no library. The value fuzzer then timed out while converting a huge
number to digits. Such a statement is a few bytes long, and it blocks an event loop.

| At the size limit | `cpp_int` | GMP |
|---|---|---|
| Print 131,000 digits | 197 ms | 4 ms |
| Divide 131,000 digits by 60,000 | 740 ms | 17 ms |

GMP was chosen. It is under the LGPL, so the first release's static link obliged whoever distributed the binary to also
supply what is needed to relink it. It is now the one shared library besides glibc, which costs no installation: Debian's
coreutils depends on it.

## The evaluator walks the tree

A bytecode or a batch evaluator was not built: a point statement evaluates a few nodes once, and in a scan reading the row
costs more than a simple expression. Two things mattered. Leaves are read in place, and errors are stored in the evaluator,
so the successful path builds no `Status`. And conditions return an enum in a register; the first version built a boolean
`Value` for each.

| ns | Boolean `Value` | Enum |
|---|---|---|
| `bigint >= $1` | 18 | 6 |
| Two of those under `AND` | 39 | 14 |

`bigint - $1` takes 20 ns, and `(numeric - $1)::numeric(18, 2)` 65 ns.

Functions that wait, such as `nextval`, go through a separate coroutine that awaits the operands and hands the rest to the
ordinary evaluator. Hoisting such calls out of the expression was considered, but it runs them in `CASE` branches that are
not taken.

A literal such as `'2024-01-02'::timestamptz` depends on the session's zone, so a cached plan cannot hold its value. The
resolver parses the literal under two different settings, and keeps it as a cast only if the results differ. The cost is a
parse per row unless the operator folds it first.

## Functions beside PostgreSQL

`SELECT count(expression)` over 200,000 rows on one group, against PostgreSQL 15 without parallel workers, in ns per row. The
scan alone took 140 to 240 against 60 to 100, which explains most of the gap for cheap functions.

| Expression | Before | After | PostgreSQL | Change |
|---|---|---|---|---|
| `to_char(timestamptz, ...)` | 4,159 | 1,426 | 370-620 | Test the first letter before comparing a template pattern |
| `to_date` | 2,386 | 589 | 290-340 | The same, and an array of fields instead of a map |
| `jsonb = jsonb` | 1,051 | 235 | 130-420 | Decide by bytes or size before building keys |
| `LIKE '%77%'` | 575 | 332 | 190-210 | Skip to the next candidate byte |
| `ln(numeric)` | 7,003 | 5,363 | 3,000-3,300 | One series instead of two |

Abseil's civil time was then replaced by `std::chrono` within one 400-year cycle: `date_trunc` went from 183 to 99 ns and
`extract` from 128 to 65 ns, within the noise of that day. `to_char`, and `sqrt`, `ln` and `power` of numerics, remain two to
four times slower than PostgreSQL's. Regular expressions, `md5` and the jsonb builders are level with it or faster.

## What the tests found

- About 9,800 expression cases gave 21 mismatches on their first run: error codes of `date_trunc` and `json_build_object`,
  the last representable timestamp, inputs that PostgreSQL refuses as a `time`, and one type modifier. The last two are
  documented differences.
- The first random query found that every `ORDER BY ... LIMIT` ran as `WITH TIES`: libpg_query numbers that enum differently
  from PostgreSQL's headers.
- The generator's own mistakes were updates of unique keys, whose failure depends on the order of the rows, and comparing
  type modifiers, which PostgreSQL derives after constant folding.
- The value fuzzer found that `pg_snapshot` kept its input text, so equal snapshots could differ.
