# A partition's foreign key loses its comment when a key of the parent replaces it, and shows the parent's comment instead

Suspected by a model-labelled review, and confirmed by a model-run test. The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5 on, the partition's copy of the key has its own comment, which adoption, ATTACH, DETACH and a backup keep. `pg_description` lists it under the copy's OID.
3f5e11b6 requires equal copies, so a copy that is older than version 5 keeps the parent's comment of that time. No cost.

Test: `tests/regressions/partitions/adoption_drops_foreign_key_comment.py`.
