"""A network namespace for each host, and a file system for each node.

The calling process must have its own network and mount namespaces, so that no packet can leave and
nothing remains after it exits. Clients connect from its network namespace, which has the bridge.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
import time

SUBNET_PREFIX = "192.0.2."
CLIENT_ADDRESS = f"{SUBNET_PREFIX}1"
DISK_SIZE = "6G"
# What a packet filter does. A rejection must itself pass the filter of the other side.
DROP = "drop"
FILTER_ACTIONS = {"drop": DROP, "reset": "tcp flags & rst == 0 reject with tcp reset",
                  "icmp": "ip protocol tcp reject with icmp type admin-prohibited"}
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run_command(*arguments, **options):
    subprocess.run(list(map(str, arguments)), check=True, text=True, **options)


def run_ip_commands(*commands, prefix=()):
    run_command(*prefix, "ip", "-batch", "-", input="\n".join(commands) + "\n")


def create_bridge():
    os.makedirs("/run/netns", exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
    run_ip_commands("link set lo up", "link add name switch up type bridge",
                    f"address add {CLIENT_ADDRESS}/24 dev switch")


class NetworkHost:
    def __init__(self, name, address):
        self.name = name
        self.command_prefix = ["nsenter", f"--net=/run/netns/{name}"]
        run_ip_commands(f"netns add {name}",
                        f"link add name {name} type veth peer name eth0 netns {name}",
                        f"link set {name} master switch up")
        run_ip_commands("link set lo up", f"address add {address}/24 dev eth0", "link set eth0 up",
                        prefix=self.command_prefix)

    def drop_input(self, *conditions, action=DROP):
        """Replaces the nftables conditions under which arriving packets are discarded."""
        rules = "".join(f"{condition} {action}; " for condition in conditions)
        chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
        run_command(*self.command_prefix, "nft", "-f", "-",
                    input=f"flush ruleset\ntable ip faults {{ {chain}; }}\n")

    @contextlib.contextmanager
    def delay_packets(self, delay_ms, jitter_ms, socket_directory):
        """Routes the host's link through wirefilter, which needs no netem in the kernel."""
        run_ip_commands("tuntap add near mode tap", "tuntap add far mode tap",
                        "link add name detour up type bridge", "link set near master detour up",
                        "link set far master switch up")
        # Both programs run until their standard input is closed.
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        hub = subprocess.Popen(["vde_switch", "--hub", "--tap", "near", "--sock", socket_directory],
                               **pipes)
        time.sleep(0.3)
        wire = subprocess.Popen(["wirefilter", "-v", f"{socket_directory}:tap://far",
                                 "-d", f"{delay_ms}+{jitter_ms}"], **pipes)
        time.sleep(0.3)
        assert hub.poll() is None and wire.poll() is None, "vde_switch or wirefilter has exited"
        run_ip_commands(f"link set {self.name} master detour")
        yield
        run_ip_commands(f"link set {self.name} master switch", "link set far nomaster")
        for process in (wire, hub):
            process.terminate()
            process.communicate()
        run_ip_commands("link delete near", "link delete far", "link delete detour")


class Disk:
    """An ext4 file system in a sparse file."""

    def __init__(self, image_file, mount_point):
        self.image_file = image_file
        self.mount_point = mount_point
        mount_point.mkdir(parents=True)
        run_command("mkfs.ext4", "-q", "-m", 0, "-E", "lazy_journal_init=1", image_file, DISK_SIZE,
                    stdout=subprocess.DEVNULL)
        self.mount()
        (mount_point / "lost+found").rmdir()

    def mount(self):
        run_command("mount", "-o", "loop,noinit_itable,discard", self.image_file, self.mount_point)

    def remount(self):
        run_command("umount", self.mount_point)
        self.mount()

    def shut_down(self):
        """Discards what has not been flushed. All I/O then fails with EIO, until remount()."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    @contextlib.contextmanager
    def block_writes(self):
        run_command("fsfreeze", "--freeze", self.mount_point)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self.mount_point)

    @contextlib.contextmanager
    def fill(self):
        """Allocates all free space, to a file that the node cannot see."""
        descriptor = os.open(self.mount_point, os.O_TMPFILE | os.O_WRONLY)
        for chunk_size in (1 << 28, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, chunk_size)
        yield
        os.close(descriptor)
