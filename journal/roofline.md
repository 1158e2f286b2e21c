# What bounds the wallet on one machine

The estimate was 80 us of server CPU per transaction. The measured figure is 205 us at 85,000 tps.

| Part | Estimate, us | Measured, us | Why |
|---|--:|--:|---|
| Coordinators | about 37 | 100 | A profile puts 57% in system calls, 42% in `sendto` alone. A loopback send runs the receiver's TCP input and wakes it, and a transaction has 3.4 client round trips. |
| Data primaries | about 20 | 75 | About half is the report: it repeats back to back, so its scan threads stay busy however fast they are. |
| Data standbys | about 20 | 15 | Short-lived versions never reach RocksDB. |
| Manager group | about 3 | 14 | Per batch and not per transaction: flushes, and the snapshot reads of 10 loops. |

The profile was taken before the snapshot read existed, on a machine that other jobs shared. Apart from
the kernel's wake-up and task switch (15%), no function had more than 2%, and the top ones were those
that first touch a session's state, which suggests cache misses. Huge pages did not help.

The machine is slower than the one behind the estimate: PostgreSQL takes 464 us here against 350, and
pgbench 109 against 75. Scaled by that factor, 205 us would be about 150.

Not tried: link-time and profile-guided optimization, io_uring for the sends, fewer allocations per
statement in the session, and preparing a pipeline's other groups early. Pacing the report's scans
would lower the figure by about 35 us, but would only make reports slower on cores that are idle anyway.

With 203 processes on the machine it reaches 27,000 tps. That was not profiled. The likely bound is the
disk: 195 logs share about 22,000 flushes a second.

## COPY

Loading 4 million rows went from 3.1 s at the baseline to 6.3 s. No thread is saturated: the
coordinator uses a third of a core and each primary a quarter, so it is bound by latency. On a heavily
shared machine, four times as many spill batches in flight gave nothing (6.3-6.6 s against 5.9-6.5 s).
Thirty-two outstanding requests per group in place of four gave 5.0 and 4.2 s against 6.6 and 6.4 s,
but the baseline took 7 s there too, so that machine cannot show the cause. A larger window also needs
a bound in bytes. Neither change was kept.
