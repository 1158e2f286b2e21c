"""The files that the recorder and the fault runner write: one JSON object per line.

Times are Unix seconds. README.md lists the record types and their fields.
"""

import collections
import dataclasses
import functools
import json
import time

ACCOUNT_COUNT = 20_000
HOT_ACCOUNT_COUNT = 500  # Money never moves between these accounts and the others.
INITIAL_BALANCE = 1_000_000
COPY_ROW_COUNT = 10  # Of the table that a schema change replaces.
CONFLICT_ERRORS = {"40001", "40P01"}  # The workloads lock rows in random order.
UNIQUE_VIOLATION = "23505"
CHECK_VIOLATION = "23514"
INITIAL_TRANSFER_ID = -1  # Of version 0 of a merchant's row.

# Forked processes inherit the offset, so their times are comparable even if the wall clock jumps.
CLOCK_OFFSET = time.time() - time.monotonic()


def get_time():
    return time.monotonic() + CLOCK_OFFSET


class HistoryWriter:
    def __init__(self, path):
        self.file = open(path, "a", buffering=1)

    def write(self, record_type, **fields):
        self.file.write(json.dumps({"type": record_type, **fields}, separators=(",", ":")) + "\n")


@dataclasses.dataclass
class Fault:
    """What was done to the cluster, and therefore which requests may be delayed or refused."""

    name: str
    start: float = 0
    end: float = 0  # The fault was undone.
    recovered: float = 0  # Every node had caught up.
    groups: list = dataclasses.field(default_factory=list)
    affects_manager: bool = False
    coordinators: list = dataclasses.field(default_factory=list)  # They need not answer until end.
    # The affected groups lack a majority until `end`, so P5 counts from there.
    loses_majority: bool = False
    # Their writes may be delayed while their links change routes, but must not fail.
    rerouted_coordinators: list = dataclasses.field(default_factory=list)
    outage_limit: float = None  # Seconds, if writes must resume sooner than after other faults.
    nodes: list = dataclasses.field(default_factory=list)
    abandoned_ids: list = dataclasses.field(default_factory=list)  # Their clients keep them open.
    violations: list = dataclasses.field(default_factory=list)  # From the fault's own assertions.

    def overlaps(self, start, end):
        return start <= self.recovered and self.start <= end

    def suspends(self, group=None, coordinator=None):
        """Whether no progress is promised until `end`. A group of None stands for any group."""
        is_affected = self.affects_manager or group is None or group in self.groups
        return coordinator in self.coordinators or (self.loses_majority and is_affected)


@dataclasses.dataclass(frozen=True)
class Snapshot:
    xmin: int
    xmax: int
    in_flight: frozenset

    @staticmethod
    def parse(transaction):
        """Adds the transaction's own ID, which pg_current_snapshot() leaves out."""
        xmin, xmax, listed_ids = transaction["snapshot"].split(":")
        in_flight = set(map(int, filter(None, listed_ids.split(","))))
        if transaction["id"] < int(xmax):
            in_flight.add(transaction["id"])
        return Snapshot(int(xmin), int(xmax), frozenset(in_flight))

    def has_finished(self, transaction_id):
        return transaction_id < self.xmax and transaction_id not in self.in_flight

    def count_finished(self):
        return self.xmax - len(self.in_flight)


class History:
    def __init__(self, records):
        self.records = collections.defaultdict(list)
        for record in records:
            self.records[record.pop("type")].append(record)
        self.transactions = sorted(self.records["transaction"], key=lambda entry: entry["start"])
        self.faults = sorted((Fault(**record) for record in self.records["fault"]),
                             key=lambda fault: fault.start)

    @staticmethod
    def read(paths):
        def read_records():
            for path in paths:
                with open(path) as file:
                    yield from map(json.loads, file)

        return History(read_records())

    def get_transactions(self, *workloads):
        return [entry for entry in self.transactions if entry["workload"] in workloads]

    @functools.cached_property
    def stored(self):
        """The tables' contents after the run."""
        return self.records["stored"][0]

    def measure_delay(self, start, end, group=None, coordinator=None):
        """Returns the longest part of [start, end] in which progress was promised."""
        longest = 0
        for fault in self.faults:
            if fault.start < end and start < fault.end and fault.suspends(group, coordinator):
                longest = max(longest, fault.start - start)
                start = fault.end
        return max(longest, end - start)
