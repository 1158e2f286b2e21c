# Design review of `src/sql`, the benchmarks and the scripts

A model-labelled review: a model that had written none of the code read it against the rules of
[the other design review](design-review.md). It read `src/sql` (about 38,000 lines) except the
system catalog's tables and views and some of the parser's headers, all Python and most C++ in
`benchmarks`, `scripts`, and `tests/support`. It only skimmed the other tests, and left out
`tests/faults`.

Every include points downward in the order of [the architecture](../docs/architecture.md). `scripts`
had no findings. A detector of repeated lines found 247 pairs in the whole tree at five lines. Those
among its first 80 that concern this part were declarations and boilerplate: every repetition below
was found by reading.

## Bugs that were fixed

**A stored expression lost its outermost cast.** A backup, `pg_get_indexdef()` and
`ALTER COLUMN TYPE` all print a stored expression as SQL. The printer removed a cast at the root, on
the assumption that the binder had added it to assign to the column. It also removed those that the
user wrote:

| Written | Printed and bound again |
|---|---|
| A unique index on `(created::date)` | An index on `created`, which accepts two rows of one day |
| A generated column `amount::int` | `amount`, not rounded |
| `DEFAULT current_date` | `now()` |
| `CHECK (n::boolean)` | Error `42804` |

The test of backups missed it, because it compared the source's dump with the dump of its restore,
and both lacked the cast. Now the printer removes nothing, the binder marks a cast that was written,
and `ColumnDefinition::GetWrittenDefault()` omits only the other kind. Backups and defaults from
before the fix (`7e1f444`) are not repaired.

**Some printed expressions did not parse, or parsed to something else** (`e5628c4`). `extract()`,
`position()` and `current_user` were printed as ordinary calls, which the grammar refuses. Their
names are now quoted, also in `EXPLAIN`. A subscript of a call lacked its parentheses. `bpchar`
without a length was printed as `character`, which means `character(1)`.

Before these two fixes, the extended `test_a_restore_on_other_groups_equals_the_source` failed, and
four new statements of `table_alterations.sql` differed from PostgreSQL. Afterwards a one-time check
stored 1,838 expressions of the SQL cases as defaults, printed them and evaluated the text: none
differed.

**Four benchmark scripts left their servers running after `SIGTERM`**: `bulk_loads.py`,
`client_paths.py`, `compare_versions.py` and `train_profile.py` had no handler. It is now installed
where a server's directory is created. Checked once with `client_paths.py` on both systems; there
is no test of it.

**A long operand of `BETWEEN`, `NULLIF` or `CASE x WHEN` was printed as `...`**, so that the backup
succeeded and the restore stopped with a syntax error. [The backup's journal](backup.md#definitions-that-did-not-survive-a-restore)
has the fix, and the further bugs that a round-trip test then found.

## What else was changed

None of these changes to `src` is meant to alter behavior. They were not timed.

| Finding | Change |
|---|---|
| Only tests decoded keys (`DecodeKey`, `KeyReader`), and nothing used `HashRow`, `RowHash`, `RowEqual` or one overload of `GetBucket` | Removed, with their tests. `IsKeyDecodable` is now `AreEqualValuesIdentical`, which is what its callers ask |
| Resolving a scalar call was written five times, truncating UTF-8 three times, and a row's memory size and the test for a NULL literal twice | `ResolveScalarCall`, `TruncateUtf8`, `GetMemorySize`, `IsNullLiteral` |
| Building references to a statement's columns was repeated | `BoundStatement::MakeReference` |
| The limits on names, columns and UTC offsets, and the epoch's offset, each stood in several files | One constant each |
| `sql_types` included headers of `txn` without linking it | Linked |
| Vague names and metaphors: `NameSameRow`, `IsFull`, `headless_`, `obstacle`, and a `DescribeGroups` that set properties | `HaveSameRowKey`, `IsFullJoin`, `pending_streams_`, `restriction`, `SetAggregateProperties` |
| Four comments were untrue or misplaced | Corrected |
| The benchmarks started a cluster in three ways | `local_cluster.start_cluster` |
| Scripts imported other scripts, and repeated options, memory readings and the comparison of systems | The modules `commands`, `options`, `processes`, `system_comparison` and `wallet_cluster`. Quoted command lines still work. `long_report.py` and `larger_than_memory.py` now share the default port 25432, and need the modules beside them |
| The storage benchmark was under `tests` | `benchmarks/storage` |
| The docs gave `--workload payments` to the wrong script | Corrected |

Afterwards the unit tests of types, DDL and the executor passed, as did three fuzzers (values,
functions, decoders) and 380 tests on real processes (SQL, clients, backup, stored format, schema
changes, constraints, the load generator and the views). Each changed benchmark script ran once at a
small size on a shared, overloaded machine. All succeeded except `long_report.py`: its run of 12
seconds passed six checks and failed the one on the drift of median p99 (5.2 to 6.7 ms). clang-tidy,
the sanitizers and the simulation were not run as part of this review.

## What was left, and why

| Finding | Why it stays |
|---|---|
| Big-endian integers (keys, the binary format, the sorter) and character classes are written by hand, though Boost.Endian and Abseil have them | They are on hot paths, and a change needs a timing on a quiet machine |
| Near copies: `SubstituteColumns` and `BindToColumns`, `AddParent` and `MakeNode`, three ways to make a table reference | Merging them changes the binder and the planner in many places, too late before the final checks |
| The messages for a foreign key violation and a missing column are each built in several places | The same reason |
| The binder identifies a clause by comparing its name as a string | The same reason |
| `DistinctOperator` is in `sort_operator.cc` | Small |
| A referential action on an input of a generated column fails with `0A000`, though the planner can recompute the column | Allowing it is a change of behavior |
| `tests/support` and `benchmarks` each start clusters and PostgreSQL | Most benchmarks must run without pytest and psycopg |
| `storage_benchmark` parses its arguments by hand, and no default target builds it | A developer's tool. It was built after the move |
