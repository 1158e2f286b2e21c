# A transaction's second update of a row succeeds although the row violates a NOT VALID foreign key

Suspected in a model-run review, and reproduced on 3f5e11b6. The test's docstring has the promise, the symptom and the cause.

Fix: in a table with a `NOT VALID` key, an update first asks the data node whether the transaction has written the row (`LockAction::kFindWrittenRow`), and then checks that key too. It needs cluster version 5.
A model-run comparison of 3,456 cases with PostgreSQL 15 also showed that a partition's own key was checked when the partition column changed within that partition. Only a row that enters it is checked now.

Cost: such an update returns its rows to the key's queue, and has one more lookup for each. The released manual described the old behavior, so a program that updates a violating row twice now gets 23503.

Test: `tests/regressions/constraints/second_update_skips_not_valid_foreign_key.py`.
