"""After the loss of one group's manifest, check reports an intact archive, but a restore creates a cluster that cannot start.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare fault
Promise: R7 and R10; invariant 5 of src/archive: "The managers' checkpoint follows those of all groups".
Expected: the rows of the target time, or a refusal that `archive check` also reports.
Got: check and the restore exit with 0. The restored managers stop with XX001, "the manager group has lost committed entries:
    data-1-0 has seen a later state".
Cause: src/archive/base_backup_writer.cc:138. A group that finds no manifest for the requested number writes its current state under
    that number, even if the managers completed that base backup long ago. Its checkpoint then follows the managers', and
    Planner::OpenGroup() (src/archive/restore_plan.cc:91) takes its required_index as the cut. A damaged manifest requests the next
    number instead. The loss of the group's whole directory or prefix has the same effect.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import time

import archive_support
import support
from archive_support import run_archive_command

ACCOUNT_COUNT = 100
BALANCE_QUERY = "SELECT balance, count(*) FROM accounts GROUP BY balance ORDER BY balance"


def reproduce(is_control):
    with archive_support.start_archived_cluster(group_count=2) as (source, location):
        connection = support.connect(source.urls[0])
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 100")
        target_time = archive_support.get_current_time()
        connection.execute("UPDATE accounts SET balance = 0")
        time.sleep(archive_support.UPLOAD_DELAY_S)
        if not is_control:
            next(location.glob("*/data-1/base/*")).unlink()
        time.sleep(8)  # Three poll intervals of the base backup writer.
        source.run_command("down")

        check = run_archive_command("check", location, check=False)
        with archive_support.manage_new_cluster() as restored:
            restore = run_archive_command("restore", location, "--dir", restored.directory, "--port", support.arguments.port + 60,
                                          "--time", target_time, check=False)
            if restore.returncode != 0:
                is_reported = check.returncode == 1 and not is_control
                return [] if is_reported else [f"check exits with {check.returncode}, but the restore fails: {restore.stdout}"]
            try:
                archive_support.start_nodes(restored, timeout_s=20)
            except RuntimeError as error:
                log = (restored.directory / "logs/manager-0.log").read_text().splitlines()
                errors = [line for line in log if "level=error" in line]
                return [f"check exits with {check.returncode} and the restore with 0, but {error}; {errors[-1:]}"]
            rows = support.connect(restored.urls[0]).execute(BALANCE_QUERY).fetchall()
        expected_rows = [(100, ACCOUNT_COUNT)]
        return [] if rows == expected_rows else [
            f"(balance, count) is {rows}, expected {expected_rows}; check has exited with {check.returncode}"]


support.run_reproduction(reproduce)
