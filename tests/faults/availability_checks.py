"""Checks and measures outages. A probe is a client that writes to one group via one coordinator."""

import collections
import typing

from history import CHECK_VIOLATION, CONFLICT_ERRORS, UNIQUE_VIOLATION

OUTAGE_LIMIT = 10
UNAFFECTED_GROUP_LIMIT = 2
INTERNAL_RETRY_DURATION = 20
# Conflicts, unknown outcomes, and a coordinator that is stopping or starting.
DOCUMENTED_ERRORS = {*CONFLICT_ERRORS, "08007", "57P01", "57P03", "disconnected", "timeout"}
# check_payments and check_merchant_responses decide whether these are right.
CONSTRAINT_ERRORS = {("payment", UNIQUE_VIOLATION), ("merchant", CHECK_VIOLATION)}


class Gap(typing.NamedTuple):
    """The time between two acknowledged writes of a probe."""

    start: float
    end: float
    group: int
    coordinator: int


def find_gaps(history):
    """Includes each probe's time before its first commit and after its last."""
    probes = history.get_transactions("probe")
    times = collections.defaultdict(lambda: [probes[0]["start"]])
    for probe in probes:
        commit_times = times[probe["group"], probe["coordinator"]]
        if probe["outcome"] == "committed":
            commit_times.append(probe["end"])
    return [Gap(start, end, *key) for key, commit_times in times.items()
            for start, end in zip(commit_times, [*commit_times[1:], probes[-1]["start"]])]


def is_affected(fault, group, coordinator):
    return (fault.affects_manager or group in fault.groups
            or coordinator in fault.coordinators + fault.rerouted_coordinators)


def check_outages(history):
    for gap in find_gaps(history):
        if gap.end - gap.start <= UNAFFECTED_GROUP_LIMIT:
            continue
        faults = [fault for fault in history.faults if fault.overlaps(gap.start, gap.end)]
        names = [fault.name for fault in faults]
        limit = max((fault.outage_limit or OUTAGE_LIMIT for fault in faults), default=OUTAGE_LIMIT)
        if not any(is_affected(fault, gap.group, gap.coordinator) for fault in faults):
            yield f"an unaffected group stalled for {gap.end - gap.start:.1f} s: {gap}, {names}"
        elif (delay := history.measure_delay(*gap)) > limit:
            yield f"writes resumed after {delay:.1f} s: {gap}, {names}"


def check_timeouts(history):
    """Finds requests that hang, as on a lock that a failed coordinator's transaction still has."""
    for transaction in history.transactions:
        if "timeout" in transaction and OUTAGE_LIMIT < history.measure_delay(
                transaction["end"] - transaction["timeout"], transaction["end"],
                transaction.get("group"), transaction["coordinator"]):
            yield f"a request got no response: {transaction}"


def check_internal_retries(history):
    for transaction in history.get_transactions("transfer", "merchant"):
        if (transaction.get("is_whole") and transaction.get("error") in CONFLICT_ERRORS
                and transaction["end"] - transaction["start"] < INTERNAL_RETRY_DURATION):
            yield f"the coordinator did not retry a transaction that arrived whole: {transaction}"


def check_errors(history):
    for transaction in history.transactions:
        if "error" not in transaction:
            continue
        if (transaction["workload"], transaction["error"]) in CONSTRAINT_ERRORS:
            continue
        if transaction["error"] not in DOCUMENTED_ERRORS:
            yield f"an undocumented error: {transaction}"
        elif "group" in transaction and not any(
                fault.overlaps(transaction["start"], transaction["end"])
                and (transaction["group"] in fault.groups
                     or fault.suspends(transaction["group"], transaction["coordinator"]))
                for fault in history.faults):
            # Also during a manager failover, which transactions in flight must survive.
            yield f"a write failed with no conflict, and no fault on its path: {transaction}"
