"""Ranges of free loopback ports that parallel test processes do not share."""

import contextlib
import socket

# Below the kernel's ephemeral ports, so that no outgoing connection takes one.
FIRST_PORT = 10_000
END_PORT = 20_000
BLOCK_SIZE = 50


def claim_range(stack, first_port, port_count):
    """Raises OSError if another process has claimed or is using one of the ports."""
    for block_port in range(first_port, first_port + port_count, BLOCK_SIZE):
        # The kernel releases an abstract socket's name when its process ends.
        lock = stack.enter_context(socket.socket(socket.AF_UNIX))
        lock.bind(f"\0snapshard-test-ports-{block_port}")
    for port in range(first_port, first_port + port_count):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports(port_count):
    """Yields the first of port_count consecutive free ports."""
    for first_port in range(FIRST_PORT, END_PORT - port_count, BLOCK_SIZE):
        with contextlib.ExitStack() as stack:
            try:
                claim_range(stack, first_port, port_count)
            except OSError:
                continue
            yield first_port
            return
    raise RuntimeError(f"no {port_count} consecutive ports are free below {END_PORT}")
