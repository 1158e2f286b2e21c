# After `replace-member` and `reload` on every host, the old machine comes back and serves as a member again, instead of being refused and exiting

Found by the model-run tests of the area `operator`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: operator action
- Promise: O13
- Expected: "If the old machine comes back, its peers refuse it and it exits."
- Got: it still runs after 20 s, and a commit is acknowledged with the replaced member as its only second copy.
- Cause: src/cli/member_role.cc:131 reads the generations only at a start, and src/cli/node_process.cc:180 does not pass them on. The peers learn
the new generation only from the new member's Hello (src/replication/raft.cc:150), so until step 3 of the procedure they accept the old one.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: every handshake compares the generations with the current configuration, and open links repeat that twice a second. A node exits when an
authenticated peer expects a higher generation of it.

Test: `tests/regressions/commands/replaced_member_rejoins.py`.
