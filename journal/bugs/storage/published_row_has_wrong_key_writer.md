# A foreign key check fails with 23503 although the referenced row of a published table has been committed

Found by `RandomFeedTest`, before the change feed was released.

- Severity: wrong result
- Trigger: a foreign key check or `FOR KEY SHARE` on a recently written row of a published table
- Expected: the insert of a child succeeds 24 ms after the commit of its parent was acknowledged.
- Got: 23503.
- Cause: `VersionOverlay::Entry::GetVersion()` had its own decoder for a `RowWrite`, which ignored the fields of the change feed. It read `change.kind` as
`key_writer_offset`, so a row that transaction 1095 had inserted had the key writer 1096. That ID counted as finished, so `RequestAccess::Lock()` treated the
insert as an update of other columns, and read the row under a provisional snapshot that preceded it. By the code, a wrong key writer can also cause a
false 40001 or hide a conflict with a change of the key.
- Repeats: always with seed 30 of one build. Three other builds have other schedules for that seed, and pass. A debugger's call trace of that binary showed the two IDs.

Fix: the overlay and `RowWrite::DecodeFrom()` share `RowWrite::DecodeFieldsAfterKey()`.

Test: `VersionOverlayTest.ReturnsTheKeyWriterForEachKindOfChange`.
