# After a restore of a cluster of the next release, a cluster that shares its archive location cannot be restored with its own release

Found at 3f5e11b6 by a model-run tester of the operator's tools (promise, rare use).

Result: "cluster version N is not supported". Testing the restore of a staging cluster of the next release is enough. From reading: with that binary, the restored cluster silently has the next version, which the hosts' previous package refuses.

Cause: the objects `id-ranges/N` belong to all clusters of a location, but have their writer's cluster version. CheckExclusiveCreation() and ReserveIdRange() (src/archive/restore_plan.cc) read them through ReadObjectBody(), which calls ActivateClusterVersion().

Fix: the objects of `id-ranges` always have version 4, which every release reads.

Test: `tests/regressions/archive/other_cluster_version_blocks_restore.py`.
