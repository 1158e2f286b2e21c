# Moving primaries without an operator

After a machine returned, its groups' primaries stayed on its neighbours until someone ran `cluster rebalance`. A primary left a slow machine only if its flushes
were 50 ms late; delay, loss or a starved CPU moved nothing.

## Who decides

| Option | Assessment |
|---|---|
| The manager balances all groups | It could balance any placement, but needs hosts and health in its protocol, and cannot judge its own group |
| Each member computes a balanced assignment from the configuration | Members with different copies of the file would hand the role back and forth |
| **Each group returns to member 0** | `cluster init` already spreads those. No coordination, and nothing grows with the cluster |

Only the last was built. Its limit: while member 0 is down, or after members were replaced unevenly, nothing balances the rest.

A return can fail in ways that replication cannot see, and a crashing member forgets that it did. So every member counts the returns after which member 0 lost the
role within 5 minutes, and doubles the delay. A member that is killed whenever it becomes the primary gets 5 returns in 30 simulated minutes.

## Telling a degraded primary from a slow group

A primary with slow links cannot know from them alone whether it is the slow one, so the standbys also probe each other. What failed in the simulator, in order:

| Attempt | Failure | Change |
|---|---|---|
| Probe only after a slow append | A starved primary sends its appends while it runs, and gets the replies in the same time slice. 0 of 5 seeds detected it | Always probe, every 400 ms, and every 50 ms under suspicion. A probe counts from its scheduled time |
| A standby probes when the primary's probe arrives | With all three starved, only the primary's probes included a scheduling delay: 2 handovers in 30 s | A standby's probe has its own random schedule |
| Compare with the standbys' link in the same second | With loss on all links, the busy ones stall more often than the idle one: 2 handovers in 30 s | Compare with its second slowest of 7 seconds: 1 handover |
| | | And do nothing while that link is itself unsteady: none in 20 seeds |

Real TCP behaved differently from the simulated loss. With 5% loss the primary moved after 4.8 to 9.0 s, and once in 11 trials not within 10 s. Logging the windows showed why:
a link had a stall of 14 to 70 ms in every second, but the timeout of 200 ms that raises its mean in only about half of them, and both links needed four such seconds.
A second now counts if one link's mean is slow and the other has at least a stall. 20 trials then took 3.1 to 7.4 s.

A primary that is slow because it is busy would pass that on, so windows in which its loop used 70% of a core, or logged 8 MiB, do not count. For causes that follow
the role and escape that test, the handover carries a count, and the successors stay 15 s, 1, 4 and 16 minutes: 4 handovers in 10 minutes, against one every 5 s without it.

## Results

| Fault on the primary | Simulated, 5 seeds | Real processes in network namespaces |
|---|---|---|
| Flushes about 15 ms slower | 4 s | 4.0 to 4.2 s in 20 trials |
| 30 ms of delay | 4 to 5 s | 3.9 s, 3.5 s |
| 5% loss | 4 to 5 s | 3.1 to 7.4 s in 20 trials |
| Runs 10 ms of every 50 | 4 to 5 s | 4.3 s, 4.3 s |
| Return after a restart | 30 to 40 s | 30.9 s |

The real runs were `tests/faults/run.py --faults 'degrade|restart_first' --rate 1000`, on manager and data primaries, on a shared machine with a load average of 50 to 90.
In about 10 minutes they had no handover without a fault. The thresholds have not met a real network at peak load.

## Handovers without a fault

Longer runs had some: 16 in 2,501 seeds of `HealthyClusterHasNoDeadlockFailoverOrExpiry`, and one in 12 minutes of `tests/faults` on an oversubscribed machine.
A log of every probe showed two ways in which the role itself raises a primary's mean round trip:

- A late packet delays all behind it. Where one packet in 50 is up to 60 ms late on every link, the primary's busy links had means of 2 to 10 ms, and the standbys' idle one mostly 0.1 ms.
- With the whole cluster on 4 contended cores, primaries had means of 3 to 7 ms and standbys 1 to 2 ms, just under the threshold. A faulty primary had 11 to 50 ms.

Candidate rules were replayed on these logs. Each is a further condition for a link's window to count as slow. The real handover did not recur in three runs
on 2 to 4 cores, so the healthy primaries' round trips (1,589 windows) were multiplied instead. The last two columns are for 12 real faults.

| Condition | False, simulated | False, real x 1.5 | False, real x 2 | Detection is later by up to | The same if a standby pauses once for 300 ms |
|---|---|---|---|---|---|
| None | 16 | 4 | 11 | | 0 s |
| A mean above the standbys' highest sample | 0 | 0 | 9 | 1 s | 8 s |
| A mean above their second highest window maximum | 4 | 3 | 11 | 0 s | 1 s |
| A maximum of twice that, plus 5 ms | 8 | 4 | 11 | 0 s | 0 s |
| A mean of 10 ms | 5 | 0 | 7 | 1 s | 1 s |
| **The last two together** | 0 | 0 | 7 | 1 s | 1 s |

Counting the wait for a CPU as busy time was not built: a primary that another process starves waits in the same way, and would then never move.

With the new rule, seeds 1 to 3,000 pass, and 20 real faults of the four kinds moved the primary after 3.4 to 6.5 s at a load average of about 90, with no other handover.
The cost is that a primary whose round trips stay under 10 ms no longer moves. Contention twice as heavy as that measured can still look like a starved primary.

## Equal loss on all members

"None in 20 seeds" was luck: in 600 seeds of `PrimaryStaysUnlessOnlyItIsDegradedForLong/Loss`, 12 handed over. In the five that were traced, it happened four windows after the loss
had spread from one standby to all members. The standbys' idle link had stalled at most once in those windows, and the baseline forgives one stall.

Now a window does not count if that link stalls as long in it, or if one standby's link was slow alone in 4 of the last 7 windows. 2 of 1,800 seeds remain (589 and 958).
If the loss starts on all three members at once, 19 of 600 still hand over. Four windows have too few probes to exclude that, and more would delay every real handover.

## A baseline of two probes

At 4a424228, one of 2,000 healthy seeds (26) handed over after a term's first four windows. All links had the same outliers, but the first window has only two probes between the standbys,
and as the second highest of two it was also the baseline of the second window. That window now does not count if the first has under a quarter of its probes, which can delay a real handover in a new term by 1 s.

Two other rules failed. The highest window as the baseline until there are seven did not help that seed, and missed a real fault beside a standby's pause.
Ten probes as a minimum in the first two windows helped, but failed `TimeoutsMustAffectBothLinksButNeedNotCoincide`.

## CPU steal and saturated hosts

Three clusters had handovers without an injected fault. Their logs and host samples show two causes.

| Cluster | Observation | Rule |
|---|---|---|
| Reference layout, 19 and 33 minutes | 59 and 58 handovers, nearly all from hosts with 40 to 60% steal. Such bursts last 5 to 200 s and recur every few minutes. The role returned between them, and left again | No return within 5 minutes of a burst |
| Reference layout, 4 minutes | The manager primary's host had 40 to 48% steal twice, for 25 s each. The transfer p50 doubled, but the primary moved only once, after 25 s | Steal alone moves the manager's primary |
| One core per node | The 271 handovers came in waves at the start of each load, and 105 of them were returns | A window does not count if the process uses a quarter of a busy host |

Steal alone moves no data primary. A replay of 33 minutes found about seven bursts over 33% on each host, most of them under 20 s, which would have been 400 handovers.
The last rule has not run on such machines again.

## Equally contended hosts

A CI run of the zone test had a handover 6 s after its last fault. With four such tests beside 32 linters on 32 cores, 4 of 8 runs had one, and failed.
A log of every window showed the cause: the primary's loop used 5% of a core, and waited in run queues for 25 to 45% of the time. Its mean round trips were 10 to 17 ms, and the standbys' 1 to 3 ms.
The waits follow the role, so a handover gains nothing. `busy_percent` was 40, because it omits threads with a lowered priority, but a nice value has no effect between scheduler groups.

Waiting cannot count as busy time, because a starved primary would never move. It is excused only if both standbys' hosts are as fully used as its own, and only in proportion, so that a long network delay still counts.

| Excused for each percent of waiting | Slow windows of 1,728, replayed | Most slow windows among 7, in 16 runs; 4 cause a handover |
|---|---|---|
| Nothing | 184 | 7 |
| 0.25 ms | 35 | 4 |
| **0.5 ms** | 8 | 2 |
| 1 ms | 0 | 1 |

The first version excused 1 ms, and an independent model-run test showed its cost: at load averages of 130 to 170 on 32 cores, `degrade_by_loss` failed 6 of 6 times, and 0 of 6 without the rule.
Now it is 0.5 ms, and nothing on a link with a round trip of 200 ms, TCP's minimum retransmission timeout. The longest one in the 184 windows was 111 ms.
Flushes were excused too at first, which hid a slow disk from `degrade_by_flush_delay`. They need no excuse: in those logs, at most one of seven windows had slow flushes.

At load averages of up to 237, 8 of 8 zone tests then had no handover, and a starved primary moved after 4.4 to 7.0 s in 6 of 6 trials.
**The remaining cost:** at that load, 5% packet loss moved the primary within 10 s in only 3 of 6 trials. Writes continue meanwhile.

## Draining before a handover

The 3.6 s under the fee load was not the paused machine's failover, which took 1.5 s. Three returns followed it within 3 s, and each aborted a transaction that had passed its locks on, and so all behind it.
A planned handover now first asks the coordinators to queue new transactions. In `HotRowFailoverTest`, with 4,000 transfers/s on 20 hot rows:

| The primary steps down | Aborts, for two groups |
|---|---|
| At once | 222, 195 |
| When all its transactions have voted | 213, 214. The vote of an early prepare counts only from the start of the commit |
| When all have been decided, which took 132 and 152 ms | 0, 0 |

The cost is a delay of 20 to 250 ms for the group's new writes. A stop by SIGTERM does not drain yet.
