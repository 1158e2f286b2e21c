# `archive check` accepts a base backup whose files were damaged before their upload

Found at 78f3819f by a model, while it fixed [the writer of such backups](base_backup_copies_damaged_table_file.md). That entry has the cause, the fix and the cost.

Result: with a flipped bit in a table file, the MANIFEST or CURRENT, under a valid checksum of the chunk, the check printed "The archive is intact."

Test: `tests/regressions/archive/check_misses_damage_before_upload.py`.
