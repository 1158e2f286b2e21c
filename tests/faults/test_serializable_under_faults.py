"""Histories at SERIALIZABLE have no dependency cycle, unlike those at REPEATABLE READ."""

from serializable_checks import check_writes_match_outcomes, find_dependency_cycle
from serializable_workload import Workload, read_stored_writers
from signal_faults import FAULTS, inject_fault
from support.cluster import wait_until

TAG_COUNT = 3000


def wait_for_commits(workload, commit_count):
    """Waits until `commit_count` transactions that start after this call have committed."""
    first_index = len(workload.transactions)

    def has_commits():
        for client in workload.clients:
            assert not client.done(), client.result()
        return commit_count <= sum(transaction.outcome == "committed"
                                   for transaction in workload.transactions[first_index:])

    wait_until(has_commits)


def record_and_find_cycle(cluster, isolation_level, faults):
    workload = Workload(cluster.get_urls(), isolation_level, TAG_COUNT)
    workload.create_schema(cluster.connect())
    cluster.wait_until_recovered()
    with workload.run_clients():
        wait_for_commits(workload, 500)
        for action, target in faults:
            with inject_fault(cluster, action, target):
                wait_for_commits(workload, 150)
            cluster.wait_until_recovered()
    stored_writers = read_stored_writers(cluster.connect())
    check_writes_match_outcomes(workload.transactions, stored_writers)
    return find_dependency_cycle(workload.transactions, stored_writers)


def test_serializable_history_has_no_cycle(start_cluster):
    cluster = start_cluster(groups=2, coordinators=2)
    assert record_and_find_cycle(cluster, "SERIALIZABLE", FAULTS) == []


def test_repeatable_read_history_has_a_cycle(start_cluster):
    cluster = start_cluster(groups=2, coordinators=2)
    assert record_and_find_cycle(cluster, "REPEATABLE READ", faults=[]) != []
