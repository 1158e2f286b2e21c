# The simulator's store reported a state as durable that a power loss then removed

Found by `RandomFaultTest.KeepsThePromises`, seed 4597 at commit c256b06.

- Severity: none in the product; the defect was in `tests/simulation/memory_store`
- Got: manager-2, the last member with the group's data, exited at each start with "no member has an intact copy".
- Cause: it crashed between the rename of its store file and the sync of the directory. The next start opened that file and truncated the log, and a power loss then undid the rename.
The RocksDB store syncs its directories when it opens, and the model did not.

Fix: the model syncs them too. This changes the random sequence of most seeds.

Test: none is committed. At that commit, a trace showed the open of the volatile file, and the seed passed once that rename was made durable without a further random draw.
