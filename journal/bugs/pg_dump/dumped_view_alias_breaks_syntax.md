# After a type is renamed, the alias that a dumped view gets for a cast can be a syntax error, so a backup fails and pg_dump's output loses the view

Found by the model-run tests of the area `archives`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use. No space follows the cast, or it contains a column named "select" (--control does not rename). A regression from 0dd6aaf.
- Promise: C3, O17
- Expected: the backup succeeds.
- Got: it exits with 1, for "CAST(id + 1 AS public.amount) AS positiveFROM public.t" and "CAST(t.select + 1 AS public.amount AS positive)".
- Cause: c0d010fa, src/sql/parser/tokens.cc. QueryRewriter::GetText appends no space after the alias, and FindEndOfSelectItem takes a column's
name after a dot for the keyword.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the rewriter separates any two words that an edit would join, also where an unquoted name replaces a quoted one, as in `FROM"t"`.
A keyword after a dot neither starts nor ends a select item.

Test: `tests/regressions/pg_dump/dumped_view_alias_breaks_syntax.py`.
