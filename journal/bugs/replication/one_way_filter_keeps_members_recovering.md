# If one host cannot open connections to one other host, no group forms after a restart. Release 45c4b11 serves under the same filter

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: ordinary fault. A stateful firewall drops the connections that host2 opens to host1; the other five directions work. The nodes
    then restart, as the upgrade requires.
- Promise: G8, P5. host3 reaches both hosts, and host1 reaches host2.
- Expected: The cluster serves: PeerLink connects from both sides, so that one direction suffices.
- Got: All six members stay `recovering`, and no statement succeeds, until the filter is removed.
- Cause: StreamLink::HandleProof() accepts a socket from a new process only after a direct kIdentity connection back to it. That query has
    no route through a third host, so a one-way filter becomes a two-way partition, and no restarted member hears from both peers.
- Repeats: 3 of 3. With --control there is no filter.

Fix: if the direct identity query fails, or has no answer after 0.5 to 1 s, the acceptor repeats it over a channel, which a third host can forward. The last trunk of each route is a socket to the
configured address, so a second copy of a node is still refused. Accepting a peer whose address does not answer was rejected, because it admits that copy during a partition.

Test: `tests/regressions/replication/one_way_filter_keeps_members_recovering.py`.
