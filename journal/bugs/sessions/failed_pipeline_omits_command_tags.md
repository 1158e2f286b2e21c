# A failed pipeline omits the command tags of statements that preceded the error

Found by a model-run comparison of random pipelines with PostgreSQL 15.

- Severity: an error is attributed to an earlier statement, minor; the transaction rolls back as it should
- Trigger: plain use
- Promise: Q1
- Expected: as in PostgreSQL, the command tag of each statement that succeeded, and then the error.
- Got: a deferred constraint that fails at Sync replaces the last tag. If a statement is canceled during a lock wait and a later one violates a check, all tags are missing.
- Cause: the last Execute before a Sync committed before it wrote its tag.
- Repeats: the first case in every run, also with 67159d07. A longer comparison showed the second in 12 of 12 variants (67159d07: 5); the script does not trigger it yet.

Fix: a transaction with deferred checks commits at the Sync, after the last tag. Any other failed commit still replaces that tag. Cost: none.

The second case did not recur in 36 variants with `statement_timeout` and `lock_timeout`. From reading, it is the rule that a whole transaction shows no result under a snapshot that can no longer be confirmed
(`Session::RecoverFromError()`). The tags could be wrong there, so that rule stays.

Test: `tests/regressions/sessions/failed_pipeline_omits_command_tags.py`.
