# Members that lose data

A member may return with an old or empty disk, a torn tail or a damaged record. The rules for
incarnations and recovery came with the design. These decisions were added to them.

## Damage is an old disk, plus a remembered commit index

Truncating the log at a damaged frame is safe under the recovery rules, because it looks like an old
disk. But if all three copies of an entry are damaged, the three members would agree on a log without
it, and lose a commit silently.

- *Remember the last position seen after the damage, and vote only for logs that reach it.* Safe, but
  that position may be an uncommitted tail that nobody else has. The group would then never elect.
- *Remember the highest commit index in any readable frame.* Chosen. Every rightful primary has that
  index, so the rule never blocks a group that still has its data. It is stored before the repair
  destroys the evidence. It does not cover the last batch or two, whose commit no frame records yet.

The same field, set to 1, keeps three empty disks from founding a new group.

## One frame per flush

With a record per entry, a torn flush can leave valid records after an invalid one, which is what damage
looks like too. With one checksummed frame per flush, a valid frame after an invalid one proves damage.
A frame names its predecessor's position and replaces what followed it, so a conflict needs no physical
truncation, and files stay zero-filled. A random salt per segment makes recycling safe without erasing.

## The log ignores the state machine

The state machine reports only an index, which can be ahead of a damaged log. The first plan moved the
log's base up to it, with an unknown term. That needed special cases in votes, appends and checkpoints,
and one of them let a member vote with an understated log. Now the log stays a plain Raft log, and a
state that is ahead merely skips entries. Entries are applied only after the local flush, so that this
never happens without damage.

## Votes are not stored

A restarted member counts itself as having voted in the highest term anyway. Only the term is flushed.

## Time in which a member did not run does not count

After a stall of the whole machine, both standbys' timers fire before they read their sockets, so
pre-vote alone does not prevent an election. A gap between two events counts as 500 ms at most. That
also absorbs jumps of the clock.

## Bugs that the tests found

1. **A replacement for member 2 never joined** (9 of the first 300 seeds of the group simulation). Only
   the lower index connected, and the peers' links to the old, healthy machine never closed. Now the
   higher index also connects, after a second without a link.
2. **A group never committed again** (7 of 24,000 seeds). The primary's state was ahead of the commit
   index in its log, and both standbys needed a checkpoint. It took a checkpoint's term only from entries
   known to be committed, and could learn that only from a seeded standby. A primary's log holds every
   committed entry, so it now uses any.
3. Found by reading: a member with a full disk fetched a checkpoint again after every heartbeat, and each
   attempt made the primary flush and verify its whole store. It now stops, as for a failed log write.
4. **A slow disk kept its primary** (found by the fault tests on separate machines). With one host's disk
   capped at 10 operations per second, flushes took 0.5 to 1 s, below the 1.5 s limit for a hung flush,
   and the cluster fell from 10,000 to 1,000 transactions per second. The primary now adds up how long
   each flush ends after a standby's, if that is over 50 ms, subtracts all other time, and hands over at 1.5 s.
   A first version started from zero after any fast flush, and missed a disk that stalled 96% of the time.
   Committing on the two standbys alone was the other option. It would let the state get ahead of the
   log in normal operation, and would leave the primary's reads on the slow disk.
