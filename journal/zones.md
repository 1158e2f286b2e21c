# Zones

`cluster init` put a group on three consecutive hosts, so a rack's loss could stop it.

## Decisions

- **One table `[zones]`, not a key of each node.** An existing cluster gains zones with three lines, and two nodes of a host cannot disagree.
- **The file accepts any spread; the commands do not.** A cluster must start while its members are being moved, and after a zone is lost for good.
- **The preferred member follows from `primary_zone`.** Placing member 0 there would suffice for a new cluster, but changing the zone would then copy all data.
- **Greedy placement** takes the least loaded host of an unused zone. With 3 to 5 equal zones of 1 to 12 hosts and 64 groups, hosts differ by at most one member and one primary.

## Measurements

`tests/faults/run.py --zones --shared-hosts 6 --faults _zone: --rate 300`: 5 groups, 3 coordinators, four cores of a shared machine, one run. All 30 checks passed.

| Fault | Longest time without a write |
|---|--:|
| The zone with all primaries crashes (twice) | 0.19 and 0.20 s |
| It is cut off | 1.89 s |
| It ends silently | 1.85 s |
| A zone without primaries ends silently | 0.27 s |

A zone's loss has not been measured at peak or on separate machines.
