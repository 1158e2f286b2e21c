# A query of 100 bytes that casts a nested row to text makes a data node allocate many gigabytes

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: crash
- Trigger: plain use
- Promise: L8, L12, L14
- Expected: 54000 at 256 MiB, or 53200; with query_memory_mb = 512 the RSS stays below 2,000 MB.
- Got: The primary's RSS passes 4,000 MB, where the script ends it.
- Cause: src/sql/types/container_text.cc:121-135,170-198 formats rows and arrays into an uncharged std::string without a size check, and
  each level doubles the quotes. casts.cc:189 checks only the finished text. json_builders.cc:21 and statement_runner.cc:33 do the same.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: before a nested row or array is quoted, the largest possible result is charged and a checkpoint runs. Stored values are never nested,
so only the evaluation of expressions gains a preemption.

Test: `tests/regressions/resource_limits/text_conversion_exhausts_data_node_memory.py`.
