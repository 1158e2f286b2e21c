# The suite under sanitizers, and a new user's first commands

All runs shared a 32-core machine whose load average was mostly between 50 and 130.

## Sanitizers

**Problem.** The `asan` and `tsan` presets existed, but the whole suite had never run under either. The
row cache, the scan threads and the write-back are all code that the simulation runs in one thread.

### Results

| Commit | Preset | ctest | pytest | Reports |
|---|---|---|---|---|
| c77e078 | `asan` | 20 passed | 616 passed | None |
| c77e078 | `tsan` | 20 passed | 616 passed | None |
| 47e2561 | `asan` | 20 passed | 617 passed | None |
| 47e2561 | `tsan` | 20 passed | 616 passed, 1 failed (a) | None |
| 05b49c2 | `asan` | 19 passed | 622 passed | None |
| 05b49c2 | `tsan` | 19 passed | 621 passed, 1 failed (b) | None |

pytest skipped nothing. `simulation_test` was not run again on 05b49c2, where both of its binaries are identical to those
of the earlier rows. It takes up to 16 minutes under a sanitizer.

- (a) Both presets ran `npm ci` in one directory at once. The test passed alone.
- (b) The second test on a cluster, an isolation scenario, got 40001 instead of 23503. Two primaries were replaced 3 s after the start, under a load
  average of 100, and a failover aborts the transactions that hold locks there.
- In extra runs under `tsan`, `test_concurrent_ddl_statements_are_retried` got 40001 once in 8 runs. The likely cause is that
  a step of an index build gives up after 20 attempts, whereas other statements are retried for 20 s. See the last section.
- One extra run under `tsan` had an error in `test_a_writer_under_the_old_definition_cannot_commit` **whose text was not kept**.
  It may have been a report. Eleven more runs of that test did not repeat it.

No limit, timing, workload or seed of a test was changed. The fault tests pass within their limits, although
the wallet demo reaches only about 800 transactions a second under ThreadSanitizer, against 9,000.

### What the runs found

| Finding | Cause | Fix |
|---|---|---|
| A node exited with status 66 and a report of a thread leak | The last thread that compacts a deleted range stayed joinable until the next one, and kept its stack. It was bounded at one per node | A detached thread and a future (9183985) |
| Three fuzzers did not link under `tsan` | libFuzzer pulls in the static libstdc++ first, and both it and the sanitizer define `__cxa_guard_*` | Those links allow multiple definitions |
| One TLS test failed under `asan` | Its PID namespace had the parent's `/proc`, where LeakSanitizer looks for threads | `--mount-proc` |
| Reports could be lost | Only the logs of the shared cluster fixture were searched, and the fault runs kill their nodes | See below |
| A new system would have no symbolizer | It is in `llvm-19`, and suppressions match function names | The sanitizer presets install it |

That thread leak is the only finding in the product: no report of a memory error, undefined behavior or a race in our code was seen.
The suite did not show it, because it needs a reclamation and then an orderly exit. Six more minutes of random faults
did (`tests/faults/run.py --no-isolate --shared-hosts --setting cache_size_mb=16 --random-minutes 6 --rate 300`, on ab26747:
35 faults under `tsan`, and 52 under `asan`, which passed all 25 checks). A TRUNCATE of 100,000 rows and
`cluster down` 25 s later then gave three reports before the fix and none after it.

### Does a report fail a test?

Each pytest worker sets `log_path` to a directory of its own, and reads it after every test. To check that, three
faults were put into a standby's metrics handler in turn, and triggered by a test that ignores all errors: a use
after free, a signed overflow and a data race. Each failed the test with its report, and the same build passed
without the trigger. Two notices of AddressSanitizer about `swapcontext` are left out. They appear when the parser runs a long
statement on its own stack, and no report followed them.

### Races in RocksDB

The first `tsan` run had no suppressions, and gave 551 reports. In each of the 543 that were complete, RocksDB had made one of the accesses through an
intercepted function: mostly a `memcmp` of a key, against a later `delete` in a background thread. The guess was that its atomic
reference counts order the two. But a store that is closed during a read would look the same, so the guess was tested:
Debian's source of RocksDB 7.8.3 was built with `-fsanitize=thread` and linked instead, with no suppressions.

| Run | Debian's library | Instrumented library |
|---|---|---|
| pytest, on ab26747 | 535 reports in 616 tests | None in 613 tests (without the 3 of the package) |
| `storage_test` | 16 reports | None |
| Its RocksDB tests, 15 times, on 9183985 | 1,048 suppressed reports | None |

```sh
apt-get source rocksdb && cmake -S rocksdb-7.8.3 -B rocksdb -G Ninja -DCMAKE_BUILD_TYPE=Release \
  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS=-fsanitize=thread -DCMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG' \
  -DUSE_RTTI=ON -DPORTABLE=ON -DWITH_LZ4=ON -DWITH_GFLAGS=OFF -DWITH_LIBURING=OFF -DFAIL_ON_WARNINGS=OFF
ninja -C rocksdb rocksdb
cmake --preset tsan -B build/tsan-rocksdb -Drocksdb_archive="$PWD/rocksdb/librocksdb.a"    # Empty tsan_suppressions.txt too.
```

| Option | Verdict |
|---|---|
| Always build RocksDB with the sanitizer | Exact, but it needs a source repository and 324 more files. Kept as a manual check |
| `race:rocksdb::` | Hides any race in a callback of ours, and any race on a buffer that we pass in |
| Twelve named functions: two that fill the memtable, and ten that free objects | Chosen |

The narrow list has a cost. Its first version, from those reports, missed the destructor of a table reader, which
failed `storage_test` in a later run. Other rare ones may remain.

### Not covered

Nodes exit without destructors, so LeakSanitizer never sees a node. A transaction's write buffer is an arena and the row cache packs
rows into pages, so an overrun within one allocation is invisible. The other Debian libraries, such as libpg_query and OpenSSL, are not instrumented.

## A new user

**Problem.** Every development machine has long had all the packages, so it cannot show that a list is incomplete.

`debootstrap --variant=minbase` made a Debian 12 of 88 packages. It got `make`, `git` and `sudo`, and an ordinary user. One copy ran
`make demo` and another ran `make test`, each in a chroot and from a fresh clone. Both could read a shared compiler cache.

| Command | Commit | Result |
|---|---|---|
| `make demo` | fd6ab0c | Passed in 2 min 38 s. It installed 155 packages: 261 MB to download, and 1.5 GB on disk |
| The README's quick start, word for word | fd6ab0c | Passed |
| `make test` | 9183985 | Failed in apt |
| `make test` | 1339673 | 8 min 9 s, with 478 more packages. ctest: 20 passed. pytest: 612 passed, 4 failed, and 1 skipped because it needs root |

`make test` was not run there again after the fixes below. The four tests passed on the development machine.

- **`make test` could not install its packages.** For matplotlib, apt chose SciPy, which depends on Boost 1.74, and that conflicts with the build's
  Boost 1.81. The development machine had the alternative to SciPy, `python3-munkres`, which no list named. Now the list
  does (1339673). The second attempt reused the root, which by then had the build's packages and no others.
- **Two isolation scenarios assumed that IDs follow the order of begins.** A coordinator takes IDs ahead of use from 16 begins in 200 ms, and
  the scenarios' setup comes close to that. Forty queries before each scenario made three of them fail. With 93aa0a9 all 48 pass,
  with that burst on either coordinator or both.
- **One test committed before SIGSTOP had stopped the standbys.** In a copy of it, the commit finished in 1 of 40 runs. With a wait for
  every thread to stop (05b49c2), it finished in none of 40.
- One test needs a user namespace, which the kernel refuses inside a chroot. It passes for an ordinary user outside one.
- The README did not say that `make` must be installed first. It does now.
- The quick start needs `psql`, which `make build` installs only as a dependency of `postgresql-server-dev-15`.

## Afterwards

The limit of 20 attempts for a step of an online index build is now 400, which takes about the 20 s that the docs promise. The failure that
suggested it was not reproduced, so this fix has no test of its own.

Four source commits followed the final promise check: the reclamation thread, two on backups, and this one. So the check ran once more, on 05ffb65:
`tests/faults/run.py --random-minutes 7 --seed 5 --rate 2000` made 49 faults and passed all 25 checks. On that commit the 203 processes of the full
topology started in 2.0 s, and 4 s later idled at 0.69 cores and 4.3 GiB (one run; it was 0.24 cores and 3.7 GiB before the speed work).
