# If the members of a remaining group share a volume, remove-group fills it, and stops the group

Suspected from a model's reading, and reproduced at 78f3819f in a model-run test (crash, rare use). Three members shared a volume that had 2.5 times the moved rows free, and two of them exited with 53100.

Cause: free space was checked only at the start, and for each member separately.

Fix: a target's primary reads its volume's free space every 50 ms during the copy. It accepts no batch below a quarter of the space at its first reading, or 16 GiB if that is less, and the progress says so.
A relative reserve never blocks a small resize on a small disk.

Cost: the sources hold their commits meanwhile, so a long wait restarts the copy. A [later fix](copy_fills_volumes_of_standbys.md) also watches the standbys.

Test: `tests/regressions/resize/copy_fills_volume_of_target.py`.
