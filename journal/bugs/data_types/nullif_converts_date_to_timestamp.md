# NULLIF of a date and a timestamp, or of a timestamp and a timestamptz, returns the type of its second operand

Found by the model-run tests of the area `reports`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: plain use
- Promise: Q1, Q9
- Expected: the type of the first operand, as in PostgreSQL 15, which has operators for these pairs of types.
- Got: the wider type. A difference of dates is then an interval, and AT TIME ZONE converts in the opposite direction.
- Cause: src/sql/expression/resolver.cc:277 converts the result, and not only the compared value, to the operand type of "=".
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: the operand is converted only for the comparison. That alone was reverted once, because views and backups of both releases are SQL
text that relies on the wider type (`upgrades/upgrade_breaks_view_with_nullif.md`). Released definitions now keep their meaning:

- A stored view without the new field `is_legacy` is bound by the earlier rule. Its printed text has the conversion as a cast, so later backups and dumps keep it.
- A backup records the rule of its server. A restore creates the views of an earlier release `WITH (legacy_nullif)`, which stores the text with those casts.
- Indexes, checks, defaults and generated columns are stored as trees, and both releases printed their conversions as casts.
- An `ON CONFLICT` target that matches no index is bound again by the earlier rule.

Cost: one field in a view's definition, one key in the manifest, and one option of `CREATE VIEW`. A query needs the cast to use a released index on
such a call. The `pg_dump` output of 45c4b11 has no marker, so its views get the meaning that they have in PostgreSQL.

Tests: `tests/regressions/data_types/nullif_converts_date_to_timestamp.py` and `upgrades/upgrade_breaks_view_with_nullif.py`.
