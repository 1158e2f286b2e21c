# VACUUM FULL of a small table fills disks that had 35% free, and stops one member after another until the group is down. Needs root

Found at 3f5e11b6 by the model-run tests of the area `durability` (crash, rare use). The test's docstring has the promise, the symptom and the cause.

Fix: an erasure starts only with free space for one compaction and a reserve, and is canceled if the volume reaches the reserve. It is then repeated after a random delay, and the statement waits with a notice. It also waits for the repair of a damaged store, whose compaction would stop the member. Cost: `VACUUM FULL` waits on a volume with less than 64 MiB to spare. `ErasureSpaceTest` covers the cancellation.

Test: `tests/regressions/storage/vacuum_full_fills_disks_and_stops_group.py`.
