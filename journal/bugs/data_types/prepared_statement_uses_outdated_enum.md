# After ALTER TYPE ... ADD VALUE, a prepared statement with an enum parameter omits the new label from enum_range(), or refuses it with 22P02

Found by the model-run tests of the area `clients`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: C6, D17, P1
- Expected: A statement that is sent after the acknowledged ALTER TYPE knows the new label.
- Got: enum_range($1) returns the labels from the time of PREPARE for the rest of the session. Bind on the other coordinator
    refuses some of the new labels just after their commit.
- Cause: src/coordinator/session/query/query_execution.cc:126-127 replans with parameter_types, which keep the enum's old version.
    src/coordinator/session/protocol/extended_query.cc:34-36 parses a parameter with the loop's cached catalog, and no retry follows.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: `RefreshPlan()` updates the enum types of the parameters, and their values are parsed when the execution starts. An invalid label is therefore
reported at Execute, not at Bind.

Test: `tests/regressions/data_types/prepared_statement_uses_outdated_enum.py`.
