"""Transfers at READ COMMITTED, beside the snapshot isolation clients of the same accounts."""

import random

from client import Client
from history import HOT_ACCOUNT_COUNT
from workloads import INSERT_ENTRY, read_total, send_entries

# Few enough that a statement often waits for a row, and runs again.
CONTENDED_ACCOUNT_COUNT = 6
# The range makes it scan rows that it does not lock.
UPDATE_BOTH_BALANCES = (
    "UPDATE fault_accounts SET balance = balance + CASE id WHEN $1 THEN $2::bigint ELSE $4 END "
    f"WHERE id < {CONTENDED_ACCOUNT_COUNT} AND id + 0 IN ($1, $3) RETURNING id")


def choose_amounts(first_id: int, end_id: int) -> list[tuple[int, int]]:
    amount = random.randint(1, 100)
    return list(zip(random.sample(range(first_id, end_id), 2), [-amount, amount]))


async def run_read_committed_transfer(client: Client, other_client: Client) -> None:
    """Sometimes lets `other_client` commit a transfer in between, and then reads its entries."""

    async def read_other_transfer(record: dict) -> None:
        other = await other_client.run_transaction(
            "transfer", True, lambda other: send_entries(other_client, other),
            transfer_id=client.recorder.allocate_value(),
            amounts=choose_amounts(CONTENDED_ACCOUNT_COUNT, HOT_ACCOUNT_COUNT))
        if other["outcome"] == "committed":
            (row,) = await client.fetch(
                "SELECT count(*) FROM fault_entries WHERE account_id IN ($1, $2) "
                "AND transfer_id = $3", *dict(other["amounts"]), other["transfer_id"])
            record["other_entry_count"] = row[0]

    async def send_statements(record: dict) -> None:
        if random.random() < 0.3 and await other_client.connect():
            await read_other_transfer(record)
        debit, credit = record["amounts"]
        record["updated_count"] = len(await client.fetch(UPDATE_BOTH_BALANCES, *debit, *credit))
        for account_id, amount in record["amounts"]:
            await client.fetch(INSERT_ENTRY.format("$1", "$2", "$3"),
                               account_id, record["transfer_id"], amount)
        if random.random() < 0.3:
            await read_total(client, record)

    await client.run_transaction(
        "read_committed", True, send_statements, isolation_level="READ COMMITTED",
        transfer_id=client.recorder.allocate_value(),
        amounts=choose_amounts(0, CONTENDED_ACCOUNT_COUNT))
