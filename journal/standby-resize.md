# A standby follows a resize of its source

## The problem

At 0.5.0 a standby stopped for good at the switch of a resize. Until a new base backup was written and restored, which takes hours for a large cluster, the second region had only the archive.

## Options

| Option | Verdict |
|---|---|
| The standby repeats the resize | Rejected: it needs new hosts in the second region at the same moment, and must stop at the switch until its own copy has ended |
| The standby applies the source's imports and purges | Rejected: they are no transactions, so its snapshots would see rows twice or not at all |
| **The standby keeps its map, and routes each row by its bucket** | Chosen. Each logged row already has that tag. It costs one decoding of the rows, and only after a resize |

The standby thus keeps its number of groups, and needs room for the source's growth. After a promotion it can be resized.

Two details were found on paper. The reader of the managers' log must not run beyond a switch, because the release of a removed group erases the indexes that confirm its last entries.
And an added group's log starts with all of its imports, so its reader starts at the applied index that the managers knew at the switch: every write under the new map follows that.
