# An independent check of real processes

The simulator runs the protocol code, but not the sockets, TLS, RocksDB, the SQL layer or the kernel, and its
authors wrote the server. `tests/faults` was written by a model that had not written the server, from the promises
and the user docs, before the first binary existed. It read server code only to diagnose a failure.

## The promises, and what checks each

| Promise | Source | Check |
|---|---|---|
| An acknowledged commit is stored, once | P1 | `check_transfers`, `check_balances`, `check_list_contents`, `check_counters`, `check_load_generator` |
| An aborted transaction leaves nothing, and nobody reads it | P2 | `check_transfers`, `check_list_contents` |
| Every later snapshot sees an acknowledged commit, on any coordinator | P1 | `check_commit_visibility`; the real-time edges of `check_snapshot_isolation` |
| All or none of a transaction is visible, also on five groups | P2 | `check_totals`, `check_reports`, `check_snapshot_isolation`, `interrupt_commit` |
| Of two concurrent writers of a row, at most one commits | P3 | `check_snapshot_isolation`, `check_list_contents`, `check_balances` |
| The snapshot that a client is shown is the one that it reads under | The design family | `check_reads_match_snapshots` |
| No ID is issued twice | P4 | `check_unique_ids` |
| Snapshots never go backward | P4 | `check_snapshot_order`: one chain, in real-time order |
| Writes resume within 10 s | P5 | `check_outages`, `check_timeouts`, `Injection.wait_for_failover` |
| An unknown outcome settles within 30 s, to what is stored, on every coordinator | P5 | `check_outcomes` |
| A dead coordinator's locks go, and it stops pinning `xmin` | The user's second failure | `check_xmin_advances`, `check_timeouts`, `interrupt_commit` |
| Transactions in flight survive a manager failover | The user's third failure | `check_errors` on `held_write` |
| Other groups are not delayed | Fault list | `check_outages`: 2 s, while a group is without a majority for 6 s |
| A long report survives manager and data failovers | Fault list | `check_reports` |
| A member with an old, empty or damaged disk never serves wrong data | Fault list, operations.md | It is made the primary under load; `check_replicas` |
| A disk error ends a node with a message, and nothing else ends one | operations.md | Exit statuses, in `check_fault_assertions` |
| A node of another cluster is refused | Fault list | `replace_with_foreign_node` |
| A stalled or vanished client's locks are released | Fault list | `abandon_transaction` |
| A saturated cluster has no failover or session expiry | Bounds | `saturate` reads the logs; `check_errors` |
| Clients see only errors that they were told to handle | guarantees.md | `check_errors` |
| A retry under the same unique key commits once, or gets 23505 | guarantees.md | `check_payments`, `check_balances` |
| A transaction that arrives whole is retried for 20 s, without a 40001 | clients.md | `check_internal_retries` |
| DDL commits or aborts with its transaction's writes | sql.md | `check_schema_changes`, `check_counters` |
| A sequence neither repeats nor goes back, also across failovers | sql.md (as in PostgreSQL) | `check_sequence` |
| Writes that were rolled back to a savepoint stay invisible, also if they had been prepared | sql.md (as in PostgreSQL) | `check_list_contents` |
| A first statement's result belongs to the transaction's snapshot | P1, P2 | `check_snapshot_isolation`, `check_reads_match_snapshots`, `delay_first_snapshot` |
| Unique and foreign keys hold across groups | sql.md | `test_constraints_under_faults.py` |
| Under a partial partition every coordinator writes, and its open transactions continue | guarantees.md | `partial_partition_faults.py`, with `check_outages`, `check_errors` and `check_reports` |
| The failure of a host's relays neither stalls nor aborts other groups | guarantees.md | The `*_host_relay` faults, with `check_outages` (2 s) and `check_errors` |
| No result or error on a hot row comes from a transaction that did not commit | P2 | `check_merchant_versions`, `abort_commit_chains` |
| Whole transactions on a hot row lose no update, and are declined only on a current balance | P1, P3 | `check_merchant_balances`, `check_merchant_visibility`, `check_merchant_responses` |
| A primary that no coordinator reaches hands over | P5 | `cut_routes_to_coordinators` |
| A primary leaves a degraded host, and returns to member 0 | operations.md | `placement_faults.py` |

Other suites check these promises, without a recorded history:

| Promise | Source | Test |
|---|---|---|
| A backup has one snapshot, and survives a failover | operations.md | `tests/cluster/test_backup.py` |
| Switchover, rolling restart, draining and member replacement lose nothing | operations.md | `tests/cluster/test_maintenance.py` |
| An online index build is complete or absent | sql.md | `tests/cluster/test_schema_changes.py` |
| One member restores a group, and three empty disks form none | operations.md | `tests/cluster/test_commands.py` |
| A client's retry keeps its age, and its reservations expire | clients.md | `ClientRetryTest`, simulated only |
| A transaction that locks a row sees its earlier holders' writes, or fails | guarantees.md | `tests/simulation/sql`, simulated only under faults |
| A primary whose store hangs hands over | guarantees.md | `OutageTest`, simulated only: freezing a file system also stops the log |

Not checked here: that old row versions are really removed once `xmin` advances (clients cannot see it),
a flush that fails once and then succeeds, the third copy of a commit, and the throughput targets.

## Decisions

**One graph for isolation and real time.** The textbook test searches for a cycle without two adjacent
anti-dependencies. Splitting each transaction into a begin and a commit vertex turns that into plain acyclicity, which
`graphlib` decides in linear time. Real-time order is a chain of time vertices, so it needs O(n) edges and not O(n²).
As a control, the recorder runs against PostgreSQL 15: REPEATABLE READ passed all 20 checks, and READ COMMITTED failed
three (reports, the graph, and 40 reads that contradicted their snapshot, in 4 s).

**Both ways of sending a transaction.** Fetching the ID switches off the coordinator's internal retry, so a recorder that
always fetches it would never test that path. About a third of the transactions arrive whole, and only the stored rows settle them.

**A fault lasts until the cluster has recovered from it.** With a fixed 5 s, a cluster that never fails over would pass a
10 s limit. With a fixed 12 s, the catalog takes twice as long.

**Commit steps without hooks in the server.** Packet filters decide which groups and managers a commit reaches. In the first
run, the four transactions that were stopped before the manager's step were aborted, and the four after it committed.

**A file system per node.** On an ext4 image, `fallocate` fills the disk, `fsfreeze` hangs a flush, and the shutdown ioctl without a
log flush gives EIO and drops unflushed writes. A FUSE file system could do more, but would add Python to every flush.

**Count the paths.** After the speed work, the history no longer covered the protocol: every interactive transaction fetched its ID
first, so none ran under a provisional snapshot, none used a savepoint, and no link was a Unix-domain socket. `payment` and the locking
list transactions were added beside the existing clients, and `--shared-hosts` beside the existing layout. `run.py` now reads the
coordinators' counters around each fault, and fails if one never rose. They include the load generator, so the recorder was also run alone: in 20 s,
its 14,026 commits had 9,783 early prepares, 739 withdrawals, 502 repeated first statements, 663 client retries and 162 internal ones.

**DDL in bursts.** The first `schema_change` workload ran all the time, and hid bug 8: any DDL invalidates every plan, so a provisional
result was discarded whenever its snapshot was slow. It now runs for 5 s of every 20.

**What did not work.** libfaketime deadlocks in jemalloc's initialization, so a 30-line preloaded library moves the clock. The
kernel has no netem, so wirefilter adds the delay. `damage_table_files` first found no file, since a store flushes only after 64 MiB of log;
that also showed that the empty-disk faults had only replayed the log, so `erase_disk_after_flush` now forces a checkpoint.

## Bugs in the server

No run found a lost commit, a reused ID or a snapshot that went backward. Bug 8 was a wrong read. The others concern availability and errors.

| # | Symptom | Cause | Fix, and how it was verified |
|---|---|---|---|
| 1 | A member that started on a full disk died with SIGABRT | RocksDB went on writing its own `LOG` file after ENOSPC, and Debian builds it with assertions | RocksDB logs through our logger. `fill_disk` passes for both roles |
| 2 | After a coordinator's pause or partition, transactions that were 1 ms old got 72000, which applications do not retry | The session's expiry released their snapshots | First fix: 40001 if the snapshot is under 5 s old. The run on separate machines showed that a 6 s partition defeats that. Now it is always 40001 |
| 3 | A healthy coordinator's session expired 1.0 s after its last batch, on a saturated machine | One reply that was 250 ms late made the proxy close its link. The manager took the close for a crash and allowed 0.5 s, less than a rotation through both standbys with TLS. Inferred from the timestamps and the code. Both occurrences came about 1 s after another coordinator was killed, when its clients were reconnecting | 1 s on an established link, and a message before a deliberate close. Not seen in the 200 faults since |
| 4 | A client that vanished before a response kept its locks for over 105 s, until the test reconnected it | TCP sends no keepalive while data is unacknowledged, and retransmits for about 15 minutes | The coordinator checks `TCP_INFO`: 60.0 s. `TCP_USER_TIMEOUT` was rejected, because it also ends a live client that reads slowly |
| 5 | One data machine's disk at 10 IOPS took the whole cluster from 10,000 to 1,000 tps until it recovered | No single flush reached the 1.5 s limit for a handover | Hand over on accumulated lag behind the standbys. The first version reset the sum after one fast flush, and `slow_disk` still failed; now it decays. Outage 0.7-1.7 s. Not repeated on separate machines |
| 6 | With the manager primary and a coordinator cut off together, outcomes settled in 5.7 s and locks stayed for 6.8 s | The new primary gave inherited sessions 5 s | 3 s: now 3.6 s and 4.6 s on one machine |
| 7 | A primary that no coordinator reached caused an outage of 3.8 s; the goal is 2 s | | The manager: 1.7 s in later runs. A data primary: 2.8-2.9 s since `92ca606`, **still above the goal** |
| 8 | **A snapshot showed half of a transaction** (P2): `SELECT ... FOR UPDATE` returned 18 from one group, and the next read 19 from another. The reader could not commit, but got no error until it tried | A first statement's result is valid under the confirmed snapshot only while its lock is held. The primary answered and was replaced, another transaction committed, and then the snapshot arrived. Found by reading `e5dfb57`. The same reading gave a second interleaving, which only link timeouts prevented: the primary closes the link and frees the lock before the coordinator notices | `10e03ba`: a lost participant fails the confirmation, and a closed link does not release a provisional lock. `delay_first_snapshot` showed the bug in 2 of 5 injections before, and in 0 of 17 after. The second interleaving has a simulated test |

Only the targeted fault showed bug 8. The other 139 faults of that run did not, and neither had the simulation.

## Reviews of changed fault tests

Model-labelled, by reading. The reviewer of each change had not written it.

| Commit | Change | Verdict |
|---|---|---|
| `a33d5dd` | One recorder process per coordinator | As strict. The clients, timeouts and checks are the same. Only the first connections now precede the recording, and a reconnection still counts against its coordinator's probes. The control run on PostgreSQL went from one URL to two |
| `9ac7a1a`, `05252c9`, `4ed8023`, `7c72539`, `10e03ba` | New simulated faults, tests and mutations | Stricter: nothing was removed |
| `0b87093` | The snapshot reader's mutations follow its rewrite | As strict: each rule keeps a mutation that breaks it, and one rule is new |
| `0dbeba1` | Three quarters of the seeds commit with the first standby; the mutation "waits for both standbys" applies only with `second_standby_wait` | The checks of P1 to P5 are unchanged, and now run with fewer copies. The default that this mutation guarded is gone, and guarantees.md says so |
| `f1e0324` | A simulated client repeats a transaction after 40001, where it gave up | Stricter: more attempts are recorded and checked |
| `e5dfb57` | A third of the simulated transactions begin provisionally | As strict for the others. It did not find bug 8 |
| `9047d56` | The log's mutation and the simulated disk follow `AppendDurably` | As strict. The simulated disk does not write the zeros that pad a block, so only the real-process disk faults cover those |
| `6df5c6e` | The admission limit per turn becomes a parameter of its test | As strict: the same assertions |
| `395991d`, `7d3def8`, `f4d1a8e`, `fec3bb8` | Renames in the mutations; the memory store moves to the tests | As strict |
| `91eeae0` | The store's model test accepts any prefix of the unflushed batches after a reopening, where it required none | **Looser, and right.** The old assertion exceeded the contract in `key_value_store.h`, which did not change. It still rejects a lost flushed batch, a partial batch and a gap. It would no longer notice that RocksDB's own log is on, which costs only speed |
| `a1585d5` | The new workloads, checks and options of `tests/faults` | As strict: the defaults are the old values, and `check_payments` closes both exemptions for payments. The reviewer noted that `delay_first_snapshot` passes trivially if its write does not commit in time, so the fault now prints that |

Several of these draw further random numbers, so a simulation seed no longer names the same schedule as before.

## Mistakes in the test

No limit was changed. A second model reviewed the changes to the recorder and to `check_reports`.

| Symptom | Cause | Change |
|---|---|---|
| After a disk failure, a member could not start: "node.json is not a JSON object" | The test had restored an old directory with `cp` 90 s earlier, without a flush. The server does flush that file | The test flushes what it writes |
| After a power loss of all machines, clients waited 15 s, which failed the 10 s limit | The dead machine had acknowledged their requests, and they had no TCP keepalive. No server can end that wait; the load generator was committing about 2.5 s after the restart | Keepalive in the recorder, and in guarantees.md. Same limits |
| Reports failed at `COMMIT`, minutes after any fault | An earlier fault had expired their coordinator's session. They had read correctly ever since, under the pinned snapshot | A report polls its own status, and the abort must fall within a fault of its coordinator |
| Healthy coordinators' probes stalled 1.1-1.7 s when another coordinator restarted, and 2.3 s at the start of one run | asyncpg's SCRAM blocks its event loop, which they shared with the reconnecting clients | One process per coordinator, and all clients connect before any starts: 0.1-0.7 s |
| Stalls of 2.5 s and two failovers in a healthy cluster, at a peak of 1,288 tps | Autogroup scheduling gave the 21 nodes together the weight of one of about 80 runnable compilers | Each node gets its own session, as under `cluster up`: 4,928 tps and no failover on the same busy machine |

## Runs

The single machine was shared, with load averages of 45 to 130 on 32 cores. The disk images were in memory except in the first run.

| Run | Faults | Recorded transactions | Result |
|---|---|---|---|
| First catalog, in parts | About 110 | About 480,000 | Bugs 1-4 and 7, and three of the test's own mistakes |
| 12 machines, 10,000 tps, 405 s: partitions, pauses, power loss, loss and delay, a slow disk, clock jumps | 18 | 195,000 | Bugs 2, 5 and 6; the missing keepalive |
| 12 machines, 3,000 tps, 385 s: power loss, partitions, a data and a manager machine destroyed and replaced | 11 | 200,000 | The remainder of bug 2 |
| Catalog after the fixes, with IDs granted ahead of use, in three parts | 109 | 320,000 | All checks pass |
| Kill, pause and isolate with twice the sustainable load offered | 33 | 109,000 | All checks pass |
| 30 minutes of random faults, seed 2, 2,000 tps, **before** the last fixes of bugs 2 and 3 | 257 | 635,000 | Fails `check_errors` with one occurrence of each of them. The other 19 checks pass; the longest outage was 5.9 s, after a restart of all nodes |
| 8 minutes of random faults, seed 3, 1,200 tps, after all fixes | 63 | 237,000 | All checks pass |
| 30 minutes of random faults, seed 1, 3,000 tps, on commit `d423709` | 244 | 1,530,000 | All checks pass; the longest outage was 3.7 s. Checking took 7 minutes |
| The seed 2 run again, on commit `d423709` | 257 | | All 20 checks pass |
| 15 minutes of random faults, seed 11, 1,000 tps, `cache_size_mb=16`, `store_flush_mb=2`, **before** the fix of bug 8 | 140 | 386,000 | Fails `check_fault_assertions` with bug 8. The other 24 checks pass |
| Control: `fdatasync` preloaded as a no-op, then `cut_power:all` | 1 | | Fails, as it must: the cluster refuses to resume |

After the speed work and the fix of bug 8, on commit `848a092`, with 25 checks. Each run was made once, up to four at a time. Later commits (the reclamation thread, backup) were not part of them.

| Run | Faults | Recorded transactions | Early prepares / withdrawn / repeated first statements / client retries during faults | Result |
|---|---|---|---|---|
| The catalog in three parts, 3,000 tps | 114 | 678,000 | 1,870,000 / 37,000 / 245,000 / 32,000 | All checks pass |
| 24 minutes of random faults, seed 4, 3,000 tps | 191 | 1,518,000 | 3,197,000 / 78,000 / 388,000 / 55,000 | All checks pass |
| 10 minutes, seed 5, 2,000 tps, `--no-isolate --shared-hosts`, `second_standby_wait_ms=10` | 99 | 678,000 | 1,066,000 / 28,000 / 145,000 / 21,000 | All checks pass |
| 15 minutes, seed 6, 2,000 tps, 2 million accounts, `cache_size_mb=16`, `store_flush_mb=2` | 126 | 1,011,000 | 1,532,000 / 40,000 / 172,000 / 32,000 | All checks pass |
| Separate machines, 64 x 3 + 8 + 3, 4 million accounts, 60,000 tps, 360 s | 8 | 744,000 | Not read | All checks pass. The load generators' 24.0 million commits pass their own checks, with none failed or unsent, and all 435 unknown outcomes settled |

The longest outage was 3.0 s, after a power loss of all nodes. The slowest unknown outcome took 5.1 s, against a goal of 5 s: a coordinator that
reaches only the manager's standbys keeps its session for 6 s, in case the primary is the one that is cut off.

The faults on separate machines were a power loss and a pause of the manager primary; a power loss, a partition and a pause of a data machine;
a partition of 21 data machines; and a kill and a pause of a coordinator. That run checks less than the others:

- The power losses ended the processes silently, but discarded no unflushed writes.
- Only a tenth of the fetched IDs came with a snapshot, since a list had about 5,000 IDs. The history still took 416 MB.
- Only the final primaries were read, so `check_replicas` had nothing to compare. The time of recovery was taken as 10 s after each fault's end.
- Under the pause, the manager's new primary was replaced again after 1.7 s. Its log gives no reason, and no second outage showed.

The rest of this section is from before the speed work.

On the saturated machine, p99 was above 50 ms even without a fault. Its recovery was measured later, on 18 quieter cores, in one run
at 10,000 tps that passed all checks. After a kill, a pause and a partition, it was under 50 ms again in 0.6, 2.8 and 3.0 s for the manager primary;
in 1.1, 0.2 and 0.4 s for a coordinator; and in 0.3 s, not before the next fault, and 4.0 s for a data primary. This has not been measured again. That run also had one spike above 50 ms, 29 s into a
`vanish_before_response` fault, whose cause is unknown; other jobs were still running.

The separate machines cost 16.6 core-hours. Their tunnels used twice the CPU of the server, and the transfers' p99 was 78 ms at 1,000 tps
without any fault, so the time until p99 is under 50 ms could not be measured there. At 10,000 tps (half of the peak), p99 was back at its
healthy 130 ms 2 to 3 s after a power loss, and 5 to 10 s after a partition or pause: the backlog of a 1.7 s outage drains at only
the spare capacity.

## After the link layer and chained commits

A second model-run check, by a model that had written none of the server. The code now had relays and forwarded links, two synchronous standbys,
automatic placement, table locks, and whole transactions that lock first and chain their commits.

### Forwarding had disarmed old faults

They still passed, but tested something else. A route has at most one forwarder, so packet filters can still separate two nodes: one keeps only
a few neighbors, and those are cut from the other. Filtering the relay protocol's first byte was rejected, since the test would then know the wire format.

| Fault | What it had become | Change |
|---|---|---|
| `cut_from_managers`, `cut_from_coordinators` | A change of route: the outage fell from 1.6-2.9 s to 0.7 s | They stay as partial partitions, and excuse no coordinator. `cut_routes_to_*` restores the session's expiry and the handovers: 2.2-3.3 s |
| `cut_from_data_primary`, `cut_from_manager_primary` | The checker excused the coordinator altogether | It must write within 10 s, and lose no open transaction |
| `keep_coordinator_on_old_primary` | By reading: the coordinator reaches the successor, and the old primary the manager | Both are two forwarders away. It asserts that the coordinator gets a snapshot, and no row |
| `delay_first_snapshot` | By reading: a forwarder delivers the snapshot after 0.5 s | The coordinator hears no possible forwarder |
| `*_after_2_prepares` and the other commit steps | Nothing verified the step. An early prepare can precede the filter, and a forwarder bypass it | It waits for the withdrawal, cuts the forwarders, and asserts the prepared groups and the outcome |

The first repair of the two steps after the commit point held the commit back with a filter. At a load average above 100, 3 of 4 injections then left no group
prepared: the groups had time to fetch the decision through a forwarder. Pausing the manager needs no retransmission, and left exactly the expected groups prepared in 8 of
the 9 injections that committed. That count is printed and not asserted. These four faults were first marked as affecting the manager, which raised their limit on a stall from 2 s to 10 s. A model-run review found that looser, and the limit is 2 s again.

### A hot account

Each version of the row names its transfer and the one before, so the detail of a CHECK violation shows which version declined the payment. The clients of all
coordinators send at the same instants, which chains commits even at 300 tps. Three mutated servers were the control, for 18 s of `abort_commit_chains` each:

| Mutation | Violations of `check_merchant_versions` | Violations in the older workloads |
|---|--:|---|
| A result or error does not wait for its predecessors | 39 | None |
| It waits, and ignores their abort | 60 | None |
| A commit does not name its predecessors to the manager | 225 | In one of three runs |

### Review of corrections to the SQL simulation

The first three were made before that test's first commit, so their earlier forms were reconstructed from the journal.

| Correction | Verdict |
|---|---|
| The write probe is one statement | As strict for P5: 40 rows on every coordinator, under one deadline of 10 s. The 40 round trips had measured the simulated delay |
| The lock probe rolls back | **Looser.** A leaked lock still blocked it, but the client recovers from any error at its savepoint and commits. Reverted |
| Clients stop 2 s into the final promotions | **Looser.** A standby that never catches up under load would pass. Reverted. With both reversals, no seed of 1,000 failed either step |
| A table's replacement locks before `DROP IF EXISTS` | Right. In the forced interleaving, PostgreSQL 15 and Snapshard both give 42P07 for the old order and succeed with the new one, whole or interactive, at both levels |

One correction here was [reviewed later](loosened-checks.md). A writer now waits for a lock with its ID in flight, so the test's own wait for a vanished client held `xmin` for 60 s,
and failed `check_xmin_advances`. It now waits in attempts of 10 s. The check and the limit of 75 s are unchanged.

Two of the new faults were themselves wrong. On three shared hosts, `cut_group_from_manager_and_kill` isolated one host and killed a member on another, so
writes rightly stayed out, and `cut_from_half_of_coordinators` could cut nothing. That layout now has only the partition between zones.

After the reversals, one seed at one commit (361, near `d42cfc4`) failed a promotion: its standby lagged for 60 s and twice needed a checkpoint. The first guess was its tiny
batches, as the author had said. It was [a bug in the server](standby-backlog-polling.md), which stopping the clients had hidden.

### Review of the tests that wait-die's removal replaced

Model-labelled, by reading.

| Commit | Change | Verdict |
|---|---|---|
| `23b09c8` | Scripted tests expect a wait or 40P01 where a transaction died | As strict: each has one exact result and victim. The deleted cases tested deleted messages. Replicated tables now run every constraint scenario |
| `23b09c8`, `7bb6ece`, `2905a1b` | Random tests accept 40P01 | As strict as they were for 40001. None verifies that a cycle existed, so only the scripted tests would notice a false deadlock |
| `ab96f19` | `FirstStatementTest` runs whole and interactive | Stricter: the same results in both forms. The whole form counts only provisional begins, which does not show that the mirror was stale |
| `ab96f19` | `AutomaticRetryTest` reaches its retry through a deadlock | The same assertions. As before, none says that a retry took place |
| `9dbde0c` | `KeepsOneOldVersionPerRowForAPinnedSnapshot` deletes its row once | The same counts. It no longer covers the deletion of an absent row, which now leaves a lock marker |
| `815fdc6` | The distribution is read from a view, and not from `\d+` | As strict; the changelog has the upgrade step |

### What it found

| Symptom | Cause | Result |
|---|---|---|
| **An index entry without its row** (XX001), in seed 794 of the SQL simulation | An index build whose decision was lost in a failover was written back after a later deletion | Fixed in `b5f4087` |
| 28 whole transactions got 40001 within the 20 s of retries, in 77 faults | Two lost primaries ended the retries, also of a request that had only waited for the hot row | Fixed in `d42cfc4`. A statement that was running on both still gets 40001, by design |
| 27 handovers for slow round trips in one run of 66 faults, most without a fault on that node. Each aborted its group's open writers | Jitter on an oversubscribed machine | Changed in `e1e86b7`. No unexplained abort in the final runs, which had less load beside them |
| A standby could not be promoted under load | See above | Fixed in `428ae2e` |
| A filter that resets connections aborts open writers | A refused probe counts as a crash | **Not fixed: the promise was narrowed**, and the `_with_reset` faults now allow those aborts |

### Runs

Each ran once, up to five at a time on one shared machine, with `--rate 2000`.

| Commit | Run | Faults | Recorded transactions | Result |
|---|---|--:|--:|---|
| `ef206b1` | The catalog in three parts, at load averages of 90 to 170 | 143 | 766,000 | Fails `check_internal_retries`, `check_errors` and `check_xmin_advances`, as described above |
| `0e0c248` | The catalog in four parts, after the fixes | 143 | 1,061,000 | All 29 checks pass, with 105,000 locks taken over from undecided transactions during faults |
| `0e0c248` | Relays and partial partitions on six shared hosts | 31 | 136,000 | 28 checks pass; `check_fault_assertions` fails twice |
| `0e0c248` | 7 minutes of random faults, seed 31 | 58 | 386,000 | 28 checks pass; `check_fault_assertions` fails once |

Those three failures are the test's own assertion that a partial partition had an effect, and not a promise. Two partitions caused no stall, presumably because
the chosen coordinator shared the manager's host. The third ended after 0.7 s, with a stall of 0.6 s, presumably before the gauge of forwarded links was updated.
The fault now chooses coordinators on other hosts, and waits up to 2 s for the gauge. 27 injections of those kinds then passed. This correction was also [reviewed later](loosened-checks.md).

On `0e0c248`, writes resumed on every coordinator within 0.6-0.8 s with two zones apart, 0.6-0.9 s with a primary cut off from 2 of 4 coordinators, and 0.2-0.8 s
with a group cut off from the manager and its primary killed. The longest outage of any fault was 2.7 s, and the slowest unknown outcome settled in 3.2 s.
Nothing here ran on separate machines.
