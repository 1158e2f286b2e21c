# Design review of the source outside `src/sql`

A model-labelled review: a model that had written none of the code read all of `src/` outside
`src/sql`, about 35,000 lines, against these rules. Dependencies point one way, each file has one
job, no logic is written twice, no dead code or unused switch remains, nothing is written by hand
that one of our libraries does, names are technical terms, and comments are true.

Besides reading, it used scripts that list the includes between directories, names that occur only
where they are declared, includes whose names a file never uses, and metrics that the docs lack. A
detector of repeated lines found 173 pairs in all of `src/` at five lines. Those among its first 80
that concern this part were all runs of declarations: every repetition below was found by reading,
because each copy had other names and another shape.

## One bug

A session is not destroyed while it commits. If its connection closed at that moment, nothing
destroyed it afterwards until its query string had ended. So after a disconnect or a
`pg_terminate_backend()` in the `COMMIT` of `BEGIN; ...; COMMIT; UPDATE ...; COPY t FROM STDIN`,
the later statements still ran, and the `COPY` held its locks and snapshot until the idle timeout of
two hours. The existing test of disconnects had one statement per string.
`DisconnectDuringACommitEndsTheRestOfTheQuery` failed in its first iteration. The loop over the
statements now stops at a closed connection, as the loop over messages always did.

## What was changed

Apart from that fix, no change is meant to alter behavior, and none adds work to a transaction. They
were not timed.

| Finding | Change |
|---|---|
| Passing a worker's result to a callback was written five times | All use `RunBlockingCall`, which moved from `replication` to `rpc` |
| Running a loop until a task ends was written twice, once in the PostgreSQL client's header | `RunUntilDone` in `rpc` |
| Write, flush, rename and flush the directory stood in four files, and reading a whole file in two | `files/whole_file.h` |
| SHA-256 was wrapped twice | `ComputeSha256` |
| The client had its own copies of the server's protocol codes, and the version stood in three files | The constants of `pgwire` |
| COPY's escapes, end marker and row size error were each written twice | `copy_format.h`, and one function |
| The load generator raised the limit on open files, which `main()` had done | Removed |
| Lower case and case-insensitive comparison by hand | Abseil |
| The CMake target `absl_time` was mostly used for Abseil's strings | Renamed to `absl` |
| `Link::GetQueuedSize()` was documented as the senders' flow control, but no sender called it | Removed, with the simulator's accounting for it |
| An option that nothing set (`write_buffer_size`), an unused accessor, 11 unused includes | Removed |
| The in-memory store was part of the product, but only tests use it | Moved to `tests/simulation/memory_store` |
| Everyday words and metaphors: `Ask…`, `Judge…`, `HasSupply`, `Order`, `HasPeerVanished`, `streaks_`, `WarnIfAlone` | `Query…`, `Evaluate…`, `HasPrefetchedIds`, `RequestRefill`, `IsPeerUnresponsive`, `consecutive_counts_`, `WarnOutsideBlock` |
| The table of directories lacked `backup`, and put `pgwire` above `sql`, which uses its SCRAM verifier | Corrected. With that order every include points downward |
| Four metrics and several files were in no document, and four comments were untrue | Corrected |

After these changes the unit tests of the changed directories passed, as did the simulation's tests,
2,000 further seeds, and 198 tests on real processes (backup, commands, security, stored format,
maintenance, the load generator, the views, the protocol and sessions). clang-tidy and the
sanitizers were not run as part of this review.

## What was left, and why

| Finding | Why it stays |
|---|---|
| Four structures compare keys by a 16-byte prefix first: in `WriteBuffer`, `PageTable`, `VersionOverlay` and `RowStore` | Each is packed for its container on the hot path. Merging them needs a timing on a quiet machine |
| Two merges of cache records: one copies bytes, one visits records | The same reason |
| `KeyValueStore::ReadChunk` returns the row cache's record format, so the general interface knows its decorator | It lets a scan read a page without decoding it first |
| The TLS 1.3 record layer repeats OpenSSL's | A measured decision: [tls-records.md](tls-records.md). It never starts a key update itself, so one key can pass RFC 8446's limit for AES-GCM, 2^24.5 full records or about 390 GB, on a long-lived link |
| Connection URLs are parsed by hand | Boost.URL would be a new package, and its strict grammar may refuse URLs that are accepted now. Not tried |
| `CHECK_NE` and three SQLSTATE constants are unused, and the role names stand in both `NodeId::GetName()` and `GetRoleName()` | Every file includes those headers, and a full rebuild did not fit before the final fault check |
| `SetLogLevel`, `LockTable::GetLockCount`, `Listener::GetPort`, `GetConnectionCount` and sessions without authentication serve only tests | Each is a line or two, and the tests have no other access |
| `ConfigureLogging` returns a message and not a `Status`, and the load generator has its own `MakeFileError` | Small, and the second would change messages |
| `pgwire` does no I/O but links `rpc`, for `crypto.h` alone | The direction is right. A directory for one file is not worth it |
| `transaction_table.cc` has both two-phase commit and a new primary's restoration, in about 440 lines | They share all their state. It is the first file to split if it grows |
| Some names are still everyday words: `LeaveOutSlowStandbys`, `HasTurn`, `HasRoom`, `IsUseful`, `is_privileged_`, `JudgeSpilledRow`, the load generator's `Evidence` | Their files were being changed at the time, and afterwards a renamed function would have lost its optimization profile |

## The fault check's new tests

The same review read the changes that added payments, schema changes, sequences and provisional
first statements to `tests/faults`. No earlier check became weaker, and each new check of a history
has a case in which it fails. As reviewed, three could pass without checking much:

- `delay_first_snapshot` did not require its concurrent write to succeed.
- `check_path_coverage` accepts a history without counts, as one recorded on separate machines is.
- Those counts include the load generator's transactions, not only the recorded clients'.
