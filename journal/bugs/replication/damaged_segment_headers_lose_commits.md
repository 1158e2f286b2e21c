# If one bit of the last log segment's header is flipped on each member, the group restarts without that segment's commits and serves a wrong total

Found by the model-run tests of the area `storage`. Line numbers are those of the tested commit.

- Severity: loss
- Trigger: rare fault
- Promise: G1, G3, O14, P2
- Expected: "If all copies of a committed entry are damaged, the group stops" (src/replication/README.md, invariant 5), as it does after a flipped
bit in a frame, which is the control.
- Got: 563 of 600 rows, and two accounts total 300 instead of 200, without an error.
- Cause: src/replication/log_recovery.cc:33-36 skips a segment with an invalid header, so its frames do not raise known_commit_index, and lines 130-133
delete it. The member knows that its log is damaged, but votes for the shorter log. With a single segment, the founding-member file, which is never
removed, lets the members form a new, empty group (log_recovery.cc:112).
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the salt of a segment with a damaged header is taken from its first frame, whose checksum confirms it, so nothing is lost. If that frame is damaged too,
the member knows that it has lost an unknown number of entries, and three such members elect nobody. `founding-member` is removed once the member has applied an
entry. The script no longer accepts a refusal. Other tests: `ReplicatedLogTest.StopsIfTheLastSegmentIsUnreadableOnEveryMember` and
`test_founding_members_without_their_logs_do_not_become_a_new_group`.

Test: `tests/regressions/replication/damaged_segment_headers_lose_commits.py`.
