"""Each check rejects bad histories, and accepts the valid ones that resemble them."""

import collections

import pytest

from check import CHECKS, WORKLOADS
from history import ACCOUNT_COUNT, COPY_ROW_COUNT, HOT_ACCOUNT_COUNT, INITIAL_BALANCE, History
from measurements import measure_faults

TOTAL = ACCOUNT_COUNT * INITIAL_BALANCE
ENTRIES = [[1, 10, -5], [1, 11, 5]]


def make_transaction(workload, start=0, end=1, outcome="committed", coordinator=0, **fields):
    if "snapshot" in fields:
        fields.setdefault("snapshot_time", start + 0.1)
    return {"type": "transaction", "workload": workload, "start": start, "end": end,
            "outcome": outcome, "coordinator": coordinator, **fields}


def make_stored(entries=(), lists=(), counters=(), balance_changes=None, merchants=(),
                merchant_entries=()):
    changes = collections.Counter(
        {account: amount for _, account, amount in entries} if balance_changes is None
        else balance_changes)
    return {"type": "stored", "entries": list(entries), "lists": list(lists),
            "counters": list(counters), "merchants": list(merchants),
            "merchant_entries": list(merchant_entries),
            "accounts": [[key, INITIAL_BALANCE + changes[key]] for key in range(ACCOUNT_COUNT)]}


def make_transfer(outcome="committed", workload="transfer", **fields):
    return make_transaction(workload, outcome=outcome, transfer_id=1,
                            amounts=[[10, -5], [11, 5]], **fields)


def make_merchant_transfer(transfer_id, amount, version, *arguments, **fields):
    """`version` is the (version, balance, transfer_id) that it saw. With no amount it is a read."""
    return make_transaction("merchant", *arguments, transfer_id=transfer_id,
                            amounts=[[0, amount]] if amount else [],
                            versions=[[0, *version]] if version else [], **fields)


def make_merchant(amounts_by_transfer, balance=None):
    amounts = amounts_by_transfer.values()
    return make_stored(
        merchants=[[0, len(amounts), balance or sum(amounts), max(amounts_by_transfer)]],
        merchant_entries=[[key, 0, amount] for key, amount in amounts_by_transfer.items()])


def make_list(script, start=0, end=10, **fields):
    """In the script, "x+1" appends 1 to the list x, and "x=1,2," is a read with its result."""
    operations = [["append", word[0], int(word[2:])] if word[1] == "+"
                  else ["read", word[0], word[2:]] for word in script.split()]
    return make_transaction("list", start, end, operations=operations, **fields)


def make_lists(**texts):
    return make_stored(lists=texts.items())


def make_snapshot(transaction_id, snapshot, start=0, end=1, workload="transfer", **fields):
    return make_transaction(workload, start, end, id=transaction_id, snapshot=snapshot, **fields)


def make_probe(start, end, value=1, workload="probe", **fields):
    return make_transaction(workload, start, end, group=0, key=0, slot=0, value=value, **fields)


def make_fault(start=0, end=20, **fields):
    return {"type": "fault", "name": "fault", "start": start, "end": end, "recovered": end + 1,
            **fields}


def make_status(status, time=2):
    return {"type": "status", "id": 7, "status": status, "time": time}


def make_report(*results, **fields):
    return make_transaction("report", results=results, **fields)


UNKNOWN_TRANSFER = make_transfer("unknown", id=7)
FAILED = {"outcome": "aborted", "error": "40001"}
UNKNOWN_PAYMENT = make_transfer("unknown", "payment")
DUPLICATE_PAYMENT = make_transfer("aborted", "payment", start=2, error="23505")
DECLINED = {"outcome": "aborted", "error": "23514"}
DEPOSIT = make_merchant_transfer(1, 10, (0, 0, -1))
STUCK_ID = [make_snapshot(9, "7:10:7"), make_snapshot(20, "7:21:7", start=40, end=41)]
TIMED_OUT = make_transfer("aborted", end=15, error="timeout", timeout=15)

# check: [(description, is_valid, records)]
CASES = {
    "check_coverage": [
        ("every workload", True, [make_transaction(workload) for workload in WORKLOADS]),
        ("no transaction", False, []),
    ],
    "check_path_coverage": [
        (f"{count} retries", count > 0, [{"type": "path_counts", "retries": 0},
                                         {"type": "path_counts", "retries": count}])
        for count in (0, 1)
    ],
    "check_transfers": [
        ("stored", True, [make_transfer(), make_stored(ENTRIES)]),
        ("unknown and stored", True, [UNKNOWN_TRANSFER, make_stored(ENTRIES)]),
        ("unknown and absent", True, [UNKNOWN_TRANSFER]),
        ("lost", False, [make_transfer()]),
        ("aborted but stored", False, [make_transfer("aborted"), make_stored(ENTRIES)]),
        ("partly stored", False, [UNKNOWN_TRANSFER, make_stored(ENTRIES[:1])]),
        ("never sent", False, [make_stored(ENTRIES)]),
        ("a merchant's entry", True, [DEPOSIT, make_merchant({1: 10})]),
        ("a merchant's lost entry", False, [DEPOSIT]),
        ("a merchant's declined entry", False, [{**DEPOSIT, **DECLINED}, make_merchant({1: 10})]),
        ("a payment", True, [UNKNOWN_PAYMENT, make_stored(ENTRIES)]),
    ],
    "check_payments": [
        ("found committed", True, [UNKNOWN_PAYMENT, DUPLICATE_PAYMENT, make_stored(ENTRIES)]),
        ("unknown and absent", True, [UNKNOWN_PAYMENT]),
        ("lost", False, [make_transfer(workload="payment")]),
        ("found committed, but lost", False, [UNKNOWN_PAYMENT, DUPLICATE_PAYMENT]),
        ("an aborted attempt is stored", False,
         [make_transfer("aborted", "payment"), DUPLICATE_PAYMENT, make_stored(ENTRIES)]),
        ("partly stored", False, [UNKNOWN_PAYMENT, make_stored(ENTRIES[:1])]),
    ],
    "check_balances": [
        ("consistent", True, [make_stored(ENTRIES)]),
        ("applied twice", False, [make_stored(ENTRIES, balance_changes={10: -10, 11: 10})]),
        ("missing accounts", False, [{**make_stored(), "accounts": []}]),
    ],
    "check_totals": [
        (description, not difference, [make_transaction(
            "total", total=[HOT_ACCOUNT_COUNT, HOT_ACCOUNT_COUNT * INITIAL_BALANCE + difference])])
        for description, difference in [("constant", 0), ("half a transfer", -5)]
    ],
    "check_read_committed": [
        ("every statement is current", True,
         [make_transaction("read_committed", other_entry_count=2, updated_count=2)]),
        ("a commit is missed", False, [make_transaction("read_committed", other_entry_count=0)]),
        ("a row is skipped", False, [make_transaction("read_committed", updated_count=1)]),
        ("a conflict", False, [make_transaction("read_committed", **FAILED)]),
        ("a failover", True, [make_transaction("read_committed", **FAILED), make_fault()]),
    ],
    "check_reports": [
        ("stable", True, [make_report([ACCOUNT_COUNT, TOTAL, 1], [ACCOUNT_COUNT, TOTAL, 1])]),
        ("moved", False, [make_report([ACCOUNT_COUNT, TOTAL, 1], [ACCOUNT_COUNT, TOTAL, 2])]),
        ("wrong total", False, [make_report([ACCOUNT_COUNT, TOTAL - 1, 1])]),
        ("its coordinator failed", True, [make_report(**FAILED), make_fault(coordinators=[0])]),
        ("aborted long after its coordinator failed", False,
         [make_report(end=40, abort_time=30, **FAILED), make_fault(coordinators=[0])]),
        ("ended by a failover", False,
         [make_report(**FAILED), make_fault(groups=[0], affects_manager=True, coordinators=[1])]),
    ],
    "check_counters": [
        ("unknown increment", True, [make_probe(0, 1), make_probe(1, 2, 2, outcome="unknown"),
                                     make_probe(2, 3, 3), make_stored(counters=[[0, 0, 3]])]),
        ("repeated value", False,
         [make_probe(0, 1), make_probe(1, 2), make_stored(counters=[[0, 0, 1]])]),
        ("applied twice", False, [make_probe(0, 1, 2), make_stored(counters=[[0, 0, 2]])]),
        ("lost at the end", False, [make_probe(0, 1)]),
    ],
    "check_schema_changes": [
        (description, is_valid, [make_transaction("schema_change", value=5, copied_values=values)])
        for description, is_valid, values in [
            ("the last committed table", True, [4] * COPY_ROW_COUNT),
            ("an aborted attempt's table", False, [5] * COPY_ROW_COUNT),
            ("missing rows", False, [4]),
        ]
    ],
    "check_replicas": [
        ("equal", True, [make_stored(ENTRIES), make_stored(ENTRIES)]),
        ("diverged", False, [make_stored(ENTRIES), make_stored()]),
    ],
    "check_outcomes": [
        ("settled", True, [UNKNOWN_TRANSFER, make_status("committed"), make_stored(ENTRIES)]),
        ("never settled", False, [UNKNOWN_TRANSFER]),
        ("late", False, [UNKNOWN_TRANSFER, make_status("aborted", time=32)]),
        ("late without a majority", True, [UNKNOWN_TRANSFER, make_status("aborted", time=32),
                                           make_fault(affects_manager=True, loses_majority=True)]),
        ("two results", False,
         [UNKNOWN_TRANSFER, make_status("aborted"), make_status("committed")]),
        ("not the stored result", False, [UNKNOWN_TRANSFER, make_status("committed")]),
        ("not the stored list", False,
         [make_list("x+1", outcome="unknown", id=7), make_status("aborted"), make_lists(x="1,")]),
        ("not the acknowledged result", False,
         [make_probe(0, 1, workload="held_write", id=7), make_status("aborted")]),
        ("NULL status", False, [make_probe(0, 1, workload="held_write", id=7, outcome="unknown"),
                                make_status(None)]),
    ],
    "check_merchant_balances": [
        ("consistent", True, [make_merchant({1: 10, 2: -4})]),
        ("lost update", False, [make_merchant({1: 10, 2: 5}, balance=5)]),
    ],
    "check_merchant_versions": [
        (description, is_valid, [DEPOSIT, transfer, make_merchant({1: 10, 2: 5, 3: -8})])
        for description, is_valid, transfer in [
            ("serial", True, make_merchant_transfer(2, 5, (1, 10, 1))),
            ("declined", True, make_merchant_transfer(4, -20, (2, 15, 2), **DECLINED)),
            ("a result from an aborted transfer", False, make_merchant_transfer(4, 0, (2, 15, 9))),
            ("an error from an aborted transfer", False,
             make_merchant_transfer(4, -20, (2, 15, 9), **DECLINED)),
            ("an aborted amount in the balance", False, make_merchant_transfer(4, 0, (2, 16, 2))),
            ("an aborted attempt of a retry", False, make_merchant_transfer(4, 0, (2, 2, 3))),
            ("two successors of a version", False, make_merchant_transfer(2, 5, (0, 0, -1))),
        ]
    ] + [("overdrawn", False, [make_merchant({1: -5})])],
    "check_merchant_visibility": [
        (description, is_valid, [DEPOSIT, make_merchant_transfer(2, -20, version, start, 3,
                                                                 **DECLINED)])
        for description, is_valid, version, start in [
            ("current", True, (1, 10, 1), 2),
            ("concurrent", True, (0, 0, -1), 0.5),
            ("declined on a stale balance", False, (0, 0, -1), 2),
        ]
    ],
    "check_merchant_responses": [
        (description, is_valid, [{**DEPOSIT, **fields}]) for description, is_valid, fields in [
            ("committed", True, {}),
            ("overdraft", True, {**DECLINED, "declined_balance": -1}),
            ("invalid entry", True, {**DECLINED, "has_invalid_entry": True}),
            ("declined without an overdraft", False, {**DECLINED, "declined_balance": 0}),
            ("committed with an invalid entry", False, {"has_invalid_entry": True}),
            ("no row", False, {"versions": []}),
        ]
    ],
    "check_list_contents": [
        ("serial", True, [make_list("x+1 x=1,"), make_list("x=1, x+2"), make_lists(x="1,2,")]),
        ("lost update", False, [make_list("x+1"), make_list("x+2"), make_lists(x="2,")]),
        ("aborted read", False, [make_list("x+1", **FAILED), make_list("x=1,")]),
        ("aborted but stored", False, [make_list("x+1", **FAILED), make_lists(x="1,")]),
        ("partly stored", False, [make_list("x+1 y+2", outcome="unknown"), make_lists(x="1,")]),
        ("duplicate", False, [make_list("x+1"), make_lists(x="1,1,")]),
        ("never appended", False, [make_lists(x="1,")]),
        ("own write not read", False, [make_list("x+1 x="), make_lists(x="1,")]),
        ("different order", False,
         [make_list("x+1"), make_list("x+2"), make_list("x=2,1,"), make_lists(x="1,2,")]),
    ],
    "check_snapshot_isolation": [
        ("write skew", True,
         [make_list("y= x+1"), make_list("x= y+2"), make_lists(x="1,", y="2,")]),
        ("unknown outcome visible late", True,
         [make_list("x+1", outcome="unknown"), make_list("x=", 11, 12), make_lists(x="1,")]),
        ("dirty write", False,
         [make_list("x+1 y+1"), make_list("x+2 y+2"), make_lists(x="1,2,", y="2,1,")]),
        ("intermediate read", False,
         [make_list("x+1 x+2"), make_list("x=1,"), make_lists(x="1,2,")]),
        ("circular information flow", False,
         [make_list("x+1 y=2,"), make_list("y+2 x=1,"), make_lists(x="1,", y="2,")]),
        ("concurrent writers both commit", False,
         [make_list("x= x+1"), make_list("x= x+2"), make_lists(x="1,2,")]),
        ("read skew", False,
         [make_list("x+1 y+2"), make_list("x=1, y="), make_lists(x="1,", y="2,")]),
        ("read skew in an aborted reader", False,
         [make_list("x+1 y+2"), make_list("x=1, y=", **FAILED), make_lists(x="1,", y="2,")]),
        ("non-repeatable read", False,
         [make_list("x+1"), make_list("x= x=1,"), make_lists(x="1,")]),
        ("long fork", False, [make_list("x+1"), make_list("y+2"), make_list("x=1, y="),
                              make_list("x= y=2,"), make_lists(x="1,", y="2,")]),
        ("stale read", False, [make_list("x+1"), make_list("x=", 11, 12), make_lists(x="1,")]),
        ("reads go backward", False, [make_list("x+1", outcome="unknown"), make_list("x=1,", 1, 2),
                                      make_list("x=", 3, 4), make_lists(x="1,")]),
    ],
    "check_reads_match_snapshots": [
        (description, is_valid, [make_list("x+1", id=7, snapshot="7:8:"), make_lists(x="1,"),
                                 make_list(read, id=9, snapshot=snapshot)])
        for description, is_valid, read, snapshot in [
            ("finished and read", True, "x=1,", "9:10:"),
            ("in flight and not read", True, "x=", "7:10:7"),
            ("finished but not read", False, "x=", "9:10:"),
            ("in flight but read", False, "x=1,", "7:10:7"),
        ]
    ],
    "check_unique_ids": [
        ("distinct", True, [make_snapshot(7, "7:9:8"), make_snapshot(8, "7:9:7")]),
        ("reused", False, [make_snapshot(7, "7:8:"), make_snapshot(7, "7:8:", start=5)]),
        ("reused without a snapshot", False, [make_transfer(id=7), make_transfer(id=7, start=5)]),
        ("below xmin", False, [make_snapshot(7, "8:9:8")]),
    ],
    "check_sequence": [
        (description, is_valid, [make_transaction("sequence", value=5),
                                 make_transaction("sequence", start, 3, value=value)])
        for description, is_valid, start, value in [
            ("concurrent", True, 0.5, 4),
            ("repeated", False, 0.5, 5),
            ("backward", False, 2, 4),
        ]
    ],
    "check_snapshot_order": [
        ("concurrent", True, [make_snapshot(9, "9:10:"), make_snapshot(8, "7:9:7")]),
        ("backward", False, [make_snapshot(9, "8:10:8"), make_snapshot(8, "7:9:7", start=1)]),
        ("forked", False, [make_snapshot(9, "7:11:7,10"), make_snapshot(10, "8:11:8,9")]),
        ("wrong xmin", False, [make_snapshot(9, "5:10:7")]),
    ],
    "check_commit_visibility": [
        (description, is_valid, [make_snapshot(7, "7:8:"), make_snapshot(6, snapshot, start, 3)])
        for description, is_valid, snapshot, start in [
            ("visible", True, "6:8:", 2),
            ("concurrent", True, "6:8:7", 0.5),
            ("still listed", False, "6:8:7", 2),
            ("beyond xmax", False, "6:7:", 2),
        ]
    ],
    "check_xmin_advances": [
        ("stuck", False, STUCK_ID),
        ("stuck during a coordinator's failure", False, [*STUCK_ID, make_fault(coordinators=[0])]),
        ("a running report", True, [*STUCK_ID, make_snapshot(7, "7:8:", 0, 50, "report")]),
        ("a failed report", False, [*STUCK_ID, make_snapshot(7, "7:8:", 0, 5, "report")]),
    ],
    "check_outages": [
        ("short", True, [make_probe(0, 9), make_fault(groups=[0])]),
        ("long", False, [make_probe(0, 11), make_fault(groups=[0])]),
        ("above the fault's own limit", False,
         [make_probe(0, 4), make_fault(groups=[0], outage_limit=3)]),
        ("never resumed", False,
         [make_probe(0, 1), make_probe(15, 16, **FAILED), make_fault(groups=[0])]),
        ("another group delayed", False, [make_probe(0, 3), make_fault(groups=[1])]),
        ("rerouted", True, [make_probe(0, 9), make_fault(rerouted_coordinators=[0])]),
        ("rerouted late", False, [make_probe(0, 11), make_fault(rerouted_coordinators=[0])]),
        ("another coordinator rerouted", False,
         [make_probe(0, 3), make_fault(rerouted_coordinators=[1])]),
        ("no majority", True, [make_probe(0, 29), make_fault(groups=[0], loses_majority=True)]),
        ("late after the majority returned", False,
         [make_probe(0, 31), make_fault(groups=[0], loses_majority=True)]),
    ],
    "check_timeouts": [
        ("its coordinator paused", True, [TIMED_OUT, make_fault(coordinators=[0])]),
        ("another coordinator paused", False, [TIMED_OUT, make_fault(coordinators=[1])]),
    ],
    "check_internal_retries": [
        ("interactive", True, [make_transfer(**FAILED)]),
        ("after 20 s", True, [make_transfer(**FAILED, is_whole=True, end=20)]),
        ("not retried", False, [make_transfer(**FAILED, is_whole=True)]),
    ],
    "check_errors": [
        ("a repeated payment", True, [DUPLICATE_PAYMENT]),
        ("a duplicate transfer", False, [make_transfer("aborted", error="23505")]),
        ("conflict", True, [make_transfer(**FAILED)]),
        ("internal error", False, [make_transfer("aborted", error="XX000")]),
        ("its group failed over", True, [make_probe(0, 1, **FAILED), make_fault(groups=[0])]),
        ("a declined merchant transfer", True, [{**DEPOSIT, **DECLINED}]),
        ("aborted by a partial partition", False,
         [make_probe(0, 1, **FAILED), make_fault(rerouted_coordinators=[0])]),
        ("spurious abort", False, [make_probe(0, 1, **FAILED)]),
        ("aborted by a manager failover", False,
         [make_probe(0, 1, **FAILED), make_fault(affects_manager=True)]),
    ],
    "check_fault_assertions": [
        ("none", True, [make_fault()]),
        ("one", False, [make_fault(violations=["data-0-0 exited with status -6"])]),
    ],
    "check_load_generator": [
        (verdict, verdict == "pass", [{"type": "bench", "verdict": verdict, "checks": {}}])
        for verdict in ("pass", "fail")
    ],
}


def build_history(records):
    has_stored = any(record["type"] == "stored" for record in records)
    return History(map(dict, records if has_stored else [*records, make_stored()]))


@pytest.mark.parametrize("check, is_valid, records", [
    pytest.param(check, is_valid, records, id=f"{check.__name__}-{description}")
    for check in CHECKS for description, is_valid, records in CASES[check.__name__]
])
def test_check(check, is_valid, records):
    violations = list(check(build_history(records)))
    assert (not violations) == is_valid, violations


def test_every_check_has_a_valid_and_a_bad_history():
    for check in CHECKS:
        assert {is_valid for _, is_valid, _ in CASES[check.__name__]} == {True, False}


def test_measurements():
    series = [{"second": second, "phase": "measured", "tps": 100, "transfer_p99_ms": p99}
              for second, p99 in enumerate([5, 5, 5, 900, 70, 60, 5, 5])]
    history = build_history([
        make_fault(start=1, groups=[0], coordinators=[1]),
        make_probe(0, 1), make_probe(1, 3), {**make_probe(0, 1), "group": 1},
        {**make_probe(1, 1.25), "group": 1},
        make_transfer("unknown", id=7, snapshot="7:8:"), make_status("aborted", time=2.5),
        make_snapshot(9, "7:10:7", start=3),
        {"type": "bench", "series": series, "settings": {"start_time_ms": 0}},
    ])
    assert [row for _, row in measure_faults(history)] == [[2, 0.25, 5, 1.5, 2]]
