# Review of the loosened fault tests

Eight changes between f82de28 and 45c4b11 loosened a fault test without an independent review. A model that wrote none of them has judged each from its diff.

| Change | Verdict | Now |
|---|---|---|
| ef206b1: a `_with_reset` fault excuses aborts on every group | **Looser.** It hid the bug `history_reset_filter_aborts_open_transactions` | Removed |
| ef206b1: a partial partition raises the stall limit of all groups from 2 to 10 s | **Looser.** A change of route takes under 1 s, and a failure must not delay other groups | Removed. Only the fault's target has 10 s: its group, its coordinator, or everything if it is a manager |
| 764b7d6: the SQL simulation has 60, 10 and 3 seeds | **Looser.** The 60 seeds missed 2 of 9 mutations | 100, 20 and 5 again |
| 0a9c356, f35e6fa: counters and truncation run only in the SQL simulation | **Looser.** That runs the real statements, but in only some of far fewer seeds, at a quarter of the fault rate | Both simulations have them |
| c8d7be0: the wait for an abandoned lock consists of attempts of 10 s | Right. The test's own waiter is a live transaction, and may hold `xmin`. The abandoned transaction has the same deadline, and `check_xmin_advances` is unchanged | Kept |
| e38d9e3: a partition has 2 s to show in the gauge, and skips the coordinators on the primary's host | Right. The assertion tests the fault and not a promise, writes must have resumed before that wait, and a filter between hosts cannot separate two nodes of one host | Kept |
| 8baa16d: two partial partitions do not run on three hosts | Right. There, one isolates a host and kills a member on another, which leaves no majority. The other cuts one pair of hosts, as `cut_between_zones` still does | Kept |
| d7d606f: writes must resume only after the last promotion of a recovered member | **Looser.** The next promotion follows after 0.3 s, which hides a member that cannot serve | Asserted after each promotion again |

With the first two removed, five runs at 2836d27 passed all 29 checks, at load averages of 70 to 95. They had 157 partial partitions, 44 of them with
resets, on separate hosts and on three and six shared ones. Outside the target, the longest stall was 1.13 s.
