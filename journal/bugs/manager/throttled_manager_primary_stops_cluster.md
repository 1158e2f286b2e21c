# A manager primary that is paused repeatedly for 1 s keeps its role beside two healthy standbys, and no transaction commits. Needs root

Found by the model-run tests of the area `links`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault
- Promise: P5, G4, O10
- Expected: a standby takes over and writes resume within 10 s, as after one continuous pause (the control). One member is faulty at a time.
- Got: outages of 11 to 12 s, and one of 40 s in a successor; clients get 57P03 and 08007. In 3 of 9 faults an election ended it after 1.7 s.
- Cause: the pauses are shorter than the election timeout of 1.4 s, but each proxy abandons its working link after 1 s without a reply, and a
new link needs several round trips within at most 2 s (src/rpc/primary_link.cc:12-14, 55-57). That leaves the rule for slow hosts.
It takes 9 to 12 s, and is disabled for 15 s, 60 s, 240 s and so on in successive primaries (src/replication/primary_placement.cc:170-174).
- Repeats: 3 of 3 runs (5 of their 9 faults); control 0 of 1.

Fix: a manager primary hands over after three consecutive ticks that are 0.5 s apart or more. A proxy keeps an established link for 1.5 s, and the
primary sends it a message every 0.5 s while its batch waits for the log. The longer timeout alone left outages of 16 and 27 s; with all three they
took 2.6 to 3.7 s. A primary that no coordinator reaches is left 0.5 s later.

Test: `tests/regressions/manager/throttled_manager_primary_stops_cluster.py`.
