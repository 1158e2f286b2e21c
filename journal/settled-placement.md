# Placement that settles under changing CPU steal

On [the reference layout](full-size-0.6.md), 151 primaries moved in 13 minutes, and a host had up to 15 where its even share is 5.3. The recorded steal of each data host wandered between 3 and 55%, in episodes of 30 to 200 s,
around a median of 22%. So at any moment some host looked twice as slow as another, and by the time that its primaries had left, the next one did. The logs show two paths:

- 85 moves came from the primaries' own rule for slow round trips, which the manager granted at once. They emptied a host in 2 to 5 s, whatever the targets already had.
- 59 came from the manager's comparison of the last second's shares.

## The model

`primary_balancer_test.cc` replays the 12 recorded traces in random combinations, with 25% of noise in each second. Its round trips and the primaries' proposals are a model, because no round trips were recorded for single hosts.
It is harsher than the real run, which would have had 350 moves in 30 minutes. Each row is 20 seeds of 30 minutes.

| Policy | Moves | Undone within 5 minutes | Most primaries on a host |
|---|---|---|---|
| The last second's shares, and every proposal granted | 448 to 757 | 149 to 401 | 15 to 16 |
| Each host's own mean unless it deviates much, a limit for each host, and no proposal that steal explains | 0 to 34 | 0 to 2 | 8 |
| **The same, with the mean taken relative to the hosts' median** | 0 to 8 | 0 | 8 |

The second row ran with 1.5 times the modelled delay per percent of steal. It failed because steal rises on all hosts when a load starts, so every host looked exceptional against its idle mean.

| Option | Assessment |
|---|---|
| A longer quarantine | It only postpones the reverse move past the 5 minutes that are counted. Not built |
| Only means over minutes | A host that another process starves would stall the cluster for minutes. Not built |
| A share that drops at once and recovers with its mean | A host with bursts in 6 of 10 s lost its primaries after some minutes, and failed `RepeatedBurstsMoveNothing` |
| **A band around the mean that grows with the median steal** | Without steal it has no width, so the earlier rules and their times hold |

The cost: a network fault that adds less than 1.5 ms for each percent of a host's steal moves no primary, and at a median steal of 20%, a host that loses less than 45 further points keeps its primaries for minutes.

## What the model missed

[A run of that policy](separate-machines-0.6.md) had one move for round trips in 9.5 minutes, but 58 moves in all, and up to 14 primaries on a host.

- 30 were for a slow disk, a rule that the one for round trips had always preceded. A flush takes 1.0 ms at under 10% steal, 3.4 ms at 30 to 40%, and 8 to 24 ms above 50%. Steal now explains flush times too.
- The managers' primary moved 4 times, and each successor had forgotten the quarantines. The members now report which of them has lost the role in the last 5 minutes, so that rule needs no state in the manager.

The model now has flush times, that run's traces, and manager failovers. Cells are the moves in 30 minutes, those undone within 5 minutes, and the most primaries on a host, for 20 seeds.

| Traces | Manager failovers | Before both changes | The first policy | Final |
|---|---|---|---|---|
| First run | None | 485 to 801; 180 to 496; 16 | 90 to 350; 7 to 78; 16 | 0 to 8; 0; 8 |
| | Every 140 s | 567 to 866; 291 to 587; 16 | 142 to 429; 46 to 169; 16 | 0 to 2; 0; 7 |
| Second run | None | 257 to 640; 70 to 338; 16 | 53 to 253; 7 to 51; 16 | 0 to 53; 0; 8 |
| | Every 140 s | 348 to 752; 156 to 495; 16 | 141 to 414; 43 to 216; 16 | 2 to 69; 0; 8 |

The second run's median steal was about 12%, and single hosts had 50 to 60% for up to 150 s. Primaries still leave those, as they should: such a host sets the p99.
The failovers also exposed a bug of the first policy, which granted every proposal until the new manager's first round.

## Interrupted pauses

A process that runs 10 ms of every 50, with a break of 400 ms after each second, has a mean round trip of about 11 ms, and the threshold is 10. With about 20 probes in a window, it moved within 8.4 s in 28 of 40 seeds.
A late probe now starts the measurement of pauses, and a window with severe ones is slow by itself. It moves within 7 s in 93 of 100 seeds, and within 9.8 s in all. `SeverePausesMoveAPrimaryWithinSeconds` has its first form again.

## Snapshot reads at a new manager primary

A proxy sends `ReadSnapshot` as soon as its link is open, and a new primary accepts links about one flush before its first step is applied. It closed such a link, and the proxy then tried the other members first. It now answers after that step.
