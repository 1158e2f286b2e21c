# In a restored cluster, a member with an empty directory never rejoins a group that was restored from its log alone

Found at 6906e39e by a model-run tester of the archive (hang, ordinary fault). It came with [the restore of a group from an empty store](group_added_during_outage_is_unrestorable.md).

Result: the member stays `recovering`, and the primary uses a whole core. That is so with `replace-member` too, and after a fast `add-group` without an outage.
It lasts across a restart of all nodes, and `cluster verify` exits with 1. The group keeps two copies.

Cause: `WriteLog()` gives the log the base `{cut.term, 0}` if the replay has flushed nothing. An empty log has the base `{0, 0}`, so the member rejects each append.
The primary offers no checkpoint, because its log starts at index 1.

Fix: `LogBuilder` stores a base at index 0 with term 0. The entries keep the term of the cut.

Cost: none.

Test: `tests/regressions/archive/restored_added_group_rejects_new_member.py`.
