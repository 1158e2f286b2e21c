"""Checks transfers, reports, counters and reported outcomes against the stored tables."""

import collections

from history import (ACCOUNT_COUNT, COPY_ROW_COUNT, HOT_ACCOUNT_COUNT, INITIAL_BALANCE,
                     UNIQUE_VIOLATION)
from list_checks import ListHistory, get_appends

SETTLE_LIMIT = 30


def group_entries(history, table="entries"):
    entries = collections.defaultdict(dict)
    for transfer_id, account_id, amount in history.stored[table]:
        entries[transfer_id][account_id] = amount
    return entries


def check_transfers(history):
    entries = group_entries(history) | group_entries(history, "merchant_entries")
    for transfer in history.get_transactions("transfer", "merchant", "read_committed"):
        stored_amounts = entries.pop(transfer["transfer_id"], None)
        if stored_amounts is None:
            if transfer["outcome"] == "committed" and transfer["amounts"]:
                yield f"an acknowledged transfer is not stored: {transfer}"
        elif transfer["outcome"] == "aborted":
            yield f"an aborted transfer is stored: {transfer}"
        elif stored_amounts != dict(transfer["amounts"]):
            yield f"the entries {stored_amounts} differ from their transfer: {transfer}"
    for transfer_id in entries.keys() - group_payment_attempts(history).keys():
        yield f"transfer {transfer_id} is stored, but no client sent it"


def group_payment_attempts(history):
    attempts = collections.defaultdict(list)
    for attempt in history.get_transactions("payment"):
        attempts[attempt["transfer_id"]].append(attempt)
    return attempts


def check_payments(history):
    """Only the last attempt can have committed or got 23505. check_balances finds a repetition."""
    entries = group_entries(history)
    for transfer_id, attempts in group_payment_attempts(history).items():
        is_duplicate = attempts[-1].get("error") == UNIQUE_VIOLATION
        if transfer_id not in entries:
            if is_duplicate or attempts[-1]["outcome"] == "committed":
                yield f"an acknowledged payment is not stored: {attempts}"
        elif all(attempt["outcome"] == "aborted" for attempt in attempts):
            yield f"a payment is stored, although every attempt was aborted: {attempts}"
        elif entries[transfer_id] != dict(attempts[0]["amounts"]):
            yield f"the entries {entries[transfer_id]} differ from their payment: {attempts}"


def check_balances(history):
    expected_balances = dict.fromkeys(range(ACCOUNT_COUNT), INITIAL_BALANCE)
    for _, account_id, amount in history.stored["entries"]:
        expected_balances[account_id] += amount
    if len(history.stored["accounts"]) != ACCOUNT_COUNT:
        yield f"{len(history.stored['accounts'])} accounts are stored; expected {ACCOUNT_COUNT}"
    for account_id, balance in history.stored["accounts"]:
        if balance != (expected := expected_balances.get(account_id)):
            yield f"account {account_id} has the balance {balance}; its entries give {expected}"


def check_totals(history):
    expected_total = [HOT_ACCOUNT_COUNT, HOT_ACCOUNT_COUNT * INITIAL_BALANCE]
    for transaction in history.get_transactions("total", "read_committed"):
        if transaction.get("total", expected_total) != expected_total:
            yield f"expected the count and total {expected_total}: {transaction}"


def check_read_committed(history):
    for transfer in history.get_transactions("read_committed"):
        if transfer.get("other_entry_count", 2) != 2:
            yield f"a statement missed a commit that was acknowledged before it: {transfer}"
        if transfer.get("updated_count", 2) != 2:
            yield f"expected an update of two accounts: {transfer}"
        if transfer.get("error") == "40001" and not any(
                fault.overlaps(transfer["start"], transfer["end"]) for fault in history.faults):
            yield f"a transfer failed with 40001 although no fault was in place: {transfer}"


def check_reports(history):
    for report in history.get_transactions("report"):
        summary = {**report, "results": set(map(tuple, report["results"]))}
        if len(summary["results"]) > 1:
            yield f"a report's results changed under one snapshot: {summary}"
        elif any(result[:2] != (ACCOUNT_COUNT, ACCOUNT_COUNT * INITIAL_BALANCE)
                 for result in summary["results"]):
            yield f"a report has a wrong count or total: {summary}"
        failure_time = report.get("abort_time", report["end"])
        if report["outcome"] != "committed" and not any(
                fault.overlaps(failure_time, failure_time)
                and fault.suspends(coordinator=report["coordinator"]) for fault in history.faults):
            yield f"a report failed while its coordinator and every majority were up: {summary}"


def check_counters(history):
    """A counter has every acknowledged increment, and at most the unknown ones in addition."""
    ranges = collections.defaultdict(lambda: [0, 0])
    for write in history.get_transactions("probe", "held_write", "schema_change"):
        bounds = ranges[write["key"], write["slot"]]
        if "value" in write and not bounds[0] < write["value"] <= bounds[1] + 1:
            yield f"the counter was within {bounds} before {write}"
        if write["outcome"] == "committed":
            # A paused coordinator can still run an autocommit request whose client has given up.
            bounds[:] = write["value"], max(write["value"], bounds[1] + 1)
        elif write["outcome"] == "unknown":
            bounds[1] += 1
    stored_values = {(key, slot): value for key, slot, value in history.stored["counters"]}
    for counter, (minimum, maximum) in ranges.items():
        if not minimum <= (value := stored_values.get(counter, 0)) <= maximum:
            yield f"counter {counter} is stored as {value}; expected {minimum} to {maximum}"


def check_schema_changes(history):
    """DDL commits or aborts together with its transaction's writes."""
    for change in history.get_transactions("schema_change"):
        if "copied_values" in change and (
                change["copied_values"] != [change["value"] - 1] * COPY_ROW_COUNT):
            yield f"a table is not the one that committed with the counter's old value: {change}"


def check_replicas(history):
    for stored in history.records["stored"][1:]:
        for table, rows in stored.items():
            if rows != history.stored[table]:
                yield f"the table {table} differs between two reads after the clients stopped"


def group_statuses(history):
    statuses = collections.defaultdict(list)
    for status in history.records["status"]:
        statuses[status["id"]].append(status)
    return statuses


def measure_settle_times(history):
    """Yields (transaction, seconds from its unknown outcome to the first final status)."""
    statuses = group_statuses(history)
    for transaction in history.get_transactions("transfer", "list", "held_write"):
        if transaction["outcome"] == "unknown" and "id" in transaction:
            times = [status["time"] for status in statuses[transaction["id"]]]
            yield transaction, history.measure_delay(transaction["end"],
                                                     min(times, default=float("inf")))


def check_outcomes(history):
    for transaction, settle_time in measure_settle_times(history):
        if settle_time > SETTLE_LIMIT:
            yield f"an unknown outcome settled after {settle_time:.1f} s: {transaction}"
    statuses = group_statuses(history)
    entries = group_entries(history)
    stored_appends = ListHistory(history).stored_appends
    for transaction in history.transactions:
        outcomes = {status["status"] for status in statuses.get(transaction.get("id"), [])}
        if not outcomes:
            continue
        if transaction["workload"] == "transfer":
            outcomes.add("committed" if transaction["transfer_id"] in entries else "aborted")
        elif transaction["workload"] == "list":
            outcomes.update("committed" if append in stored_appends else "aborted"
                            for append in get_appends(transaction))
        if transaction["outcome"] != "unknown":
            outcomes.add(transaction["outcome"])
        if outcomes not in ({"committed"}, {"aborted"}):
            yield (f"the response, the stored rows and {statuses[transaction['id']]} disagree: "
                   f"{transaction}")
