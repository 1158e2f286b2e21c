"""Node control, disk faults, rate-limited hosts and MANIFEST parsing."""

import contextlib
import ctypes
import os
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import psycopg

import support

DATA_MEMBERS = ["data-0-0", "data-0-1", "data-0-2"]
MANAGERS = ["manager-0", "manager-1", "manager-2"]
MAX_TOTAL_RSS = 5 << 30
CLONE_NEWNET = 0x40000000
DATA_HOSTS = ["198.51.100.1", "198.51.100.2", "198.51.100.3"]
COORDINATOR_HOST = "198.51.100.4"

FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static char rule_path[512];
static _Atomic int matching_call_count;

__attribute__((constructor)) static void set_rule_path(int argc, char** argv) {
  for (int index = 1; index + 1 < argc; ++index)
    if (strcmp(argv[index], "--name") == 0)
      snprintf(rule_path, sizeof rule_path, "%s/%s", getenv("DISK_FAULT_DIRECTORY"), argv[index + 1]);
}

/* Applies the node's rule to one call. Returns 1, with errno set, if the call must fail. */
static int apply_rule(const char* call, int descriptor, size_t size) {
  char rule[512] = "", rule_call[16], pattern[256], link[64], path[512] = "";
  int error_number, call_number, rule_descriptor = open(rule_path, O_RDONLY | O_CLOEXEC);
  double delay_s, seconds_per_byte;
  if (rule_descriptor < 0) return 0;
  read(rule_descriptor, rule, sizeof rule - 1);
  close(rule_descriptor);
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (sscanf(rule, "%15s %255s %d %d %lf %lf", rule_call, pattern, &error_number, &call_number, &delay_s, &seconds_per_byte) != 6 ||
      fnmatch(rule_call, call, 0) != 0 || readlink(link, path, sizeof path - 1) < 0 || fnmatch(pattern, path, 0) != 0 ||
      (call_number > 0 && (++matching_call_count % call_number != 0 || unlink(rule_path) != 0)))
    return 0;
  for (delay_s += size * seconds_per_byte; delay_s > 0 && access(rule_path, F_OK) == 0; delay_s -= 0.05)
    usleep((delay_s < 0.05 ? delay_s : 0.05) * 1e6);
  errno = error_number;
  return error_number != 0;
}

#define CALL_NEXT(name, ...) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))(__VA_ARGS__)
int fsync(int descriptor) { return apply_rule("sync", descriptor, 0) ? -1 : CALL_NEXT(fsync, descriptor); }
int fdatasync(int descriptor) { return apply_rule("sync", descriptor, 0) ? -1 : CALL_NEXT(fdatasync, descriptor); }
int sync_file_range(int descriptor, off64_t offset, off64_t size, unsigned flags) {
  return size > 0 && apply_rule("sync", descriptor, 0) ? -1 : CALL_NEXT(sync_file_range, descriptor, offset, size, flags);
}
ssize_t preadv2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  if (flags & RWF_NOWAIT) return errno = EAGAIN, -1; /* No block is in the page cache. */
  return apply_rule("read", descriptor, buffers->iov_len) ? -1 : CALL_NEXT(preadv2, descriptor, buffers, count, offset, flags);
}
ssize_t pwritev2(int descriptor, const struct iovec* buffers, int count, off_t offset, int flags) {
  return apply_rule("write", descriptor, buffers->iov_len) ? -1 : CALL_NEXT(pwritev2, descriptor, buffers, count, offset, flags);
}
"""


class DiskFaults:
    def __init__(self, directory):
        self.directory = Path(directory)

    def set_rule(self, node_name, call, path_pattern, error_number=0, call_number=0, delay_s=0, bytes_per_second=None):
        """Replaces the node's rule. call is "sync", "read" (table files), "write" (log files) or "*".

        With a call_number above 0, the rule affects only that one of the matching calls, and is then removed.
        """
        temporary_path = self.directory / "rule.new"
        seconds_per_byte = 1 / bytes_per_second if bytes_per_second else 0
        temporary_path.write_text(f"{call} {path_pattern} {error_number} {call_number} {delay_s} {seconds_per_byte}")
        temporary_path.rename(self.directory / node_name)

    def has_rule(self, node_name):
        return (self.directory / node_name).exists()

    def remove_rule(self, node_name):
        (self.directory / node_name).unlink(missing_ok=True)


@contextlib.contextmanager
def preload_fault_library():
    """Nodes that start within this context obey the rules of the yielded DiskFaults."""
    with tempfile.TemporaryDirectory(prefix="snapshard-faults-") as directory:
        library = f"{directory}/libdisk_faults.so"
        subprocess.run(["cc", "-w", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=FAULT_LIBRARY_SOURCE, text=True, check=True)
        os.environ.update(LD_PRELOAD=library, DISK_FAULT_DIRECTORY=directory)
        try:
            yield DiskFaults(directory)
        finally:
            del os.environ["LD_PRELOAD"]


def run_shell(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def start_cluster_on_hosts(link_rate):
    """This process moves to a new network namespace, which has the bridge and the coordinator."""
    support.require_root()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError("unshare(CLONE_NEWNET) failed; the script needs root")
    run_shell(f"ip link set lo up && ip link add name bridge0 up type bridge && ip address add {COORDINATOR_HOST}/24 dev bridge0")
    with tempfile.TemporaryDirectory(prefix="snapshard-", dir=support.arguments.parent_directory, ignore_cleanup_errors=True) as parent, contextlib.ExitStack() as cleanup:
        cluster = support.Cluster(f"{parent}/cluster", support.arguments.binary)
        cluster.run_command("init", "--groups", 1, "--coordinators", 1, "--event-loops", 2, "--port", support.arguments.port,
                            "--hosts", ",".join(DATA_HOSTS), "--coordinator-hosts", COORDINATOR_HOST)
        cleanup.callback(cluster.kill_all_nodes)
        for index, host in enumerate(DATA_HOSTS):
            namespace = f"storage-{support.arguments.port}-{index}"
            run_shell(f"ip netns add {namespace}")
            cleanup.callback(run_shell, f"ip netns delete {namespace}")
            run_shell(f"ip link add name host{index} up master bridge0 type veth peer name eth0 netns {namespace}")
            for command in ["ip link set lo up", "ip link set eth0 up", f"ip address add {host}/24 dev eth0",
                            f"tc qdisc add dev eth0 root tbf rate {link_rate} burst 256k latency 20ms",
                            f"{cluster.binary} cluster up --dir {cluster.directory} --host {host} --create"]:
                run_shell(f"ip netns exec {namespace} {command}")
        cluster.run_command("up", "--host", COORDINATOR_HOST, "--create")
        cluster.run_command("wait", "--all")
        cluster.urls = cluster.run_command("url").stdout.split()
        yield cluster


def get_node(cluster, name):
    return cluster.get_nodes(name=name)[0]


def get_metric(node, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=30) as response:
        return next(float(line.split()[1]) for line in response.read().decode().splitlines() if line.startswith(name + " "))


def get_data_directory(cluster, name):
    return cluster.directory / "data" / name


def find_log_lines(cluster, name, text):
    return [line for line in (cluster.directory / "logs" / f"{name}.log").read_text(errors="replace").splitlines() if text in line]


def get_log_size(cluster, name):
    """Returns the bytes of the member's replicated log."""
    size = 0
    for path in (get_data_directory(cluster, name) / "log").iterdir():
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def is_log_truncated(cluster, name):
    return not (get_data_directory(cluster, name) / "log" / "000000000001.segment").exists()


def kill_node(cluster, name, empties_directory=False):
    node = get_node(cluster, name)
    if node["pid"]:
        cluster.send_signal(node, signal.SIGKILL)
        support.wait_until(lambda: not get_node(cluster, name)["pid"])
    if empties_directory:
        shutil.rmtree(node["data_dir"])


def replace_directories(cluster, names, saved_suffix, restored_suffix):
    for name in names:
        kill_node(cluster, name)
        directory = get_data_directory(cluster, name)
        directory.rename(directory.with_suffix(saved_suffix))
        directory.with_suffix(restored_suffix).rename(directory)


def wait_for_state(cluster, name, states, timeout_s=30):
    return support.wait_until(lambda: get_node(cluster, name)["state"] in states, timeout_s)


def start_stopped_nodes(cluster):
    for node in cluster.get_nodes(pid=None):
        cluster.run_command("start", node["name"], check=False)


def supervise_until_recovered(cluster, timeout_s=30):
    """Restarts each node that exits, as systemd does. Returns whether all members recovered within timeout_s."""
    def has_recovered():
        start_stopped_nodes(cluster)
        return cluster.run_command("wait", "--all", "--timeout", 2, check=False).returncode == 0
    return support.wait_until(has_recovered, timeout_s)


def run_with_retries(url, query, timeout_s=20):
    """Returns the first row (() without one), or the last psycopg.Error if no attempt succeeded within timeout_s."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            timeout_ms = max(1000, int(1000 * (deadline - time.monotonic())))
            with support.connect(url, options=f"-c statement_timeout={timeout_ms}") as connection:
                cursor = connection.execute(query)
                return (cursor.fetchone() or ()) if cursor.description else ()
        except psycopg.Error as error:
            if time.monotonic() > deadline:
                return error
            time.sleep(0.1)


def measure_statement(url, query, timeout_s):
    """Returns the seconds until the query succeeded or timeout_s passed, and the result of run_with_retries."""
    start_time = time.monotonic()
    result = run_with_retries(url, query, timeout_s)
    return time.monotonic() - start_time, result


def start_statement(url, query):
    """Runs the query once on a new thread, which it returns. Errors are ignored."""
    def run_statement():
        with contextlib.suppress(psycopg.Error), support.connect(url) as connection:
            connection.execute(query)
    thread = threading.Thread(target=run_statement, daemon=True)
    thread.start()
    return thread


def generate_text(size):
    """Returns hexadecimal digits that LZ4 does not compress."""
    return os.urandom(size // 2).hex()


def insert_documents(cluster, size_mb):
    """Commits size_mb transactions of 1 MB each, and leaves the members time to store them."""
    with support.connect(cluster.urls[0]) as connection:
        connection.execute("CREATE TABLE documents (id serial PRIMARY KEY, body text)")
        for _ in range(size_mb):
            connection.execute("INSERT INTO documents (body) SELECT %s FROM generate_series(1, 100)", [generate_text(10_000)])
    time.sleep(2)


def get_read_size(node):
    """Returns the bytes that the node's process has requested with read calls."""
    return int(Path(f"/proc/{node['pid']}/io").read_text().split()[1])


def list_shard_ids(connection, table, group):
    """Returns the integers of the table's first column on one group."""
    with connection.cursor().copy(f"COPY {table} TO STDOUT (SHARD {group})") as copy:
        return [int(row[0]) for row in copy.rows()]


def get_rss(pid):
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


def start_memory_watchdog(cluster):
    """Kills the nodes that run now once the sum of their RSS exceeds MAX_TOTAL_RSS. Returns a list whose element is the peak."""
    handles = {node["pid"]: os.pidfd_open(node["pid"]) for node in cluster.get_nodes() if node["pid"]}
    peak_rss = [0]

    def watch_memory():
        while peak_rss[0] <= MAX_TOTAL_RSS:
            peak_rss[0] = max(peak_rss[0], sum(map(get_rss, handles)))
            time.sleep(0.1)
        print(f"killing the nodes: their RSS is {peak_rss[0] >> 20} MiB", flush=True)
        for handle in handles.values():
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, signal.SIGKILL)
    threading.Thread(target=watch_memory, daemon=True).start()
    return peak_rss


def get_manifest_path(cluster, name):
    directory = get_data_directory(cluster, name) / "store" / "current"
    return directory / (directory / "CURRENT").read_text().strip()


def list_record_offsets(manifest_path):
    """A record has a checksum (4 bytes), a length (2) and a type (1). Covers the first block of 32 KiB."""
    contents, offsets, offset = manifest_path.read_bytes()[:32768], [], 0
    while offset + 7 <= len(contents):
        offsets.append(offset)
        offset += 7 + struct.unpack_from("<H", contents, offset + 4)[0]
    return offsets


def overwrite_bytes(path, offset, replacement):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(replacement)


def flip_bit(path, offset, mask=1):
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ mask]))


def flip_length_bit(manifest_path, record_offset):
    """Adds 16,384 to the length of the record, which then extends past the end of the file."""
    flip_bit(manifest_path, record_offset + 5, 0x40)
