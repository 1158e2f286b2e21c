"""Checks list-append transactions for snapshot isolation in real-time order.

Elements are unique and lists only grow, so a stored list is the order of its key's versions, and
a read names the version that it saw. Each transaction becomes a "begin" and a "commit" vertex, with
an edge wherever one event must precede another. The history is valid if the graph has no cycle.
That rejects G0, G1a, G1b, G1c, lost updates, read skew and long forks, and allows write skew.
"""

import bisect
import collections
import graphlib

from history import Snapshot


def parse_elements(text):
    return [int(element) for element in text.split(",")[:-1]]


def get_appends(transaction):
    return [(key, value) for kind, key, value in transaction["operations"] if kind == "append"]


class ListHistory:
    def __init__(self, history):
        self.transactions = history.get_transactions("list")
        self.texts = collections.defaultdict(str, history.stored["lists"])
        self.lists = collections.defaultdict(
            list, {key: parse_elements(text) for key, text in self.texts.items()})
        self.stored_appends = {(key, element) for key, elements in self.lists.items()
                               for element in elements}
        self.writer_indexes = {append: index for index, transaction in enumerate(self.transactions)
                               for append in get_appends(transaction)}

    def get_writer_index(self, key, position):
        """Returns None if the stored list has no such position."""
        elements = self.lists[key]
        is_stored = 0 <= position < len(elements)
        return self.writer_indexes.get((key, elements[position])) if is_stored else None

    def get_reads(self, transaction):
        """Yields (key, version), with the count of other transactions' elements as the version.

        The version is None if the result is not a stored version plus the reader's own elements.
        """
        own_texts = collections.defaultdict(str)
        for kind, key, value in transaction["operations"]:
            if kind == "append":
                own_texts[key] += f"{value},"
            elif value is None or not value.endswith(own_texts[key]):
                yield key, None
            else:
                text = value.removesuffix(own_texts[key])
                yield key, text.count(",") if self.texts[key].startswith(text) else None


def check_list_contents(history):
    lists = ListHistory(history)
    for key, elements in lists.lists.items():
        if len(set(elements)) != len(elements):
            yield f"list {key} has a duplicate element: {elements}"
    for key, element in lists.stored_appends - lists.writer_indexes.keys():
        yield f"list {key} has the element {element}, which no client appended"
    for transaction in lists.transactions:
        presence = {append in lists.stored_appends for append in get_appends(transaction)}
        if len(presence) > 1:
            yield f"only some appends are stored: {transaction}"
        elif presence == {False} and transaction["outcome"] == "committed":
            yield f"acknowledged appends are not stored: {transaction}"
        elif presence == {True} and transaction["outcome"] == "aborted":
            yield f"aborted appends are stored: {transaction}"
        for key, version in lists.get_reads(transaction):
            if version is None:
                yield f"a read is no version of list {key} ({lists.texts[key]}): {transaction}"


def add_real_time_edges(graph, transactions):
    """Orders each response before all later requests, through a chain of "time" vertices."""
    responses = sorted((transaction["end"], index) for index, transaction in enumerate(transactions)
                       if transaction["outcome"] != "unknown")
    for position, (_, index) in enumerate(responses):
        graph.add(("time", position), ("time", position - 1), ("commit", index))
    for index, transaction in enumerate(transactions):
        graph.add(("begin", index),
                  ("time", bisect.bisect_left(responses, (transaction["start"],)) - 1))


def add_dependency_edges(graph, lists):
    for key, elements in lists.lists.items():
        writers = [lists.get_writer_index(key, position) for position in range(len(elements))]
        for earlier, later in zip(writers, writers[1:]):
            if earlier != later and None not in (earlier, later):
                graph.add(("begin", later), ("commit", earlier))
    for index, transaction in enumerate(lists.transactions):
        graph.add(("commit", index), ("begin", index))
        for key, version in lists.get_reads(transaction):
            if version is None:
                continue
            if (writer := lists.get_writer_index(key, version - 1)) is not None:
                graph.add(("begin", index), ("commit", writer))
            if (next_writer := lists.get_writer_index(key, version)) is not None:
                graph.add(("commit", next_writer), ("begin", index))


def check_snapshot_isolation(history):
    lists = ListHistory(history)
    graph = graphlib.TopologicalSorter()
    add_dependency_edges(graph, lists)
    add_real_time_edges(graph, lists.transactions)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        events = [f"{kind} of {lists.transactions[index]}"
                  for kind, index in error.args[1] if kind != "time"]
        yield "each event must precede the next:\n    " + "\n    ".join(events[:20])


def check_reads_match_snapshots(history):
    lists = ListHistory(history)
    for transaction in lists.transactions:
        if "snapshot" not in transaction:
            continue
        snapshot = Snapshot.parse(transaction)
        for key, version in lists.get_reads(transaction):
            if version is None:
                continue
            for position, was_read in ((version - 1, True), (version, False)):
                index = lists.get_writer_index(key, position)
                writer = {} if index is None else lists.transactions[index]
                if "id" in writer and snapshot.has_finished(writer["id"]) != was_read:
                    yield f"list {key} contradicts the snapshot: {transaction}, writer {writer}"
