# At READ COMMITTED, the second run of a statement locks another row than the first, and its trigger misses the insertion of that row's FOR KEY SHARE holder

Found by a model, in a search for the mistake of [the retry](retry_with_other_rows_ignores_wait.md) elsewhere, and reproduced on d0d242a9. The test's docstring has the promise, the symptom and the cause.

Fix: every run that shares its routines' writes checks their missing rows. After a run with such a row, `RepeatableStatement::MayShareRun()` is false, so each write is a statement with its own snapshot.

Cost: in that repetition, the writes of triggers and functions do not overlap. Each takes a round trip, and two more if its row is missing.

Test: `tests/regressions/read_committed/repeated_run_with_other_rows_misses_commit.py`.
