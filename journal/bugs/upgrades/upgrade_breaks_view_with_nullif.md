# After an upgrade, a view with NULLIF of a date and a timestamp fails, or returns other types than its declared ones

Found by the model-run tests of the area `schemas`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: an upgrade from f82de28 or 45c4b11
- Promise: D13, C14; a restore reproduces the views of a backup
- Expected: the views return the same rows as before the upgrade, and the backup exits with 0.
- Got: one view gives 42883, so every backup exits with 1 and a restore omits the view. The other returns an integer in a
  column that pg_attribute declares as interval. CHANGELOG.md mentions neither. 7fa759d passes.
- Cause: 0b5c0104 changed the result type in ResolveNullIf(). ExpandView() binds the stored text again, and does not compare
  the result with ViewDefinition::columns.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: 0b5c0104 was reverted at first. A marker on stored views alone would not suffice: a restore executes the text of an earlier release's views
as new DDL. Nor would a cast to the declared column types, since the type of NULLIF selects the operators around it.
`data_types/nullif_converts_date_to_timestamp.md` describes the later fix, which marks backups too.

Test: `tests/regressions/upgrades/upgrade_breaks_view_with_nullif.py`.
