# Which RocksDB, and what a failed read may do

**Problem.** A model-run trial found that a range `UPDATE` over 20 rows changed 4 and committed, on a healthy cluster.
Debian 12's RocksDB 7.8.3 drops the rest of a level, and reports success, when the first read of a table file fails.
Our non-blocking reads fail on purpose whenever a block is not in the page cache, so a rare upstream bug was routine here.
The store's tests had one file per level, and its damage test hit only that file.

`tests/cluster/test_table_files.py` has both reproductions. On f82de28 three statements each see 4 of 20 rows, and after one
flipped bit `count(*)` gives 12,000 of 48,000.

| Option | Verdict |
|---|---|
| Keep 7.8.3, and fail a scan if our file wrapper saw a failed read | It cannot see a checksum failure, and leaves the bug by which `CompactRange` breaks atomic flush (fixed in 8.1). Not built |
| Build Debian 13's source package, 9.10.0 | Chosen. apt fetches it with a private state directory, and the archive's SHA-256 is pinned. Debian's patches concern its build and other architectures, and are not applied |

## The build

RocksDB is an ordinary target of our Ninja graph, so it compiles beside our sources, and the sanitizers and the profile cover it.
That made the ThreadSanitizer suppressions unnecessary. Tools, the C API and most utilities are left out, and 12 sources share a
translation unit. 22 of the 24 units took 420 s of CPU, on a loaded machine. The download takes 3 s. Snappy, bzip2 and zlib
are gone, since no store ever used them.

The first list of sources did not link: the snapshot checker, which every compaction uses, refers to the transaction library.

## Later release notes

Read from 9.11.0 to 11.13.0. Most fixes concern features that we do not use: MultiGet, MultiScan, blobs, transactions, timestamps,
`SetOptions`, secondary instances, and remote, round-robin, FIFO or tiered compaction. These come close:

| Fixed in | Bug | Here |
|---|---|---|
| 11.12, 11.10 | Online recovery from a background error can recover part of a batch, race with another error, or never end | The first two need RocksDB's log, which is off. Online recovery is still disabled after any failure but a compaction's; the node restarts and replays our log |
| 11.11 | With `auto_readahead_size`, a scan can end early | It also needs `prefix_same_as_start` and `async_io`. The option is off anyway |
| 11.12 | A violated consistency check of the manifest can hang or corrupt memory | Remains. It follows another bug or damage |
| 10.9 | A compaction with range deletions stores a value type that older versions do not know | Only a downgrade meets it, and the data format's version refuses that |

## The fault tests

`store_fault_test.cc` builds three levels of several files and two files in level 0, with overwrites, deletions and range deletions
between them. It fails each read of scans in both directions, point reads, the row cache's admission, a compaction and an open, and
flips a bit in each block. `manager_store_test.cc` does so for outcomes. They found:

- **A readahead past the end of a file failed every non-blocking scan that reached it**, because `RWF_NOWAIT` returning 0 is treated as
  "would block". The answer stayed right, so only the test's lower bound on the number of reads showed it. Reads now stop at the file's size.
- **A damaged record length in the manifest opens the store at an earlier state**, because it looks like a torn write. Only the run
  that damages every byte (`SNAPSHARD_DAMAGE_STRIDE=1`) hit it. That is an old disk, which replication repairs, provided that all
  keyspaces go back together. A test now truncates the manifest within each record and checks that.
- **One flipped bit in a manifest record's type made the open loop forever.** The reader rejects a recyclable record in an ordinary log
  without consuming it. The same run found it, and was taken for slow until a debugger was attached. `cmake/rocksdb.cmake` changes that
  line to report corruption. A [later check](wrong-answer-audit.md) added a second patch.

Two more gaps were seen while writing them:

- **An unreadable sector was never repaired.** `EIO` stopped the node without marking the store, so it stopped again after each start.
  Discarding the store at once was rejected: one transient failure of shared storage would discard all three copies. The next start
  now reads the whole store, and discards it only if a read fails again.
- **A `CURRENT` file that names no manifest** gave an I/O error at each start. It now counts as damage.

## One thread for deleted ranges

Each dropped table started a thread that waited for its predecessor, so a drop of 2,000 tables with history took a node to 1,752
threads. Each store now has one from its opening, and the node stays at 17. More than 256 pending ranges become one range that covers them, which can rewrite live tables between them once.
