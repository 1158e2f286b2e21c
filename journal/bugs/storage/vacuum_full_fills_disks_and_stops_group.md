# VACUUM FULL of a small table fills disks that had 35% free, and stops one member after another until the group is down. Needs root

Found at 3f5e11b6 by the model-run tests of the area `durability` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: none yet.

Test: `tests/regressions/storage/vacuum_full_fills_disks_and_stops_group.py`.
