# Temporary tables outside the catalog

They were the most frequent refusal in PostgreSQL's regression suite. Applications create one in each transaction, so that must not slow the ledger. The [catalog's README](../src/sql/catalog/README.md#temporary-objects) has the invariants.

| Option | Verdict |
|---|---|
| Ordinary tables in a schema for each session | Each one raises the catalog version, which replaces every plan and rejects every provisional commit. Permanent DDL stands in for it below. Not built |
| Rows in the coordinator's memory | No cleanup, but a second executor, and a size limit. Not built |
| Definitions in the session, rows on the groups, and a registry at the manager | It needs a new replicated state, and a notice when the manager's session expires |
| The same, with a lock for each ID as the registry | Chosen. The lock table already has the expiry and that notice |

The pipelined wallet with 200,000 accounts ran on 2 groups and 6 cores of a machine with a load average of 35. Beside it, one session created, filled and dropped a table about 55 times a second. Runs of 5 s alternated:

| That table | Transactions/s | p99 in ms |
|---|---|---|
| None | 23,300, 20,400, 23,000 | 8.4, 8.4, 7.5 |
| Temporary | 23,600, 18,600, 20,500 | 7.9, 10.9, 10.6 |
| Permanent | 13,400, 14,500, 14,300 | 18.2, 16.6, 19.2 |

- **IDs have their own cycle.** At 1,000 tables a second with 3 IDs each, the permanent counter would have run out in two weeks.
- **A small table is deleted by its keys,** because a deleted range makes the row cache write all its dirty rows. The gain of this alone was not measured.
- **A lost table ends its session.** The first plan was to drop it with a warning, but its name can then denote a permanent table.
- **PostgreSQL lets a caller's temporary table replace that of a `SECURITY DEFINER` function.** An upgrade would have opened that hole in existing functions, so such a name is an error here.
- **Temporary views are refused.** They depend on columns of permanent tables, which another session can change without seeing them.

## An independent test

A model-run tester compared about 8,200 random statements on temporary and permanent tables of equal names with PostgreSQL 15, and ran temporary tables through resizes, failovers, a paused coordinator and a promoted standby.
It also ran 5,783 random pairs of transactions with DDL. The 1,799 in which both committed were compared with the two serial orders.

| Bug | Cause |
|---|---|
| A batch job on a temporary table repeated its batches on a new connection | Its progress is in its table's schema, and so ended with the session. It is refused now |
| `ALTER DEFAULT PRIVILEGES IN SCHEMA pg_temp` applied to the tables of all sessions | Their schemas have one ID, and a database's definition stored it. It is refused now |
| `pg_get_serial_sequence()` of a temporary table could name a permanent sequence | An empty search path qualified every name but a temporary one |
| A new role had the temporary grants and policies of a dropped one with its name | Only owners were compared. Ending the session, as for an owner, was rejected: default privileges give a role grants in every session |
| `snapshard_backup_steps` listed its session's temporary objects | It dumped the session's catalog. `snapshard backup` has none, so no backup was affected |

One needless `40001`, which 0.5.0 has too, is [open](bugs/ddl/rolled_back_table_fails_commit.md).
