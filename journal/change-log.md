# The change log: archive, restore, feed and standby region

**State: the archive and the restore are [built, with changes](continuous-backup.md) (L1, L3, L5 to L7, L10, L11), and so is [the feed](change-feed.md). The rest is a design.** It is a model-labelled review of a first design against the source, and the design that results.

## Problem

A wrong `DELETE` or a lost site costs everything since the last full backup, and no other system can follow the cluster's changes. Point-in-time restore, `pgoutput` and
a standby region all need whole transactions in commit order. [Bucket moves](bucket-moves.md) need only one group's order, and read no log. So `WriteSetDecoder` has no user before the feed, and is not built.

## Options

| Source of the order | Verdict |
|---|---|
| The groups' `DecisionRecord`s | Their versions are upper bounds, they are logged lazily, and DDL has none |
| Rows through the manager, or a second log of rows | Every commit would pay |
| Each consumer replays the manager's log in its own `ManagerState` | The first design. Each slot would keep a copy of the manager's state inside that state, and `ApplyStep()` would also run in coordinators of another release |
| **Each manager member derives a commit index while it applies its log** | Chosen for the feed. It is stored like the abort set, so checkpoints carry it, and only while a slot exists. Its cost is not measured |

An entry of the index has a commit number, the ID, the version, the logged time, the `write_positions` and any catalog change. Rows come from the groups' existing logs.
A restore and a standby region replay the logs themselves, and need no index.

## Invariants

- **G1. The order is that in which `DecideCommit()` records commits**, deferred ones included. It respects chains and row locks.
- **G2. A commit is exposed only after all earlier ones, and once each participant's log has been read through the whole entry at its write position.**
- **G3. Its writes on a group are the prepared parts after its last abort record up to that entry, and its spills without rolled-back commands.** The feed never awaits a group's decision. Lock markers, imports and purges are no changes, and a replicated row counts on group 0 only.
- **G4. Only committed entries are read.** An archived object is named by timeline, group and index range, and is never overwritten. It has the term of its last entry and of the one before its first, which the reader compares.
- **G5. A hold is replicated, and advances only after a durable upload or the consumer's confirmation.** It stays at or before the first record of each transaction that the consumer still needs. Past its byte limit it is dropped with an alert.
- **G6. A hold does not promise that a member has the entries.** A reader tries all three and the archive. A gap is an error that names the group and the indexes.
- **G7. A base backup names a manager version that was read after its last checkpoint ended.** No restore goes to an earlier one.
- **G8. No two timelines of an archive issue the same ID.** A restore or promotion first creates the next timeline's object, exclusively. Timeline N starts N * 2^48 above the archive's first ID, as a skipped range.
- **G9. A published write says whether a committed row existed before the transaction, and has that row's identity.** Publishing is DDL, so the manager rejects writers with older plans.
- **G10. A reader's binary supports the [cluster version](cluster-version.md) of what it reads.** Each archived object names it.

## Counterexamples to the first design

| | Interleaving | Rule |
|---|---|---|
| D1 | Commits were to come from `StepResult`. It has only a delta, sorted by ID and mixed with read-only transactions, and a step that skips IDs has none. A deferred commit's positions are in an earlier batch | G1 |
| D2 | An early prepare is withdrawn, which logs an abort, and the same ID prepares again and commits, possibly within one entry. A decoder that takes an abort as final loses the transaction; one that ignores it emits rolled-back rows | G2, G3 |
| D3 | A slot's restart index is that of the decoder's oldest undecided transaction. T is decided on group A, but waits for group B's reader. A's hold passes T, and the coordinator crashes. Half of T is gone | G5 |
| D4 | A restored cluster archives to the same location. "Group and index" now names other bytes, so a later restore mixes two histories | G4 |
| D5 | An operator restores to V, runs, and then restores to V again. Both skip 2^40 from the same `xmax`, and issue the same IDs | G8 |
| D6 | Online repair discards a damaged log up to the durable index, and a reseeded member has no old log. Replacing three members in turn loses held entries with no fault | G6; a planned replacement first awaits the holds |
| D7 | A checkpoint stores a commit above V, and no log can undo it. The checkpoint's `last_commit_version` lags by a heartbeat, so it cannot show that | G7 |
| D8 | The executor logs each operation, but a write set has one net write per key. `SET id = id + 1` deletes key 2, and an `InsertionStep` inserts it. The last operation is an insertion, of a key that the subscriber has. An insertion followed by an update fails the other way | G9; the flag must survive savepoints and repeated READ COMMITTED runs |
| D9 | `SET code = code + 1` on a unique column succeeds here, because keys are checked at the statement's end. As updates in key order, it stops a PostgreSQL subscriber for ever | Emit a deletion and an insertion for a row whose unique key another row of the transaction takes |
| D10 | An open bulk load fills the decoder's bounded buffer. The next commit lies behind it in the log, and the load's client waits for that commit to reach the subscriber | Keep only the log indexes of large transactions, and read them again at the commit |
| D11 | A restore to V, after a switch, cuts the target's log at its last commit, before the imports, or the source's before the seal | B13 and B14 of bucket moves; a restore cancels each move that is not open |
| D12 | A standby region applies the logged `CleanupRecord`s, which know nothing of its reports, and removes dropped tables under them | It applies the lower of both retentions, also to dropped storage and purges |

Attacks that found nothing:

- **A cut at a write position contains no later commit**, because that entry preceded the vote. A cut between a prepare and its withdrawal leaves a transaction that is in flight at V, and is aborted.
- **A deposed primary or a lagging standby** returns a prefix of the committed log. The manager rejects a commit whose writes a later primary lacks.
- **Trials and dry runs** log nothing. Timestamps of ordered locks decide only who is whose predecessor.
- **Restricted snapshots** do not concern the feed. A standby region sees no votes, so its readers need whole lists, from its own manager.

## The consumers

**Archive.** One standby per group uploads each second, and writes base checkpoints. Any member resumes at the hold.

**Restore.** Cut the manager's log at V: by logged time, which never decreases, or at the step before a given commit. That also omits the other commits of its step. Cut each group's log at the highest of its
checkpoint's applied index and its `WriteIndexes` at V. Then expire all sessions, skip IDs by G8, drop the slots and holds, and start under a new cluster ID. Ordinary recovery decides the prepares.
Each group's term must start above its registered one, which can exceed the last term of its cut log; otherwise `RegisterPrimary` is ignored.

**Feed.** A slot is manager state: its owner's session, the confirmed commit number and a restart index per group. Only the owner's session can advance it. Creation sets the holds, awaits older prepares and spills, and then exports
a snapshot. A joining group gets the holds before its first write. The LSN derives from the commit number. A transaction emits deletions, then updates, then insertions, under the catalog of its commit.

**Standby region.** A continuous restore, which exposes the last version that satisfies G2. Promotion is the end of a restore.

## Steps

Each is meant to take about 45 minutes with its tests. Steps of one round share no file. L3 conflicts with M8 of bucket moves, L4 with M6, and L9 with M1, M5 and M9; build each pair in sequence.

| Round | Step | Files in `src/` | Test |
|---|---|---|---|
| 1 | L1. `LogReader`: committed entries from any member | `replication/{log_reader,log_store,replicated_log}` | D6; recycled segments |
| 1 | L2. `WriteSetDecoder`, without I/O | `changelog/write_set_decoder` | D2, D10; the same rows as `GroupState` |
| 1 | L4. Logged time and the commit index | `manager/{commit_index,manager_state,manager_store,command.h}` | D1 |
| 1 | L5. Archive objects and timelines in a directory | `archive/{object_store,archive_layout}` | D4, D5 |
| 2 | L3. Holds | `replication/{log_holds,replicated_log}`, `datanode/group_state`, `manager/manager_store` | The byte limit; failover |
| 2 | L6. The cut, without I/O | `archive/restore_point` | D7, D11 |
| 2 | L7. S3, through a library | `archive/s3_object_store` | A real server |
| 2 | L8. `CommitStream`, without I/O | `changelog/commit_stream` | D3; a constant total |
| 2 | L9. Prior existence and identity in writes | `sql/executor/write_operators`, `datanode/write_buffer`, `storage/write_set.h` | D8 |
| 3 | L10. The uploader and base backups | `archive/uploader`, `cli/member_role` | A full or unreachable archive |
| 3 | L11. `restore`, retention and the archive's check | `archive/restore`, `cli/main.cc` | Every version of a simulated run |
| 3 | L12. Publications | `sql/{parser,ddl,catalog,system_catalog}` | Against PostgreSQL |
| 3 | L13. Slots | `manager/{slots,manager_state}` | Two owners; failover |
| 3 | L14. `pgoutput` messages | `pgwire/logical_replication` | D9 |
| 4 | L15. Replication sessions and the first copy | `coordinator/session/replication` | `CREATE SUBSCRIPTION`, `pg_recvlogical` |
| 4 | L16. Continuous replay | `archive/follower` | Lag at 80 ms |
| 5 | L17. Reads and promotion in a standby region | `datanode/*`, `cli/*` | D12. It needs a design of its own first |
