# Finding and repairing damage in the background

## The problem

A model's review flipped one bit in a different table file of each member. Nothing noticed until a scan stopped each primary in turn, and each start then moved
a store aside. One unreadable block per member thus cost the whole group. Only checkpoints verified files.

## Repairing a store

| Option | Result |
|---|---|
| Stop the member, as after a failed read | Its next start discards the store before a copy is certain, and it has no vote until it is seeded. Three members that scrub after a common start would destroy the group sooner than without a scrub |
| Fetch the damaged file from a peer | Members compact independently, so they share no file |
| Fetch the rows of the damaged block | Needs both stores at the same log index and the same progress of sweeps. It alone could merge three damaged stores. Not built |
| Install a checkpoint while the member runs, and replay its own log from there | Chosen. The installation was already atomic and verified. It needs room for a second copy |

The member keeps its log, so a repair never reduces the votes. Limiting repairs to one at a time only keeps one standby promotable.

Three things had to change for that.

- A checkpoint can be older than the applied state, and applied entries are evicted. The member now applies evicted entries from the disk, which also bounds its memory during an installation.
- A primary stopped if the verification before a checkpoint failed. A standby's request for a repair would so have stopped a primary with unknown damage. It now hands over.
- A member that installs a checkpoint has a complete log, and so can win an election. It passes the role on.

With three damaged stores nothing is replaced, and the group serves until a request or a compaction reads a damaged block. A store that was moved aside used to return only if it was intact.
It now returns whenever it opens, so the other tables can still be dumped.

## Repairing a log

The first repair flushed the applied state, wrote one more frame, and moved the log's base beyond the damage. That needed no peer, but it discarded the backlog of slots and the archive, and left the
bad sector in a file that every start reads.

| Option | Result |
|---|---|
| Overwrite the damaged frame with a peer's | Members cut their frames independently, and an overwrite is not atomic |
| Append the retained log again | Gigabytes for one bit, and commits wait behind them |
| Write the segment again, with the missing entries from the peers | Chosen. At most one segment is written, and the file format is unchanged |

The base still moves if no member has an entry, so damage to all three logs is repaired too.

Not scrubbed: `log/end`, which a manager overwrites with every frame; uncommitted entries; and frames whose entries were all overwritten.

## Reading

`DB::VerifyChecksum()` pins a version of the database, so a pass of hours would retain every file that is compacted meanwhile. It also reads the page cache, which hides the disk's damage.
The scrub lists the live files and verifies each by itself with `O_DIRECT`, without the block cache. A failure counts if it repeats and the file is still live.

The position of a pass is not stored. A member that restarts more often than a pass takes never finishes one, and its age metric starts at 0 each time.
