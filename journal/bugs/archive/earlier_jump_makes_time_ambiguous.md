# A corrected forward jump makes a later correction count as an ambiguity

Found by a model-run tester, by reading the fix of [the repeated time](repeated_time_truncates_restore.md), which introduced it. The test's docstring has the promise, the symptom and the cause.

Result: `--time` refuses every earlier time down to the lowest one that the clock has shown. The other targets work.
The same holds without a forward jump if the correction takes two jumps, and the first ends between the target and the earlier maximum.

Fix: none yet.

Test: `tests/regressions/archive/earlier_jump_makes_time_ambiguous.py`.
