# An added group inherits the write indexes of a removed one that has registered after its release

Found by a model from reading [a similar fix](removed_group_index_breaks_later_restores.md), and reproduced in a unit test.

Result: the successor has the removed group's `untracked_index`. Until its log is that long, `HasSeenLaterState()` ignores its committed write index, which is one of several signs that the managers have lost commits.
By reading, no commit is rejected and no restore changes, because the inherited terms precede the successor's, and a registration sets no `committed_index`.

Cause: a `RegisterPrimary` adds the entry that the release has erased. The next `ChangeLayout` cannot erase it, because a successor registers before it joins.

Fix: the registration of an inactive group with writes records only its route. It costs nothing.

Test: `ManagerStateTest.AnAddedGroupDoesNotInheritTheLateRegistrationOfARemovedOne`.
