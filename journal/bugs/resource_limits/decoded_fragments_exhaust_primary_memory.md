# A primary keeps decoded plan fragments of any size for each link, and query_memory_mb does not count them

Found by the model-run tests of the area `stalls`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L12
- Expected: with query_memory_mb = 512, each statement runs, and the primary's RSS stays below 1,000 MB.
- Cause: EncodedFragment (src/sql/executor/fragment.cc) charged nothing, and kept its plan until the link's next new fragment.
  A shared subexpression is encoded once per use, so the coordinator's charge for the plan does not bound it.

- Got: 1,851 MB with 16 links. With the fix it was 472 MB.

Fix: a fragment above 1 MiB is decoded within a `PlanningScope`, which charges it and can end it with 53200. A decoded plan above 32 MiB stays charged,
and is freed with its last execution.

Cost: such a plan is decoded again for each execution. Smaller plans are still uncharged; a link has at most 4 MiB of encoded fragments, plus one.

Test: `tests/regressions/resource_limits/decoded_fragments_exhaust_primary_memory.py`.
