# Beside DDL on other objects, ADD PRIMARY KEY does not distribute an idle table by its key

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: D13 (docs/locks.md: it "rewrites a table without writers" and "distributes it by the key")
- Expected: the table is distributed by `id`, as when no other DDL runs.
- Got: it stays distributed by its first column, so all its rows are on one group.
- Cause: src/sql/ddl/online_build.cc:171 spends its three attempts on conflicts with any catalog
change, and takes them for writers. f3ce196 has a fix (journal/ddl-conflict-rule.md).
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the key is built as a secondary index only if an attempt has met a writer. After conflicts with other DDL alone, the statement gets
40001 and is retried.

Test: `tests/regressions/ddl/primary_key_beside_ddl_keeps_distribution.py`.
