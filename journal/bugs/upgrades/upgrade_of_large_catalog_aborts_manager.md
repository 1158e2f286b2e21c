# After an upgrade, a catalog above 256 MiB aborts the manager primary when a coordinator starts

Suspected by a model that read the code, and reproduced on 0dd6aaf.

- Severity: crash
- Trigger: operator action
- Promise: O24, P5
- Expected: the coordinator serves SQL, and has every definition.
- Got: the manager aborts on `message.size() <= kMaxLinkMessageSize`.
- Cause: the manager sent a new session the whole catalog in one message.

Fix: the manager sends a reply above 256 MiB in parts. A link queues at most 1 GiB, so a catalog beyond that still cannot be sent.

Test: `tests/regressions/upgrades/upgrade_of_large_catalog_aborts_manager.py`.

The script needs f82de28, whose manager takes seconds for each DDL on such a catalog. It then fails over and aborts with this very bug, in both of two runs on a loaded machine, before the upgrade. So the test suite skips the script; run it on an idle machine with `--released-binary`.
