# Twenty different single-row UPDATEs on a table with 365 partitions run about 70 times slower than one, and delay all other transactions of the group by seconds

Found at 3f5e11b6 by the model-run tests of the area `stress` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: from cluster version 5, the definition of a partitioned table is a `FragmentCode` of its own, and fragments name it by its SHA-256 (`shared_tables.h`).
A link sends it once and counts it against a separate limit of 16 MiB. Each process keeps one decoded copy. That also makes such plans small enough for the coordinator's
plan cache, which refuses those above 4 MiB. With 1,000 partitions and 100 clients on a busy machine, the statement that moves a row reached 5,067 commits/s, and no node exceeded 90 MB.

Rejected without a trial: a larger link cache, which each link would fill with its own decoded copies; compression, which hides the decoded size from the limit;
and sharing only the decoded copy, which leaves megabytes of encoded fragments in each plan.

Cost: planning a write encodes and hashes the definition. A coordinator retains the latest definitions, and a link its dependencies, up to about 16 MiB of encodings each.
Their decoded form is several times larger, and is no query memory. At cluster version 4, and for a definition above 4 MiB, each fragment still has its own copy.

Test: `tests/regressions/partitions/partition_fragments_overflow_link_cache.py`.
