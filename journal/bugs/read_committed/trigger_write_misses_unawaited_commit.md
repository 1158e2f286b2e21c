# At READ COMMITTED, a trigger's write by primary key misses the row of a FOR KEY SHARE holder that committed before the statement took its lock

Suspected in a model-run review, and reproduced on 78f3819f with a sleep between the statement's snapshot and its lock. The test's docstring has the promise, the symptom and the cause.

Fix: if such a write leaves a row unlocked, as it does with a missing one, the run asks the manager for a snapshot. If a commit has used that table meanwhile, it runs once more and keeps its locks, so that its snapshot follows them.
Cost: a round trip, and beside other writers of the table a second run, for each statement whose trigger or function updates or deletes a missing row by its key.
The first attempt compared snapshot versions instead. They also advance without commits, so a single session skipped 260 sequence values in 300 insertions.

A whole transaction was suspected too. From reading, its provisional snapshot makes any unlocked read a retry. One that begins with a confirmed snapshot was neither reproduced nor changed.

Test: `tests/regressions/read_committed/trigger_write_misses_unawaited_commit.py`.
