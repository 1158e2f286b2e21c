"""`--time` refuses a time that the clock has shown once, if the clock is later ahead and then behind, and one jump corrects each error.

Severity: needless failure
Trigger: rare fault
Promise: continuous-backup.md: if the clock was set back before T, the restore fails "unless one jump or stop has undone that".
Expected: the restored table has the row from before the target, and not the later one.
Got: "... is ambiguous: the manager primary's clock passed it, and was then set back", for every time since the lowest one that it has shown.
Cause: CheckTimeIsUnambiguous() accepts a correction only if it reaches `max_time`, which still has the time of the corrected forward jump.
Control: the clock is never ahead.
Open: yes
"""

import time

import archive_support
import clock_support
import operator_support
import support

BASE_OFFSET_S = 3600
FORWARD_JUMP_S = 600


def reproduce(is_control):
    with clock_support.preload_clock_library() as set_clock_offset:
        set_clock_offset(BASE_OFFSET_S)
        with archive_support.start_archived_cluster() as (source, location):
            operator_support.run_statements(source.urls[0], ["CREATE TABLE entries AS SELECT 1 AS id"])
            time.sleep(1)
            with support.connect(source.urls[0]) as connection:
                target_time = support.fetch_value(connection, "SELECT clock_timestamp()").isoformat()
            for offset_s in (BASE_OFFSET_S, BASE_OFFSET_S + (0 if is_control else FORWARD_JUMP_S), BASE_OFFSET_S, 0, BASE_OFFSET_S):
                set_clock_offset(offset_s)
                time.sleep(2)
                operator_support.run_statements(source.urls[0], ["INSERT INTO entries VALUES (2)"])
            source.run_command("down")
            try:
                with archive_support.start_restored_cluster(location, "--time", target_time) as restored:
                    rows = operator_support.fetch_outcome(restored.urls[0], "SELECT id FROM entries")
            except RuntimeError as error:
                return [str(error)]
    return [] if rows == [(1,)] else [f"the restored table has {rows}; expected [(1,)]"]


support.run_reproduction(reproduce)
