"""One application of a fault, as the functions in the *_faults modules see it."""

import time

from availability_checks import OUTAGE_LIMIT
from history import Fault, get_time
from testbed import MANAGER


class Injection:
    def __init__(self, name, testbed, nodes, generator, duration):
        self.testbed = testbed
        self.nodes = nodes
        self.node = nodes[0] if nodes else None
        self.generator = generator
        self.duration = duration
        self.may_exit = False  # Whether the nodes may stop by themselves, with an error message.
        self.fault = Fault(name, start=get_time())
        self.add_affected(nodes)

    def add_affected(self, nodes):
        for node in nodes:
            self.fault.nodes.append(node.name)
            if node.group is None:
                self.fault.coordinators.append(node.index)
            elif node.group == MANAGER:
                self.fault.affects_manager = True
            elif node.group not in self.fault.groups:
                self.fault.groups.append(node.group)

    def get_other_nodes(self):
        return [node for node in self.testbed.nodes if node.name not in self.fault.nodes]

    def get_healthy_coordinators(self):
        return [node for node in self.get_other_nodes() if node.group is None]

    def wait_for_failover(self):
        """Keeps the fault in place for `duration`, and then until writes succeed in spite of it.

        A short fault therefore cannot hide that the cluster would not have recovered by itself.
        """
        time.sleep(self.duration)
        if not self.fault.loses_majority:
            for coordinator in self.get_healthy_coordinators():
                self.expect(self.testbed.wait_for_writes(coordinator, OUTAGE_LIMIT + 2),
                            f"writes through {coordinator.name} did not resume")

    def expect(self, condition, violation):
        if not condition:
            self.fault.violations.append(violation)
