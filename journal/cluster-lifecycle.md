# Creating, finding and stopping nodes

## An empty disk is ambiguous

A member with an empty directory is either part of a new cluster or has lost its data. The recovery rules let three recovering members elect a
primary, which a new group needs. So three wrong mounts would have produced an empty group that serves reads.

| Option | Result |
|---|---|
| Refuse to start on an empty directory | Safe, but replacing a disk then needs a manual step, though the peers have the data. |
| A flag in the configuration | It stays on after the first start, and is copied to replacements. |
| A marker that only the creating command writes into the directory | Chosen. It disappears with the data. A member without marker and log joins and votes, but never campaigns. |

## Finding a node's process

A file of process IDs goes stale after SIGKILL, and a supervisor is one more process to keep alive. A POSIX lock has neither problem: `F_GETLK` names
the holder. It has two traps. Closing any descriptor of the file releases the lock, so the code that a node uses for `snapshard_nodes` must never look for
local processes. And a killed process holds its lock while its memory is freed, so `cluster start` checks again in every round of its wait.

## No clean shutdown

A node exits with `_exit` after its handover or drain. A path that flushed and destroyed everything would shorten the next replay, by at most
`store_flush_mb` of log. But ordinary restarts would then never run the recovery that matters. The cost is that LeakSanitizer sees unit tests only.

## Readiness

The first version made a coordinator ready only while it reached every group. One failed group of 64 would then make a load balancer drop all
coordinators. `/ready` now needs only the manager, and `cluster up` asks separately for all groups.

## Descriptors

Clients could take all of a coordinator's descriptors, after which it could not connect to a new primary. It now computes what its links
need, and refuses clients beyond the rest. A test fills a coordinator that has a limit of 200, and then moves a primary.

## The format fixture

Members flush their stores only after 64 MiB of log, so the first archive with table files unpacked to 1.1 GiB. That is why `store_flush_mb` became a
setting. With 1, the archive is 53 KiB and unpacks to 29 MiB.

## Following the operations guide

The guide was run from the installed package, as its user, in a fresh Debian 12 root with one network namespace per host: 35 hosts and two spares,
64 groups and 8 coordinators, with one event loop each. Under 500 transactions per second it covered a switchover, a host's restart, replacing a member, adding and removing a
coordinator, and a rebalance. No transaction failed and the verdict passed. systemd was not running there, so the nodes were started
with `cluster up`; the unit was checked only with `systemd-analyze verify`. Real separate machines were not used.
