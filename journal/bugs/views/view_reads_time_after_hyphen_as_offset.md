# A new view returns midnight for the literal 2024-03-04-10:30:15

Found by the model that fixed [the other statements](../copy_command/copy_reads_time_after_hyphen_as_offset.md).

- Severity: wrong
- Trigger: plain use. A hyphen joins the date and the time of a literal in CREATE VIEW.
- Promise: Q1
- Expected: 22007, as in PostgreSQL 15 and outside views, or else the time 10:30:15.
- Got: 00:00:00.
- Cause: CoerceUnknown() (src/sql/expression/coercion.cc) applies SeparateDateOffset() in every view, and not only in those of releases.

Fix: only the conversion of the views of earlier releases (src/sql/binder/text_views.cc) accepts that literal.

Test: `tests/regressions/views/view_reads_time_after_hyphen_as_offset.py`.
