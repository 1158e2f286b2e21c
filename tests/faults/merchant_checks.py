"""Checks that all results and errors on the hot accounts come from one committed sequence."""

import collections
from collections.abc import Iterator

from history import CHECK_VIOLATION, INITIAL_TRANSFER_ID, History
from snapshot_checks import RunningMaximum


def group_entries_by_merchant_by_merchant(history: History) -> dict[int, dict[int, int]]:
    """Returns {merchant_id: {transfer_id: amount}}."""
    entries = collections.defaultdict(dict)
    for transfer_id, merchant_id, amount in history.stored["merchant_entries"]:
        entries[merchant_id][transfer_id] = amount
    return entries


def check_merchant_balances(history: History) -> Iterator[str]:
    entries = group_entries_by_merchant_by_merchant(history)
    for merchant_id, version, balance, _ in history.stored["merchants"]:
        amounts = entries[merchant_id].values()
        if (version, balance) != (len(amounts), sum(amounts)):
            yield (f"merchant {merchant_id} has version {version} and balance {balance}; "
                   f"its {len(amounts)} entries sum to {sum(amounts)}")


def check_merchant_versions(history: History) -> Iterator[str]:
    """Includes the versions that aborted transactions have seen, in a result or in an error."""
    entries = group_entries_by_merchant_by_merchant(history)
    observations = [(*row, "the final read") for row in history.stored["merchants"]]
    for transfer in history.get_transactions("merchant"):
        transfer_id = transfer["transfer_id"]
        for merchant_id, version, balance, writer_id in transfer["versions"]:
            observations.append((merchant_id, version, balance, writer_id, transfer))
            if amount := entries[merchant_id].get(transfer_id):
                observations.append(
                    (merchant_id, version + 1, balance + amount, transfer_id, transfer))
    balances, writer_ids, versions = {}, {}, {}
    for merchant_id, version, balance, writer_id, observer in observations:
        if (version, balance, writer_id) == (0, 0, INITIAL_TRANSFER_ID):
            continue
        amount = entries[merchant_id].get(writer_id)
        if amount is None:
            yield f"transfer {writer_id} did not commit, but its version was seen by {observer}"
        elif balance < 0:
            yield f"version {version} has the balance {balance}: {observer}"
        elif (writer_ids.setdefault((merchant_id, version), writer_id) != writer_id
              or versions.setdefault((merchant_id, writer_id), version) != version
              or balances.setdefault((merchant_id, version), balance) != balance
              or balances.setdefault((merchant_id, version - 1), balance - amount)
              != balance - amount):
            yield f"another client's result contradicts version {version} of {observer}"


def check_merchant_visibility(history: History) -> Iterator[str]:
    """A transaction starts from a version at least as new as any that was returned before it."""
    transfers = history.get_transactions("merchant")
    returned_versions = collections.defaultdict(list)
    for transfer in transfers:
        has_written = transfer["outcome"] == "committed" and bool(transfer["amounts"])
        for merchant_id, version, *_ in transfer["versions"]:
            returned_versions[merchant_id].append((transfer["end"], version + has_written))
    maximums = {key: RunningMaximum(versions) for key, versions in returned_versions.items()}
    for transfer in transfers:
        for merchant_id, version, *_ in transfer["versions"]:
            if version < (expected := maximums[merchant_id].get_maximum(transfer["start"])):
                yield f"expected version {expected} of merchant {merchant_id} or later: {transfer}"


def check_merchant_responses(history: History) -> Iterator[str]:
    for transfer in history.get_transactions("merchant"):
        if transfer.get("error") == CHECK_VIOLATION:
            if transfer.get("declined_balance", 0) >= 0 and "has_invalid_entry" not in transfer:
                yield f"a transfer that violates no constraint was declined: {transfer}"
        elif transfer["outcome"] == "committed":
            if "has_invalid_entry" in transfer:
                yield f"a transfer with an invalid entry has committed: {transfer}"
            elif len(transfer["versions"]) != max(1, len(transfer["amounts"])):
                yield f"expected one row from each statement on a merchant: {transfer}"
