#!/usr/bin/python3
"""Runs PostgreSQL clients, and records what they send and receive.

Replaces the tables fault_*. Prints "recording" when the clients start. SIGTERM ends the recording
early. Afterwards it records the tables' contents, so the first URL must then be reachable.
"""

import argparse
import asyncio
import itertools
import logging
import multiprocessing
import random
import signal
import sys
from pathlib import Path

import schema
import workloads
from client import RESPONSE_TIMEOUT, Client
from history import HistoryWriter, get_time
from merchant_workload import run_merchant_transfer
from pipeline_client import PipelineClient
from read_committed_workload import run_read_committed_transfer

SHORT_TIMEOUT = 1  # Clients that give up early, which yields unknown outcomes.
STATUS_SAMPLE_RATE = 0.02  # Of the known outcomes, which pg_xact_status() must confirm.
STATUS_DRAIN_TIMEOUT = 40
START_TIMEOUT = 120
HELD_WRITER_COUNT = 5  # Per coordinator, to have one on each of its event loops.
SCHEMA_CHANGE_PAUSE = 0.3
SEQUENCE_PAUSE = 0.1


class Recorder:
    """Either the probes or the other clients of one coordinator, in their own process.

    Each login blocks the event loop for 50 ms or more, because asyncpg computes SCRAM in Python.
    In a shared process, the other clients' logins would count toward the probes' outages.
    """

    def __init__(self, options, keys_by_group, coordinator, runs_probes, stop_flag):
        self.options = options
        self.urls = options.urls
        self.isolation_level = options.isolation_level
        self.keys_by_group = keys_by_group
        self.coordinator = coordinator
        self.runs_probes = runs_probes
        self.stop_flag = stop_flag
        self.start_time = None
        self.values = itertools.count(coordinator, len(self.urls))
        file_prefix = "probes" if runs_probes else "clients"
        self.writer = HistoryWriter(options.output / f"{file_prefix}-{coordinator}.jsonl")
        self.pending_ids = [set() for _ in self.urls]

    def allocate_value(self):
        """Returns an integer that is unique across all processes."""
        return next(self.values)

    def is_stopping(self):
        return self.stop_flag.value or get_time() > self.start_time + self.options.duration

    def add_transaction(self, record):
        self.writer.write("transaction", **record)
        if "id" in record and record["workload"] in ("transfer", "list", "held_write"):
            if record["outcome"] == "unknown" or random.random() < STATUS_SAMPLE_RATE:
                for pending_ids in self.pending_ids:
                    pending_ids.add(record["id"])

    async def repeat_step(self, step, pause, client, *arguments):
        while not self.is_stopping():
            if await client.connect():
                await step(client, *arguments)
                await asyncio.sleep(random.uniform(0, 2 * pause))

    def list_clients(self):
        """Yields the arguments of repeat_step() for each client."""
        coordinator, pause = self.coordinator, self.options.pause
        slots = itertools.count(coordinator * (2 + HELD_WRITER_COUNT))
        schema_change_slot, probe_slot = next(slots), next(slots)
        if self.runs_probes:
            for group in self.keys_by_group:
                yield (workloads.run_counter_write, 0, Client(self, coordinator), "probe", group,
                       probe_slot)
            return
        for index in range(self.options.clients):
            timeout = SHORT_TIMEOUT if index % 2 else RESPONSE_TIMEOUT
            other_client = Client(self, (coordinator + 1) % len(self.urls), SHORT_TIMEOUT)
            yield workloads.run_transfer, pause, Client(self, coordinator, timeout)
            yield run_merchant_transfer, 0, PipelineClient(self, coordinator, timeout)
            yield (workloads.run_list_transaction, pause, Client(self, coordinator, timeout),
                   other_client)
        for index in range((self.options.clients + 1) // 2):
            timeout = RESPONSE_TIMEOUT if index % 2 else SHORT_TIMEOUT
            other_client = Client(self, (coordinator + 1) % len(self.urls), SHORT_TIMEOUT)
            yield workloads.run_payment, pause, Client(self, coordinator, timeout)
            yield (workloads.run_locking_list_transaction, pause,
                   Client(self, coordinator, timeout), other_client)
            yield (run_read_committed_transfer, pause, Client(self, coordinator, timeout),
                   Client(self, other_client.coordinator, SHORT_TIMEOUT))
        yield workloads.run_sequence_draw, SEQUENCE_PAUSE, Client(self, coordinator)
        yield workloads.run_total, pause, Client(self, coordinator)
        yield workloads.run_report, 0, Client(self, coordinator)
        yield (workloads.run_schema_change, SCHEMA_CHANGE_PAUSE, Client(self, coordinator),
               schema_change_slot)
        first_index = coordinator * HELD_WRITER_COUNT
        for group in itertools.islice(itertools.cycle(self.keys_by_group), first_index,
                                      first_index + HELD_WRITER_COUNT):
            yield (workloads.run_counter_write, 0, Client(self, coordinator), "held_write", group,
                   next(slots))

    async def query_statuses(self, coordinator, clients):
        client = Client(self, coordinator, SHORT_TIMEOUT)
        pending_ids = self.pending_ids[coordinator]
        deadline = get_time()
        while not clients.done() or (pending_ids and get_time() < deadline):
            if not clients.done():
                deadline = get_time() + STATUS_DRAIN_TIMEOUT
            if await client.connect():
                await workloads.run_status_queries(client, pending_ids)

    async def run_clients(self, start_barrier):
        steps = list(self.list_clients())
        for client in itertools.chain(*steps):
            if isinstance(client, Client):
                await client.connect()
        start_barrier.wait(START_TIMEOUT)
        self.start_time = get_time()
        clients = asyncio.gather(*itertools.starmap(self.repeat_step, steps))
        await asyncio.gather(clients, *(self.query_statuses(coordinator, clients)
                                        for coordinator in range(len(self.urls))
                                        if not self.runs_probes))


def run_process(start_barrier, *arguments):
    logging.disable()  # asyncio reports every request that was abandoned after a timeout.
    asyncio.run(Recorder(*arguments).run_clients(start_barrier))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", help="one per coordinator, in the order of the indexes")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--report-duration", type=float, default=float("inf"),
                        help="seconds after which a report ends, and the next one starts")
    parser.add_argument("--clients", type=int, default=4,
                        help="transfer, merchant and list clients per coordinator; half as many "
                             "run payments, locking list transactions and READ COMMITTED transfers")
    parser.add_argument("--pause", type=float, default=0.02,
                        help="mean seconds between a client's transactions")
    parser.add_argument("--probe-interval", type=float, default=0.02,
                        help="seconds between a probe's writes; raise it for many groups")
    parser.add_argument("--snapshot-fraction", type=float, default=1,
                        help="of the transactions that fetch their ID, those that record their "
                             "snapshot; lower it if thousands of IDs are in flight")
    parser.add_argument("--isolation-level", default="REPEATABLE READ")
    return parser.parse_args()


def main():
    options = parse_options()
    options.output.mkdir(parents=True)
    keys_by_group = schema.create_tables(options.urls[0])
    stop_flag = multiprocessing.RawValue("b", False)
    signal.signal(signal.SIGTERM, lambda *_: setattr(stop_flag, "value", True))
    start_barrier = multiprocessing.Barrier(2 * len(options.urls) + 1)
    processes = [multiprocessing.Process(
        target=run_process,
        args=(start_barrier, options, keys_by_group, coordinator, runs_probes, stop_flag))
        for runs_probes in (False, True) for coordinator in range(len(options.urls))]
    for process in processes:
        process.start()
    start_barrier.wait(START_TIMEOUT)
    print("recording", flush=True)
    for process in processes:
        process.join()
    if any(process.exitcode != 0 for process in processes):
        sys.exit("a client process failed, so the history is incomplete")
    HistoryWriter(options.output / "stored.jsonl").write(
        "stored", **schema.read_tables(options.urls[0]))


if __name__ == "__main__":
    main()
