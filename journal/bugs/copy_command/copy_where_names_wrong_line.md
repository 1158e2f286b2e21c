# A constraint error of COPY FROM with WHERE names a line that does not have the rejected row

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: wrong error context
- Trigger: plain use
- Promise: C12
- Expected: line 4, as in PostgreSQL 15.
- Got: line 2. 7fa759d fails too.
- Cause: the line is derived from failed_row_index, which counts only the rows that pass the condition.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: each filter of the input records the indexes of the rows that pass it, and GetFailedRowIndex() maps the index back.
That takes up to 1 MB per filter. An error has no line if 65,536 gaps of rejected rows have been read since its row.

Test: `tests/regressions/copy_command/copy_where_names_wrong_line.py`.
