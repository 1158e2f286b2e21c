# The changes of a detached partition or a dropped table can be sent after those of its replacement, so a subscriber keeps a deleted row or an old value

Found by a model-run tester of recent fixes. It is a regression of b5eeca6c: 78f3819f and 3f5e11b6 do not have it.

Symptom: an insertion into a partition that was then replaced arrived after the deletion of that key from its replacement.

Cause: ChangeDecoder orders a commit's changes by their kind and storage key, also between an ended route and a later one with the same target name.

Fix: the decoder sends the changes of tables that have left before the others, in the order of their departure. Cost: it reads such a commit once more for each table that has joined after another one left, and then left too.

Test: `tests/regressions/change_feed/replaced_table_changes_arrive_last.py`.
