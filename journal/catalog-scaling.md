# DDL in a large catalog

A model-run trial found that `CREATE TABLE` with 1,600 defaulted columns held a coordinator's loop for 3 to 8 s, and that each
`CREATE TABLE` was slower than the one before. Reading the code gave the two causes.

**Everything copied the catalog.** For each DDL commit the manager copied all definitions and sent them to every loop, each loop rebuilt
all its indexes, and the editor copied them twice more. All these are now `PersistentMap`s, AVL trees with path copying, whose difference can be
listed by skipping shared subtrees. The manager keeps 256 earlier images to compute a loop's difference, and otherwise sends the whole.
Debian has no persistent map library. A treap would have had a shorter difference routine, but its depth would depend on hashes of names that users choose.

**The editor encoded and decoded the table after each column and constraint.** A new table is now stored once per group of members.

`benchmarks/catalog_scaling.py --groups 1 --event-loops 2`, one run each on a machine with a load average above 100, so read the CPU
seconds of coordinators and manager rather than the elapsed ones. The first four rows depend only on the second change, and the others only on the first.

| Case | 0.1.0, elapsed (CPU) | After |
|---|--:|--:|
| 1,600 columns with `DEFAULT` | 5.1 (2.23) | 0.060 (0.04) |
| with `serial` | 9.7 (5.27) | 0.075 (0.06) |
| with `UNIQUE` | 7.4 (5.44) | 0.124 (0.08) |
| with `CHECK` | 14.5 (7.78) | 5.9 (2.11) |
| 1,000 tables after 0 | 13.2 (7.44) | 5.1 (1.75) |
| after 1,000 | 23.9 (19.71) | 3.3 (1.33) |
| after 2,000 | 38.1 (27.36) | 3.6 (1.43) |
| after 3,000 | 59.2 (39.81) | 3.1 (1.32) |

Checks remain quadratic: the binder builds a scope of all columns for each one, three times. That, an `ALTER TABLE` with very many actions,
and dropping thousands of tables are instead made harmless: the editor runs as a preemptible computation.
