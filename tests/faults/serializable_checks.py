"""The dependency graph of a history of serializable_workload.py."""

import collections
import graphlib
import itertools

from serializable_workload import UNKNOWN_WRITERS


def check_writes_match_outcomes(transactions, stored_writers):
    stored_keys = collections.defaultdict(list)
    for key, writers in sorted(stored_writers.items()):
        for number in writers:
            stored_keys[number].append(key)
    for transaction in transactions:
        if transaction.outcome == "committed":
            assert stored_keys[transaction.number] == sorted(
                operation.keys[0] for operation in transaction.operations
                if operation.has_written()), transaction
        elif transaction.outcome != "unknown":
            assert not stored_keys[transaction.number], transaction


def list_dependencies(transactions, stored_writers):
    """Yields (earlier number, later number, the SQL template of the read or None)."""
    for writers in stored_writers.values():
        for earlier, later in itertools.pairwise(writers):
            yield earlier, later, None
    for transaction in transactions:
        if transaction.outcome != "committed":
            continue
        for operation in transaction.operations:
            for key, value in operation.list_reads():
                writers = stored_writers.get(key, [])
                if value == UNKNOWN_WRITERS:
                    assert writers, (key, transaction)
                    yield writers[0], transaction.number, operation.template
                    continue
                prefix = [int(number) for number in value.split()]
                assert prefix == writers[:len(prefix)], (key, writers, transaction)
                if prefix:
                    yield prefix[-1], transaction.number, operation.template
                if len(prefix) < len(writers):
                    yield transaction.number, writers[len(prefix)], operation.template


def find_dependency_cycle(transactions, stored_writers):
    """Returns the transactions of one cycle, or an empty list."""
    graph = graphlib.TopologicalSorter()
    for earlier, later, _ in list_dependencies(transactions, stored_writers):
        if earlier != later:
            graph.add(later, earlier)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        return [transaction for transaction in transactions if transaction.number in error.args[1]]
    return []
