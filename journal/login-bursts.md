# Thousands of logins at once

## Problem

When a coordinator fails, its clients all log in to the others. A model-run trial measured a wallet p99 of 0.7 to 8 s during 5,000 TLS
logins. In a profile of the coordinator, a server's handshake takes 3.4 ms of CPU with an OpenSSL configuration that prefers P-384, and a
turn handles up to 256 sockets.

## Changes, each by itself

`benchmarks/interference.py --rate 500 --scenarios logins`, with the data in memory, alternating. The machine had 32 cores and **a load
average of 55 to 70 from other work**, so any thread could be descheduled for tens of milliseconds. Without logins, one run had a p99 of 21 ms.

| Variant | Transfer p99 of each run, ms | Longest turn of a coordinator, at most, ms |
|---|---|---|
| Neither the thread nor the pacing | 7,733; 5,571 | 4,295; 4,295 |
| Only pacing | 2,327; 3,572; 1,819 | 2,147; 2,147; 1,074 |
| Only the thread | 115; 215; 98 | 134; 134; 134 |
| Both, without the reserved descriptor table | 145; 164 | 134; 67 |
| **All three** | 88; 23; 168 | 67; 17; 67 |

Seven more runs gave no figures. In the two whose error was kept, the script failed on a second without any transfer.
At 3,000/s, the p99 of the worst second was 3,703 and 8,475 ms on f82de28, and 79 and 60 ms with the thread and the pacing. Later runs at that rate are
useless: the machine could no longer carry it even without logins, with either version, and the p99 was 0.6 to 5 s.

- **The thread.** Each loop has one thread for the handshakes of clients. The stream stops reading, and lends its TLS state to the job.
  Links between nodes stay on the loop: they use a shared key and X25519, and a failover must not queue behind logins. The thread has
  normal priority, because a busy coordinator must still accept its failed neighbour's clients.
- **Pacing.** The other steps of a login run within the loop's budget for computations. Alone it does little, because the handshake is not
  one of those steps. With the thread it halves the longest turn; its effect on the p99 is within the noise.
- **The descriptor table.** Turns were still long although the loops were nearly idle in the profile. In a process with threads, Linux waits for
  an RCU grace period whenever it doubles the table. A test program blocked for 24 to 36 ms at descriptors 256, 512, 1,024, 2,048 and
  4,096. A coordinator now grows the table at its start. The runs above cannot separate this gain from the noise.

Forcing X25519 for clients would make a handshake cheaper, but it would override the system's cryptographic policy.

## The limit on connections

A full coordinator wrote 53300 as soon as it accepted a socket. libpq does not show an error that precedes the TLS handshake, and a cancel request
could not get in. Each loop now accepts up to 64 connections beyond its sessions, which only get as far as their start-up packet. Only beyond those is a socket refused at once.
The first version subtracted them from the sessions, and the test with 200 descriptors saw 88 sessions instead of 100. They now belong to the reserved descriptors.
