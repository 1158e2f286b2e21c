"""Checks the results of pg_current_xact_id(), pg_current_snapshot() and nextval()."""

import bisect
import itertools

from history import Snapshot

# The longest that a transaction other than a report may stay in the in-flight list.
IN_FLIGHT_LIMIT = 30


class RunningMaximum:
    """Finds the greatest of the values that had been observed before a given time."""

    def __init__(self, observations):
        observations = sorted(observations)
        self.times = [time for time, _ in observations]
        self.maxima = list(itertools.accumulate((value for _, value in observations), max))

    def get_maximum(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.maxima[index - 1] if index else -1


def get_identified(history):
    return [transaction for transaction in history.transactions if "id" in transaction]


def get_with_snapshot(history):
    return [transaction for transaction in history.transactions if "snapshot" in transaction]


def check_unique_ids(history):
    owners = {}
    for transaction in get_identified(history):
        if (owner := owners.setdefault(transaction["id"], transaction)) is not transaction:
            yield f"two transactions have one ID: {owner}, {transaction}"
    for transaction in get_with_snapshot(history):
        if transaction["id"] < Snapshot.parse(transaction).xmin:
            yield f"a transaction got an ID that its snapshot shows as finished: {transaction}"


def check_sequence(history):
    draws = [draw for draw in history.get_transactions("sequence") if "value" in draw]
    observed = RunningMaximum((draw["end"], draw["value"]) for draw in draws)
    owners = {}
    for draw in draws:
        if (owner := owners.setdefault(draw["value"], draw)) is not draw:
            yield f"a sequence returned one value twice: {owner}, {draw}"
        elif draw["value"] < observed.get_maximum(draw["start"]):
            yield f"a sequence went backward: {draw}"


def check_snapshot_order(history):
    """All snapshots form one chain, which agrees with real time."""
    transactions = get_with_snapshot(history)
    counts = [Snapshot.parse(transaction).count_finished() for transaction in transactions]
    earlier = earlier_transaction = None
    for index in sorted(range(len(transactions)), key=counts.__getitem__):
        later = Snapshot.parse(transactions[index])
        if later.xmin != min(later.in_flight, default=later.xmax):
            yield f"xmin is not the oldest ID in flight: {transactions[index]}"
        if earlier and (any(map(earlier.has_finished, later.in_flight))
                        or not earlier.in_flight.issuperset(range(later.xmax, earlier.xmax))):
            yield f"neither snapshot has the other: {earlier_transaction}, {transactions[index]}"
        earlier, earlier_transaction = later, transactions[index]
    observed = RunningMaximum((transaction["snapshot_time"], count)
                              for transaction, count in zip(transactions, counts))
    for transaction, count in zip(transactions, counts):
        if count < observed.get_maximum(transaction["start"]):
            yield f"a snapshot is older than one returned before its request: {transaction}"


def has_written(transaction):
    return (transaction["workload"] in ("transfer", "held_write", "schema_change")
            or any(kind == "append" for kind, *_ in transaction.get("operations", [])))


def check_commit_visibility(history):
    commit_times = {transaction["id"]: transaction["end"] for transaction in get_identified(history)
                    if transaction["outcome"] == "committed" and has_written(transaction)}
    committed = RunningMaximum((time, key) for key, time in commit_times.items())
    for transaction in get_with_snapshot(history):
        snapshot = Snapshot.parse(transaction)
        start = transaction["start"]
        for other_id in [committed.get_maximum(start), *snapshot.in_flight]:
            if commit_times.get(other_id, start) < start and not snapshot.has_finished(other_id):
                yield f"a snapshot lacks the earlier acknowledged commit {other_id}: {transaction}"


def find_in_flight_periods(history):
    """Returns {id: [first, last]}: times between which an ID was certainly in flight.

    The period of a transaction that its client keeps open starts when the client has finished.
    """
    periods = {}
    for transaction in get_with_snapshot(history):
        for other_id in Snapshot.parse(transaction).in_flight:
            period = periods.setdefault(other_id, [float("inf"), 0])
            period[:] = min(period[0], transaction["snapshot_time"]), transaction["start"]
    for report in history.get_transactions("report"):
        if report.get("id") in periods:
            periods[report["id"]][0] = report["end"]
    for fault in history.faults:
        for transaction_id in periods.keys() & fault.abandoned_ids:
            periods[transaction_id][0] = fault.end
    return periods


def check_xmin_advances(history):
    for transaction_id, (first, last) in find_in_flight_periods(history).items():
        if last - first > IN_FLIGHT_LIMIT < (duration := history.measure_delay(first, last)):
            yield f"ID {transaction_id} held back xmin for {duration:.1f} s from {first:.3f}"
