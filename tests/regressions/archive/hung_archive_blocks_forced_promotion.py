"""If the archive's volume hangs while a standby applies a large transaction, `snapshard_force_promotion()` never returns.

Severity: hang
Trigger: rare fault
Promise: R13; standby.md: if the standby cannot reach the end of the archive, "`SELECT snapshard_force_promotion()` promotes it as it is".
Expected: the call abandons the incomplete batch and returns, as it does if the volume hangs at any other moment.
Got: it waits for as long as the volume hangs, as a hard NFS mount does after the loss of its server.
Cause: Follower::ApplyBatch() (src/standby/follower.cc) locks the Progress row, and then WriteRows() reads a transaction above batch_size from
    the archive again (WriteReader::ReadWritesAgain()). That read has no timeout, and SealProgress() waits for the row lock.
    From reading: no other coordinator can take over either, and on a slow archive the call waits for the whole transaction.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import os
import time

import archive_support
import psycopg
import storage_support
import support

MIB = 1 << 20
TRANSACTION_SIZE_MIB = 40
TIMEOUT_S = 20
OBJECT_PATTERN = "*/data-0/log/*"

storage_support.FAULT_LIBRARY_SOURCE += r"""
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return apply_rule("read", descriptor, size) ? -1 : CALL_NEXT(pread, descriptor, buffer, size, offset);
}
"""


def reproduce(is_control):
    with (archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location),
          storage_support.preload_fault_library() as faults,
          archive_support.start_restored_cluster(location, "--latest", "--standby") as standby):
        def set_archive_rule(**options):
            for name in ("coordinator-0", "coordinator-1"):
                faults.set_rule(name, "read", OBJECT_PATTERN, **options)

        def get_standby_log_size():
            return sum(path.stat().st_blocks * 512 for path in (standby.directory / "data/data-0-0/log").iterdir())

        connection = support.connect(standby.urls[0])
        assert support.wait_until(lambda: support.fetch_value(connection, "SELECT pg_last_xact_replay_timestamp()")), "no batch was applied"
        writer = support.connect(source.urls[0])
        writer.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        initial_size = get_standby_log_size()
        set_archive_rule(**({"delay_s": 600} if is_control else {"delay_s": 0.2}))
        with writer.cursor().copy("COPY documents FROM STDIN") as copy:
            for index in range(TRANSACTION_SIZE_MIB * 512):
                copy.write_row((index, os.urandom(MIB // 512)))
        if not is_control:
            assert support.wait_until(lambda: get_standby_log_size() > initial_size + 6 * MIB, timeout_s=60), "the standby writes no rows"
            set_archive_rule(delay_s=600)
        time.sleep(2)
        connection.execute(f"SET statement_timeout = '{TIMEOUT_S}s'")
        try:
            connection.execute("SELECT snapshard_force_promotion()")
        except psycopg.errors.QueryCanceled:
            return [f"snapshard_force_promotion() has not returned after {TIMEOUT_S} s"]
    return []


support.run_reproduction(reproduce)
