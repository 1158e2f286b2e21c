# A stream or a new slot waits without end for a group that a resize has removed

Found at 3f5e11b6 by a model-run reading of `WriteReader`. `ReadParts()` had no timeout, and `WaitForHold()` polled a removed group for as long as it ran.

Fix: after 2 s without a useful answer, both ask the manager whether the group still exists. A read then fails with 58P01, and a new slot no longer waits for that group.

Test: `ResizeTest.CreatesASlotAlthoughItsGroupIsRemoved` in `tests/simulation/sql/resize_test.cc`. A read has no test: it needs a group that has left before its slots released it, which only 3f5e11b6 allowed.
