# A one-way filter that resets connections aborts open transactions, although a third host reaches both sides. Needs root

Found by the model-run tests of the area `accounting`.

- Severity: promise
- Trigger: ordinary fault. The coordinator's host rejects the packets of the data primary's host with
  TCP resets, and the two relays of the latter report that at different times. The script forces the
  order by pausing the first relay, a standby manager. With --control, it resumes before the filter.
- Promise: G8 (docs/guarantees.md: "Its open transactions continue")
- Expected: the links move to the third host, and the transactions commit.
- Got: COMMIT fails with 40001 "lost the transaction's state on group 0", and the group keeps its primary.
- Cause: from reading. Only the acceptor sees the reset. Its probe through the forwarder is answered,
  which ends its refusal timer, but Channel::HandleOpened() (src/routing/channel.cc) leaves that probe
  in probes_. The late failure of the other relay leads to a second direct probe, whose refusal
  starts the timer again. StartProbe() skips the routes that have a probe, so no answer ends the
  timer. It closes the channel after 0.3 s, and the connector needs 0.5 s to notice the stall.
- Repeats: 4 of 4 runs on 5a984fe; control 0 of 2; 45c4b11 1 of 1. Twice also with no relay paused at the filter's start.

Fix: 1839bb14, which was written for slow forwarders. An open link between a coordinator and a data node no longer starts the refusal timer.
The script passes on d0d242a9 (3 of 3 runs). With only that condition removed, it fails and its control passes (1 run each), so it still reaches the second refusal.

Test: `tests/regressions/links/second_refusal_closes_forwardable_link.py`.
