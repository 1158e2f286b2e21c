# If only the standbys of a remaining group lack disk space, remove-group fills their volume, and stops the group

Suspected from a model's reading, and reproduced at d0d242a9 in a model-run test (crash, rare use). Two standbys shared a volume that had 2.1 times the moved rows free, and both exited with 53100.

Cause: the [earlier fix](copy_fills_volume_of_target.md) watched only the primary's volume.

Fix: each member of a target watches its own (`ImportSpaceMonitor`), and a standby reports a shortage in its `AppendReply`. The primary accepts no batch while any connected member has one.
A failover also no longer lowers the reserve.

Cost: a field of cluster version 5; under version 4, only the primary's volume counts. A member that restarts reserves a quarter of what is left.

Test: `tests/regressions/resize/copy_fills_volumes_of_standbys.py`.
