# If all members of a group lose `log` and `store`, the group forms again and serves no rows

Found by the model-run tests of the area `tools`. Line numbers are those of the tested commit.

- Severity: wrong
- Trigger: operator action
- Promise: O8, G3 (docs/operations.md: "All three lose their data: the group does not form")
- Expected: the group refuses to serve, so the query fails.
- Got: `cluster up` and `cluster verify` exit with 0, and about half of the accounts are missing.
Removing only the directories named `log` has the same effect before the store's first flush.
- Cause: src/cluster/data_directory.cc:89 reads `founding-member` at every start, and nothing removes
it, so src/replication/log_recovery.cc:112 lets an empty member vote as in a new cluster.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: a member removes `founding-member` once it has applied an entry. Three members without logs then exit with XX001.
`test_founding_members_without_their_logs_do_not_become_a_new_group` also checks the message.

Test: `tests/regressions/replication/lost_logs_form_empty_group.py`.
