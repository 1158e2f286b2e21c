"""Whole transactions on a hot account whose CHECK constraint declines some of them.

Each version of a merchant's row names the transfer that wrote it and the one before. So every
result, and the row in the detail of every error, identifies the version that it was computed from.
"""

import asyncio
import random
import re
from collections.abc import Iterator

from psycopg.pq.abc import PGresult

from history import get_time
from pipeline_client import PipelineClient, Statement

UPDATE_MERCHANT = ("UPDATE fault_merchants SET balance = balance + {}, version = version + 1, "
                   "previous_transfer_id = transfer_id, transfer_id = {} WHERE id = {} RETURNING *")
SELECT_MERCHANT = "SELECT * FROM fault_merchants WHERE id = {}"
INSERT_ENTRY = "INSERT INTO fault_merchant_entries VALUES ({}, {}, {})"
FAILING_ROW_PATTERN = re.compile(rb'"fault_merchants".*Failing row contains \((.*?)\)', re.DOTALL)


def choose_statements(record: dict) -> list[Statement]:
    """Adds the amounts to the record. Merchant 1 is a second contended row, on fewer transfers."""
    if random.random() < 0.1:
        return [(SELECT_MERCHANT + random.choice(["", " FOR UPDATE"]), [0])]
    statements, transfer_id = [], record["transfer_id"]
    for merchant_id in random.sample([0, 1], 2) if random.random() < 0.15 else [0]:
        amount = random.choice([-1, 1]) * random.randint(10, 100) - 5  # The balance stays near 0.
        record["amounts"].append([merchant_id, amount])
        statements += [(UPDATE_MERCHANT, [amount, transfer_id, merchant_id]),
                       (INSERT_ENTRY, [transfer_id, merchant_id, amount])]
    if random.random() < 0.05:
        record["has_invalid_entry"] = True
        statements.append((INSERT_ENTRY, [-transfer_id - 1, 0, 0]))
    return statements


def find_observed_versions(record: dict, results: list[PGresult]) -> Iterator[list[int]]:
    """Yields [merchant_id, version, balance, transfer_id] of other transactions' versions."""
    for result in results:
        if match := FAILING_ROW_PATTERN.search(result.error_message):
            values = match[1].split(b",")
            record["declined_balance"] = int(values[2])
        elif result.ntuples:
            values = [result.get_value(0, column) for column in range(result.nfields)]
        else:
            continue
        merchant_id, version, balance, transfer_id, previous_transfer_id = map(int, values)
        if amount := dict(record["amounts"]).get(merchant_id):
            yield [merchant_id, version - 1, balance - amount, previous_transfer_id]
        else:
            yield [merchant_id, version, balance, transfer_id]


async def run_merchant_transfer(client: PipelineClient) -> None:
    # The clients of all coordinators send at the same instants, so they contend at any rate.
    if pause := client.recorder.options.pause:
        await asyncio.sleep(-get_time() % pause)
    rolls_back = random.random() < 0.03

    async def send_statements(record: dict) -> None:
        statements = [(f"BEGIN ISOLATION LEVEL {client.recorder.isolation_level}", []),
                      *choose_statements(record), ("ROLLBACK" if rolls_back else "COMMIT", [])]
        connection, results = client.connection, []
        send = connection.run_pipeline if record["is_pipeline"] else connection.run_query_string
        client.may_have_committed = not rolls_back
        try:
            await client.wait_for_response(send(statements, results))
        finally:
            record["versions"] = list(find_observed_versions(record, results))

    await client.run_transaction("merchant", False, send_statements, rolls_back=rolls_back,
                                 is_whole=True, is_pipeline=random.random() < 0.5,
                                 transfer_id=client.recorder.allocate_value(), amounts=[])
