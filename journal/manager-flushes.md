# The managers' second flush stays

## Problem

To tell [a damaged last frame](bugs/replication/damaged_last_log_frame_loses_commits.md) from a torn one, a manager flushed each frame and then `log/end`. One idle client's transfer took 2.2 ms,
against 1.4 ms at f3ce196b. A trace of all nodes' system calls showed three flushes in sequence after its last statement: the prepare, the managers' frame, and `log/end`.
f3ce196b has no `log/end`, and overlaps the other two by its conditional commits. At [0.4 ms for each](coordinator-cpu.md#one-client-on-an-idle-cluster), that would be the whole difference.

## Options

| Option | Result |
|---|---|
| Direct I/O for `log/end` | 326 against 334 us for the two flushes, and 156 us for one (medians of 1,000, a test program) |
| Write both files at once, or `log/end` after the acknowledgement | A power loss could then leave the same bytes as damage, which was the bug |
| A copy of the frame in `log/end`, with a checksum for each sector | Assumes atomic sectors. The simulator tears at any byte |
| A tagged copy in `log/end`, and the segment's flush after the acknowledgement | A stand-in that deferred one flush gave one client 867 tps against 856, and 921 without that flush (medians of 4 s). The members shared a disk |
| Flush `log/end` for one frame beside the next frame | Not built. A commit would still wait for both, and removing one altogether gained no throughput |
| Replicate while the primary flushes | The trace shows that it does |
| A tagged copy of all unflushed frames, and a flush of the segment when they exceed 8 KB | Built in 85cecca8, reverted in 7dcdff24 |

I first thought that one flush cannot suffice, because a torn write may leave any bytes. It leaves only old and new bytes, which the log has always assumed when it rewrites
its last block. So if every byte has a tag that alternates between writes, a tear is a mixture of the two tags, and almost no damage is.

## Result of the tagged copy

32 otherwise idle cores, 4 groups, TLS, a million accounts. A temporary switch flushed the segment for every frame, and changed at random each second of one run.

| | Two flushes | One |
|---|---|---|
| One client, the wallet mix: tps, median and range of 12 s | 802 (768 to 856) | 927 (856 to 998) |
| 1,000 interactive clients: thousand tps, mean and standard error of 14 s | 83.9 ± 1.6 | 84.3 ± 0.9 |
| 1,000 pipelined clients, 9 s | 116.8 ± 1.7 | 110.7 ± 2.4 |
| 60,000/s: median of 9 seconds' transfer p99, ms | 50 | 38 |

## Why it was reverted

It helps only a nearly idle cluster, needs five fault tests changed, and the last two of these effects weaken the fix:

- Three damaged copies of a recent frame are restored from `log/end`. Before, the managers stopped.
- `log/end` can hold a member's only copy of a frame, so its loss is damage, and the log's length is then unknown. Two such members stop instead of trusting the third,
  which may lag. Before, it repaired them. The first version lacked this rule, and would have lost a commit after one damaged file on each of two members.
- Damage passes for a tear if every byte whose tag it changes gets exactly the other tag. For one random byte the chance is 1 in 16, and for a random sector it is negligible.
  A commit is lost only if that happens on two members whose segments also lack the frame.
