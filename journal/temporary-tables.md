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
