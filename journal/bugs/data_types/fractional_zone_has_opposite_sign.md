# AT TIME ZONE '5.5' applies the offset with the opposite sign

Found by the model-run tests of the area `frameworks`.

- Severity: wrong
- Trigger: plain use
- Promise: Q1
- Cause: `LoadWithAbbreviations()` fell back to the syntax of `SET TimeZone`, whose hours count eastwards.

Fix: it fails with 22023. PostgreSQL reads it as a POSIX rule with daylight saving time, and those are not supported.

Test: `tests/sql/cases/datetimes.sql`.
