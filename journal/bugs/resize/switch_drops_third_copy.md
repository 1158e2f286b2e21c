# If a member of a remaining group is down, remove-group reduces rows that had three copies to two, and deletes the originals

Suspected from a model's reading of invariant B15 in [bucket-moves](../../bucket-moves.md), and reproduced at 78f3819f in a model-run test (loss, rare fault).
One member of the remaining group was down during `remove-group`, and the other two then lost their disks. The group stopped with "lost committed writes", although every
commit had been flushed on three members. Without the resize, the same faults lost nothing.

Cause: a target was ready for the switch once a majority had logged its imports.

Fix: it is ready only once all three members have flushed every scanned row, and the imported commits that are over 2 s old. Those of the last 2 s can have two copies, like any commit.

B15 made the *purge* wait instead. That was not built: the switch raises the manager's write positions, so the target would stop all the same, and no command returns the buckets to
the source. It would also prolong the switched phase, which cannot be cancelled, and of which the archive restores no step.

Cost: while a member of a target is down, the resize copies but does not switch. The progress says so. The operator starts or replaces the member, or cancels the resize.
A member of a source, a manager or a coordinator may be down as before, and so may any member after the switch.

That cost narrows a promise of 3f5e11b6, that a move continues after any node's failure. A model-run review looked for a way to keep both, and found none:

- A resize cannot *end* with three copies while its target has two members. Only the switch could come earlier, and the source's rows would stay until the third member has caught up.
- Those rows would protect nothing. If the two members then lose their disks, the third lacks a part of the copy, and the group stops. To recover, the manager would have to return the buckets to the source and
  lower the target's write positions. It would also have to prove that the target has committed nothing since the switch,
  because serving the source's rows without those commits would show parts of transactions. The first write ends that.

So the wait stays. The copy does continue during the outage, and the switch follows by itself once the member is back or replaced.

Test: `tests/regressions/resize/switch_drops_third_copy.py`.
