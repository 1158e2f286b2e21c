# Concurrent reports with correlated aggregates fail with 53200, because they store results for keys that never repeat

Found by a model-run tester of the fixes to query plans. It is a regression of 4408a044, so 3f5e11b6 does not have it.

Of 40 concurrent reports, each with six sums for 40,000 accounts, 22 to 24 fail under `query_memory_mb = 512`. At 78f3819f none fails.

Cause: `MemoizingOperator::RecordRows()` stores up to 4 MiB for each subquery, whatever its hit rate. A subquery that is correlated by the outer table's
primary key never has a hit.

Fix: a result is kept only when its key misses for the second time. Cost: each repeated key is computed twice, and keys that cycle through over 14,000 values are not reused.

Test: `tests/regressions/queries/memoized_unique_keys_exhaust_query_memory.py`.
