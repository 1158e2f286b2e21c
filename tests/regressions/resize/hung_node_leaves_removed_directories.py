"""If one unrelated node hangs at the end of a local remove-group, the removed directories stay, and every later add-group fails.

Open: see the known issues in README.md.
Severity: promise
Trigger: ordinary fault
Promise: O40; docs/operations.md: on a local cluster both commands "do every step", and `resize --groups N` resumes an interrupted one
Expected: after `resize --groups 1` has succeeded, the directories of group 1 are gone, and add-group works.
Got: remove-group exits with 1, the resumed command with 0, and add-group with 1: "data directory ... has generation 0; expected 1".
Cause: RetireGroups() (cli/resize_commands.cc:73) saves cluster.toml and returns the error of the reload before it deletes the directories.
A repetition finds no such members in the file, and returns early (line 66). cancel-resize uses the same function.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import signal

import support


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        standby = cluster.get_nodes(role="manager", state="standby")[0]
        if not is_control:
            cluster.send_signal(standby, signal.SIGSTOP)
        cluster.run_command("remove-group", check=False)
        cluster.send_signal(standby, signal.SIGCONT)
        cluster.run_command("resize", "--groups", 1)
        violations = [f"the directory {path.name} remains" for path in sorted((cluster.directory / "data").glob("data-1-*"))]
        result = cluster.run_command("add-group", check=False)
        if result.returncode != 0:
            violations.append(f"add-group exited with {result.returncode}: {result.stderr.strip()}")
        return violations


support.run_reproduction(reproduce)
