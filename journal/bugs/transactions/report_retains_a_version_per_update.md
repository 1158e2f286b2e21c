# While one report is open, a data node keeps one history record per update of an indexed column, without a bound

Found by the model-run tests of the area `commit`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: L21, B4
- Expected: about one extra version per row and index entry; the script allows 10 per row.
- Got: several hundred versions per row after 500 updates of each, long after the last update.
- Cause: src/storage/row_store.cc:301 stores a deletion marker for every key that is deleted after a pinned snapshot, also
  for non-unique index entries that were inserted after it and for a READ ONLY report, which cannot need the marker.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the deletion of a non-unique local index entry leaves no marker, because every writer of the entry detects its conflicts on the row.
The log marks such a deletion with a key writer offset of 1; earlier releases wrote 0 for every deletion. A deleted row or unique key still
leaves one marker, which a writer with an old snapshot needs, so a queue table keeps one for each row that has passed through it during the
report.

Test: `tests/regressions/transactions/report_retains_a_version_per_update.py`.
