# Several concurrent promotions can fail each other indefinitely

Found by seed 332 of `RandomStandbyTest` (hang, rare use). It was not reproduced on real processes.

Result: no promotion ended, and the follower aborted every batch, so that `pg_promote()` failed with 55000.

Cause: a promotion redefines the marker, and then seals the `Progress`. Another one's redefinition fails that seal, and each repeats both steps at once.

Fix: a random delay after each conflict, whose limit doubles from 20 ms to 3 s.

Test: `StandbyTest.ConcurrentPromotionsEnd`.
