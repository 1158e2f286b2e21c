"""If the clock is briefly behind after a stop of the cluster, a `--time` within the stop silently includes later commits.

Severity: wrong
Trigger: rare fault
Promise: R7; continuous-backup.md: `--time T` has no commit "that was requested after it, by the manager primary's clock".
Expected: no row, or the refusal that a regression of over 5 s gets.
Got: exit status 0, and the row that was inserted after the restart, when the clock was correct and later than T.
Cause: FindStepAfterTime() takes the crossing with the shortest interval, which is the correction of the clock if the stop is longer.
"""

import datetime
import time

import archive_support
import clock_support
import operator_support
import support

REGRESSION_S = 4
STOP_S = 6


def reproduce(is_control):
    with clock_support.preload_clock_library() as set_clock_offset:
        set_clock_offset(REGRESSION_S)
        with archive_support.start_archived_cluster(archive_interval_ms=100) as (source, location):
            operator_support.run_statements(source.urls[0], ["CREATE TABLE payments (id serial)"])
            source.run_command("down")
            time.sleep(STOP_S)
            target_time = datetime.datetime.fromtimestamp(time.time() + REGRESSION_S, datetime.UTC)
            source.run_command("up")
            connection = support.connect(source.urls[0])
            connection.execute("INSERT INTO payments DEFAULT VALUES")
            set_clock_offset(REGRESSION_S if is_control else 0)
            connection.execute("CREATE TABLE during_regression (id int)")
            set_clock_offset(REGRESSION_S)
            archive_support.run_archive_command("backup", location)
            try:
                with archive_support.start_restored_cluster(location, "--time", target_time.isoformat()) as restored:
                    row_count = support.fetch_value(support.connect(restored.urls[0]), "SELECT count(*) FROM payments")
            except RuntimeError as error:
                if "in both directions" in str(error):
                    return []
                raise
    return [f"the restore has {row_count} rows that were inserted after target_time"] if row_count else []


support.run_reproduction(reproduce)
