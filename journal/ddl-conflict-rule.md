# One rule for DDL beside other transactions

## The problem

Model-run trials of 0.1.0 found five wrong results around DDL. The manager had two checks: a commit's *written* tables must be
unchanged, and the tables that DDL *scanned* must be unwritten. Each fault was a dependency that nobody had declared.

| Fault | Undeclared dependency |
|---|---|
| Copy, then `TRUNCATE`: half of a transfer vanished | The copy was an ordinary query, and `TRUNCATE` scans nothing |
| An orphan after `DROP INDEX` on the child | The parent's delete read the child's old storage, and wrote only the parent |
| A rewrite voided `FOR UPDATE` | The locker wrote another table |
| A sequence repeated a value | The manager recreated a dropped counter at 0 |
| 57014 for an index that existed | None: the timeout destroyed the coroutine that awaited the commit |

## The test came first

`interleaving_test.cc` runs 26 forms of DDL against 8 kinds of access in 8 orders, each followed by a statement that competes for the
access's locks. Its oracle knows nothing of the rule: the final tables must equal those of some serial order of the transactions that
committed, the competitor must not pass a held lock, and not both transactions may abort. The 1,664 runs take 4 s in the simulator.

On the old code 54 runs had no serial order and 9 passed a lock, over 11 of the 26 forms. Two forms had not been reported: rename and
copy *without* a drop, and add a column, fill it from another, drop the other. Declaring only what `TRUNCATE` and `DROP` discard, the
obvious fix, covers neither. A sweep of `statement_timeout` over three online statements gave a wrong outcome in 9 of 180 runs.

## The rule

A request takes effect only if nothing that it depends on has changed since it was computed. The planner records each table that a plan
reads, locks or writes at the place where it builds the node, so a new statement form inherits the rule. Two earlier special cases, which
stored the definitions of neighboring tables again only to abort their writers, were deleted.

| Option | Verdict |
|---|---|
| Validate all reads of a transaction with DDL | A migration that looks at any busy table could never commit, and snapshot isolation does not promise it |
| Abort DDL if any table that it changes was written | `ADD COLUMN` would starve on a busy table |
| **Rows count if the DDL discards or scans them, or if the transaction both reads and changes the table** | Chosen |
| Separate lists of written and locked tables in each commit | 4 more bytes in every commit, to spare a rare DDL a rare abort. One list was kept |

The version that a commit is checked against is that of the *plan's* catalog whenever the table has changed since, not the snapshot's. The
two were always equal so far, but a transaction that takes its snapshot late, or one per statement, would otherwise pass with a stale plan.

For sequences, the first design followed PostgreSQL and drew from the newest definition. After `TRUNCATE ... RESTART IDENTITY`, an older
transaction would then insert ID 1 into the old storage and get 23505, which a client may take as proof that its row exists. It gets 40001.

For the online build, the session no longer destroys the statement's task. It passes in a function that runs a step interruptibly,
and the commits are not such steps.
