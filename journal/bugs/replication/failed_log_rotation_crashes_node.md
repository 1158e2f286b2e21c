# After a log rotation that cannot reopen its file, the next short record crashes the node

Found by a model's reading of spdlog's source, and reproduced on a coordinator.

- Severity: crash
- Trigger: rare fault
- Promise: O30
- Cause: spdlog's rotating sink keeps a null `FILE*` after the failure, and passes it to `fwrite` for a record that fits below the size limit.

Fix: `src/common/logging.cc` discards that sink after any failure. Records then go to the last open file, without a size limit, and a new sink is tried every 5 s.

Test: `test_a_node_survives_a_failed_log_rotation` in `tests/cluster/test_observability.py`.
