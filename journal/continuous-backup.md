# Continuous backup

## Problem

A wrong `DELETE` or a lost site cost everything since the last logical backup. The targets: whole transactions, no reissued ID, at most 5 s of lag, under 10% of cost, and replay at 5 times the peak rate.
[The first design](change-log.md) changed in these places.

## Options

| Question | Chosen | Instead of |
|---|---|---|
| Where is a hold? | Each member polls a head object in the archive | A record in each log: two state machines would change, and an idle group would log its own uploads for ever |
| Who uploads? | The primary, and a standby if the head stalls | An elected standby. Objects may overlap, so nothing has to be exclusive |
| From which step is a base backup valid? | From the managers' checkpoint, which follows a commit after all groups' manifests | A version that each group reads from the manager, which needs a confirmed read on data nodes; or the first commit beyond the checkpoint, which an idle group never has |
| Where is a group's log cut? | Also at the applied indexes of its heartbeats, which the manager logs | Only at the commits' positions. After a `TRUNCATE` without a later write, the restored manager has forgotten storage whose removal the cut omits, so its rows stay for ever. A simulation shows that |
| What names a timeline? | The cluster ID. ID ranges are separate objects | One number for both |
| How do hosts agree on `--latest`? | The first creates the plan in the archive | A file that the operator copies |
| Where is the log replayed? | In the command, apart from about the last 64 MiB | In the starting node, which would load a day of log into memory |
| S3 client | libcurl with its request signing, loaded on first use | Linking it: the binary would no longer start on a minimal Debian. Debian 12 has no AWS SDK for C++ |
| Base backups | Full copies | Shared table files, whose deletion would race with uploads. A large, mostly unchanged store would gain from them |

## Measurements

`benchmarks/continuous_backup.py --groups 2 --coordinators 1 --accounts 200000 --duration 25 --connections 128`, on four cores of a machine with a load average of 55 to 70. The archive was a local directory.

| | Without | With |
|---|---|---|
| Transactions per second, closed loop | 7,988, 8,594, 8,506 | 8,377, 7,892, 8,506 |
| Server CPU per transaction, us | 234, 194, 199 | 220, 217, 202 |
| The archive threads' share of that | 0 | 0.86, 0.93, 0.91% |
| Highest lag | | 0.52, 0.51, 0.52 s |
| Archived bytes per transaction | | 47, 48, 47 |
| Duration of the load, divided by the time to restore and start all nine members | | 13.9, 13.9, 14.4 |

A second series, under a changing load, gave 14,112, 11,325 and 5,792/s without, and 13,623, 5,131 and 6,104/s with the archive. Its threads used 0.7 to 1.2%, the lag reached 0.54 s, and restores were 13 to 17 times faster than the load.

The noise exceeds the cost, so only the threads' share resolves it. Nothing was measured at the real peak or with a remote store. Unused, the feature starts no thread or timer and logs nothing;
it adds one test of a flag per manager command and heartbeat. Six alternating runs showed no cost, and could not have resolved 3%: 278, 232, 193, 213, 234 and 227 us
per transaction at b25c58cb, against 266, 205, 187, 212, 185 and 182 with the unused archive and the cluster version.

One run each, by hand, with one group:

- After a crash of the primary, the lag was below 0.5 s again within 1 s.
- 2 million rows, loaded in 11 and 15 s after the base backup, were restored and served in 5 and 4 s.
- A full volume and a backlog limit of 20 MiB caused a named gap. Commits continued, and a new base backup was complete 15 s after space was freed.
- MinIO over TLS worked with 1,200 objects in one list, and an untrusted certificate was refused. No other S3 server was tried.

## Mistakes

- One damaged manifest failed every restore and every later base backup, because each starts with a list of manifests.
- A reseeded primary declared a gap while the archive was full, although its standbys held the entries. It now counts only the time in which it can write a probe. The random simulation tolerates named gaps, so only reading found this.
- Each group decided alone whether it continued the archive's history, from a head that lagged by 2.5 s. A cluster on old copies, whose source had run for one more second, overwrote the end of the archive without a warning, and `--latest` then failed.
  The managers now decide for all groups, which costs them a read and a write of the head per upload. A list of the objects beyond the head would take 1,200 requests for a week of log, and would not stop an idle group.
- A wrong target name in CMake linked the shared OpenSSL.

## Limits

- The number of groups must not change. A restore refuses a commit on a group that its base backup lacks, which no test reaches yet.
- The simulation runs no SQL, and its store never tears or reorders a write.
- Nothing shows an operator the ID of a past transaction, so a time is the usual target.
- A cluster on old copies of its directories is refused once the first history has written one managers' head after the copy. If that history ended earlier, after an upload of a group or between the managers' upload and their head, the archive can still mix both.
- ID ranges are unique within one archive. Clusters that descend from one source through two archives can share one.
- A forward jump of the manager primary's clock can advance an expiry by one backup interval.
