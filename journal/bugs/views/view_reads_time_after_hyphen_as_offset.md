# A new view returns midnight for the literal 2024-03-04-10:30:15

Found by the model that fixed [the other statements](../copy_command/copy_reads_time_after_hyphen_as_offset.md).

- Severity: wrong
- Trigger: plain use. A hyphen joins the date and the time of a literal in CREATE VIEW.
- Promise: Q1
- Expected: 22007, as in PostgreSQL 15 and outside views, or else the time 10:30:15.
- Got: 00:00:00.
- Cause: CoerceUnknown() (src/sql/expression/coercion.cc) applies SeparateDateOffset() in every view, and not only in those of releases.

Fix: none yet, and none was implemented. A restore creates the views of releases with the same statement, and they must stay valid.
A fix must mark those statements, as for [NULLIF](../data_types/nullif_converts_date_to_timestamp.md), and print the literal with a space.

Test: `tests/regressions/views/view_reads_time_after_hyphen_as_offset.py`.
