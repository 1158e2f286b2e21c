# Conditional commits are not ported

## Problem

After its last statement, a write waits for three flushes in sequence: the prepare, the managers' frame, and their [`log/end`](manager-flushes.md).
f3ce196b overlaps the first two. A primary votes when it has queued the prepare, the managers log "commits if these entries are replicated", and the client is answered once
both logs are flushed. The managers learn afterwards that the condition held.

## What it would gain

A stand-in sent the commit beside the prepares and awaited both. It has the timing of the protocol and none of its rules, so its checks failed, as expected.
32 otherwise idle cores, 4 groups, TLS, one interactive client, temporary switches on b25c58cb:

| | Transfer p50 in two runs of 1 s, ms | Throughput, switched every 0.17 s for 30 s (standard error 3%) |
|---|---|--:|
| Unchanged | 2.17, 1.97 | |
| The stand-in | 1.92, 1.76 | +23% |
| No `log/end` (its control had 2.88, 2.30) | 2.40, 1.98 | +20% |
| Both | 1.60, 1.41 | +41% |
| f3ce196b | 1.68, 1.49 | |
| [All members busy-poll](waiting-policy.md) | | +53% |

So the two flushes explain the whole difference to f3ce196b for one client. With 1,000 clients, one pair of runs gave 70,500 and, with the stand-in, 76,800 transactions/s, but the host withheld 2.2 and 0.8 cores.
On separate machines, f3ce196b measured a transfer p50 that was 9 to 14% lower, and a p99 that was 3 to 6% lower.

## Why not

f3ce196b predates the fix of [a damaged last frame](bugs/replication/damaged_last_log_frame_loses_commits.md). A data group needs no `log/end` because the managers' record of a commit proves that
its prepare was durable. A conditional record proves nothing:

| Run | The managers' log | The group's last frame | Right outcome |
|---|---|---|---|
| Power fails while the members write the prepare | Commits if replicated | Torn | Abort, and resume |
| The client is answered, power fails, and the frame is damaged or the directories are old copies | The same | The same bytes | Stop with XX001 |

No node can tell the two apart, so the second would silently lose an acknowledged commit. `LostStateTest.DataGroupWithThreeDamagedCopiesOfItsLastFrameStops` is that run.
This is reasoning; the protocol was not built on this tree.

Evidence that a frame was durable must be written after it. Each repair therefore brings a flush back:

| Repair | Flushes in sequence | Verdict |
|---|--:|---|
| Answer the client after the confirmation is logged | 3 or 4 | No gain |
| `log/end` on data members too | 2 | Doubles their flushes, and does not detect old copies |
| Record the confirmation in the managers' `log/end` | 2 | Each frame of the managers would wait for the slowest group |

It can be reconsidered if the promise gets an exception for commits that were acknowledged in the last milliseconds before the loss of their coordinator.
