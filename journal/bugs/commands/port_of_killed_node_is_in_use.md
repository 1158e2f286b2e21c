# A node that is started right after SIGKILL can exit with "Address already in use"

Found by the model-run tests of the area `restart`. Line numbers are those of the tested commit.

- Severity: minor
- Trigger: ordinary fault, on a loaded machine
- Promise: O8
- Expected: the node starts.
- Got: `cluster start` exits with 1. This failed replication/reseeded_member_reports_false_data_loss once.
- Cause: inferred. An exiting process releases its POSIX locks when it closes its descriptors, and its sockets in a later step.
    The node counts as stopped in between. The script forces that state by holding the port itself.
- Repeats: every run.

Fix: a listener repeats `bind()` for a second. A port that another program uses is reported that much later.

Test: `tests/regressions/commands/port_of_killed_node_is_in_use.py`.
