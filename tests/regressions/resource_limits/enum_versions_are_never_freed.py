"""Each version of an enum stays in a coordinator's memory, even that of a rolled back CREATE TYPE.

Severity: crash
Trigger: plain use
Promise: L12
Expected: the coordinator's memory stays constant.
Got: it grows by 190 KiB for each enum of 1,000 labels.
Cause: EnumType::ToType() added each version to a map, from which nothing was removed.
"""

import resource
from pathlib import Path

import support

MAX_GROWTH_MIB = 100


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1, event_loop_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        memory_file = Path(f"/proc/{cluster.get_nodes(role='coordinator')[0]['pid']}/statm")
        labels = ", ".join(f"'{index:060}'" for index in range(1 if is_control else 1000))
        sizes_mib = []
        for transaction_count in (200, 2000):
            for _ in range(transaction_count):
                connection.execute(f"BEGIN; CREATE TYPE e AS ENUM ({labels}); SELECT NULL::e; ROLLBACK")
            sizes_mib.append(int(memory_file.read_text().split()[1]) * resource.getpagesize() >> 20)
        print("RSS in MiB:", sizes_mib)
        return ["the coordinator's RSS grew"] if sizes_mib[1] - sizes_mib[0] > MAX_GROWTH_MIB else []


support.run_reproduction(reproduce)
