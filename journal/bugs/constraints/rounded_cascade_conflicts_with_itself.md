# In the only session, an UPDATE is retried for 20 s and gives 40001, if ON UPDATE CASCADE rounds the new key back to the old one

Found by the model-run tests of the area `applications`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: D11, Q1
- Expected: 23503 at once, because the reference would have no parent. Success is accepted too: PostgreSQL 15 reports it.
- Got: 40001 after 20 s, which tells the client to repeat a statement that can never succeed.
    Here statement_timeout ends the retries with 57014 after 3 s.
- Cause: The child keeps the old key. src/sql/planner/foreign_keys.cc:519-524 takes every reference that remains after
    a cascade for a concurrent transaction's.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a cascade checks each reference that it assigns, even if the value stays the same, so the statement fails with 23503.

Test: `tests/regressions/constraints/rounded_cascade_conflicts_with_itself.py`.
