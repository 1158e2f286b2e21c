# Where a transfer's 30 ms go

## Questions for separate machines

A pipelined transfer has five round trips and three flushes in sequence, and its p50 on the [reference layout](measurements-cluster.md#machines) is 30 ms.
There a packet, a flush and a wake-up cost far more than on one machine, and lengthen each other, which neither the simulator nor loopback reproduces.

1. How long is each hop, and how much of that is a batching delay?
2. Which intervals for trunk writes, log batches and turns give the lowest p99? A temporary build changes them at random every second of one run.

## The hops

904e18fb with temporary timers, at 60,000/s. Means in ms, over seconds without a starved manager; the transfer p50 was about 31 ms. The hosts lost 15% of their CPU to steal on average.

| Hop | Shortest | At 8,000/s | At 60,000/s |
|---|--:|--:|--:|
| Coordinator to data host and back, between the relays | 1.2 | 3.2 | 5.5 |
| The group's commit: a round trip to a standby, and a flush of 1.4 | 1.0 + flush | 3.5 | 5.5 |
| Coordinator to manager and back | 1.1 | 2.6 | 5.0 |
| The manager's commit, with two flushes of 1.3 together | 1.0 + flushes | 2.7 | 4.2 |
| The rest, by subtraction: the client's round trip, pacing, and eight wake-ups between loops and relays | | 5 | 11 |

Pacing had intervals of 0.6 ms, so all batching delays together are about 3 ms. The wait for the third copy affects 3% of the commits, for 3.6 ms.
**The time is in the round trips, which are four times their minimum.** The tunnel takes 1.1 cores of a coordinator's host, as much as the event loops, and each of its wake-ups can wait for the hypervisor.
The p99 is twice the p50 even at 8,000/s, where no lock is contended.

## What was tried

Geometric means of single seconds, in ms: the merged transfer p50, and the p99 of the median client machine. Each cell has 6 to 12 s, so differences under 8% are noise.

| Setting | Pipelined, 60,000/s | Pipelined, 120,000/s | Interactive, local | Interactive, remote |
|---|---|---|---|---|
| Unchanged | 36 / 78 | 48 / 97 | 90 / 181 | 140 / 339 |
| **Trunk writes 2 ms apart to data hosts, and 1 ms otherwise** | 36 / 72 | 41 / 80 | | 128 / 313 |
| All 2 ms apart | | 43 / 83 | | 130 / 325 |
| A coordinator's 0.3 ms apart | | | 98 / 201 | |
| A coordinator's turns 0.7 to 1.5 ms apart, and its relay's 0.3 to 0.5 ms | 38 / 75 | 44 / 86 | 84 / 173 | 124 / 293 |
| Both longer intervals | | 42 / 85 | 82 / 160 | 117 / 280 |
| A group's batches 4 ms apart | 39 / 75 | | | |
| Relays and managers busy-poll | 35 / 70 | | | |
| The client uses its most recent connection | 32 / 65 | | | |

- **Kept: trunk writes a third of the median round trip apart.** That gives about those intervals, and halves a data host's writes.
- Spacing the turns may add 5 to 10% for interactive clients. It needs the network's round trip in the event loop, and was not built.
- The last row saves the client a bare acknowledgement for each reply. It changes the load generator, not the system, and was not kept.
- In a run of 110 s with all settings independent, neither the report nor the wait for the third copy changed the p99 by more than 5%.
- Wrong guess: that 6,000 flushes a second saturate a data host. 40% fewer saved a tenth of its system time.

## Three causes in the code

- **A transaction that had queued for admission lost its provisional begin.** An overload thus added a round trip to each write, which kept the queue full. A starved coordinator's writes
  spent 12 ms in the queue and 8 ms on that snapshot. With a quarter of the admission limit, nearly all writes did, and the cluster fell 2 s behind.
- **Four outstanding snapshot reads were too few.** A READ COMMITTED statement waited 13 ms for its snapshot over a round trip of 6.4 ms. Further rounds now start every 1.5 ms.
- **A starved manager primary [kept its role](primary-placement.md#cpu-steal-and-saturated-hosts).**

These three were not measured separately. Nothing sends a starved coordinator's clients elsewhere: PostgreSQL's protocol cannot move a connection, and a refused login would fail clients that know one address.

## The final run

[The manual's figures](measurements-cluster.md) are from c14b2451 with the changes of 74c14fc6 and the data primaries' drain. Those machines were the noisiest so far, and the message model had a p99 of 140 to 1,080 ms.

- Every latency target is missed, also against 1.25 times the model in two of three pairs.
- 120,000/s was sustained twice, where 67159d07 fell 9 to 12 s behind. 4a424228 did not run, so this does not isolate the changes above.
- Load B was much worse than on 67159d07 in its one pair. It ran first, seconds after the loading, and the manager's primary moved during it. The earlier pair was worse too, so a regression is not ruled out.
- In 32 minutes, 104 primaries left a slow host, 41 returned, and the manager's moved 13 times for steal. So handovers without an injected fault remain; only the returns per departure fell.
