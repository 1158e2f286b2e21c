"""Each run_* function runs one step of a client. The recorder repeats it."""

import asyncio
import functools
import random

from client import REQUEST_ERRORS
from history import (ACCOUNT_COUNT, CONFLICT_ERRORS, COPY_ROW_COUNT, HOT_ACCOUNT_COUNT,
                     UNIQUE_VIOLATION, get_time)
from schema import LIST_KEY_COUNT

# The contended list keys are a window that moves with the time, which keeps the lists short.
LIST_WINDOW_SIZE = 24
LIST_KEYS_PER_SECOND = 20
HELD_WRITE_DURATION = 0.5
IDLE_DURATION = 0.7  # A coordinator withdraws an early prepare after 0.5 s.
MAX_LIST_ATTEMPT_COUNT = 3
# DDL invalidates every plan, and with it provisional results, so most faults run without it.
SCHEMA_CHANGE_PERIOD = 20
SCHEMA_CHANGE_WINDOW = 5

UPDATE_BALANCE = "UPDATE fault_accounts SET balance = balance + {} WHERE id = {}"
INSERT_ENTRY = "INSERT INTO fault_entries VALUES ({}, {}, {})"


def choose_amounts(keys_by_group):
    """Returns [account_id, amount] pairs that sum to 0; a third of them span up to five groups."""
    choice = random.random()
    if choice < 0.33:
        groups = random.sample(list(keys_by_group), min(5, len(keys_by_group)))
        accounts = [random.choice(keys_by_group[group]) for group in groups]
    elif choice < 0.8:
        accounts = random.sample(range(HOT_ACCOUNT_COUNT), 2)
    else:
        accounts = random.sample(range(HOT_ACCOUNT_COUNT, ACCOUNT_COUNT), 2)
    amounts = [random.randint(1, 100) for _ in accounts[1:]]
    return list(zip(accounts, [-sum(amounts), *amounts]))


async def send_entries(client, record):
    for account_id, amount in record["amounts"]:
        await client.fetch(UPDATE_BALANCE.format("$1", "$2"), amount, account_id)
        await client.fetch(INSERT_ENTRY.format("$1", "$2", "$3"),
                           account_id, record["transfer_id"], amount)


async def run_transfer(client):
    transfer_id = client.recorder.allocate_value()
    amounts = choose_amounts(client.recorder.keys_by_group)
    send_separately = functools.partial(send_entries, client)

    async def send_together(record):
        record["is_whole"] = True
        statements = [f"BEGIN ISOLATION LEVEL {client.recorder.isolation_level}"]
        for account_id, amount in amounts:
            statements += [UPDATE_BALANCE.format(amount, account_id),
                           INSERT_ENTRY.format(account_id, transfer_id, amount)]
        await client.execute("; ".join([*statements, "COMMIT"]))

    is_interactive = random.random() < 0.6
    await client.run_transaction("transfer", is_interactive,
                                 send_separately if is_interactive else send_together,
                                 transfer_id=transfer_id, amounts=amounts)


async def run_payment(client):
    """Repeats a transfer under the same key until it commits, or finds that it has committed."""
    transfer_id = client.recorder.allocate_value()
    amounts = choose_amounts(client.recorder.keys_by_group)
    while not client.recorder.is_stopping():
        if await client.connect():
            record = await client.run_transaction(
                "payment", True, functools.partial(send_entries, client),
                fetches_id_first=False, transfer_id=transfer_id, amounts=amounts)
            if record["outcome"] == "committed" or record["error"] == UNIQUE_VIOLATION:
                return


async def read_total(client, record):
    (row,) = await client.fetch("SELECT count(*), sum(balance) FROM fault_accounts "
                                f"WHERE id < {HOT_ACCOUNT_COUNT}")
    record["total"] = [row[0], int(row[1] or 0)]


async def run_total(client):
    await client.run_transaction("total", random.random() < 0.5,
                                 functools.partial(read_total, client))


async def read_lists(client, record, keys, locking_clause=""):
    placeholders = ", ".join(f"${index + 1}" for index in range(len(keys)))
    rows = dict(await client.fetch(
        f"SELECT id, elements FROM fault_lists WHERE id IN ({placeholders}){locking_clause}",
        *keys))
    record["operations"] += [["read", key, rows.get(key)] for key in keys]


async def append_to_lists(client, record, keys):
    element = client.recorder.allocate_value()
    record["operations"] += [["append", key, element] for key in keys]
    placeholders = ", ".join(f"${index + 2}" for index in range(len(keys)))
    rows = dict(await client.fetch("UPDATE fault_lists SET elements = elements || $1 WHERE id IN "
                                   f"({placeholders}) RETURNING id, elements",
                                   f"{element},", *keys))
    record["operations"] += [["read", key, rows.get(key)] for key in keys]


def choose_list_keys():
    first_key = int(get_time() * LIST_KEYS_PER_SECOND)
    window = [(first_key + offset) % LIST_KEY_COUNT for offset in range(LIST_WINDOW_SIZE)]
    return random.sample(window, 4)


async def run_list_transaction(client, other_client):
    """Reads and appends, then reads the written keys through another coordinator at once."""
    keys = choose_list_keys()
    is_interactive = random.random() < 0.7

    async def send_operations(record):
        for _ in range(random.randint(1, 4) if is_interactive else 1):
            operation = append_to_lists if random.random() < 0.4 else read_lists
            await operation(client, record, random.sample(keys, random.choice([1, 1, 2, 3])))

    record = await client.run_transaction("list", is_interactive, send_operations, operations=[])
    await read_written_lists(other_client, record)


async def run_locking_list_transaction(client, other_client):
    """Starts with a lock or a write, which can run under a provisional snapshot.

    Most of these transactions have one shape, so that the coordinator prepares them early. The
    others then roll back to a savepoint, continue or idle, so that it has to withdraw the prepare.
    """
    keys = choose_list_keys()
    starts_with_append = random.random() < 0.5

    async def send_operations(record):
        if starts_with_append:
            await append_to_lists(client, record, keys[:1])
        else:
            await read_lists(client, record, keys[:1], " FOR UPDATE")
        await read_lists(client, record, keys[1:2])
        if random.random() < 0.08:
            await client.execute("SAVEPOINT before_append")
            await append_to_lists(client, {"operations": []}, keys[2:3])
            await client.execute("ROLLBACK TO before_append")
        else:
            await append_to_lists(client, record, keys[2:3])
        if random.random() < 0.08:
            await random.choice([read_lists, append_to_lists])(client, record, keys[2:])
        if random.random() < 0.01:
            await asyncio.sleep(IDLE_DURATION)
        if random.random() < 0.5:
            await client.fetch_id()

    for _ in range(MAX_LIST_ATTEMPT_COUNT):
        record = await client.run_transaction("list", True, send_operations, fetches_id_first=False,
                                              rolls_back=random.random() < 0.03, operations=[])
        if record.get("error") not in CONFLICT_ERRORS or not await client.connect():
            break
    await read_written_lists(other_client, record)


async def read_written_lists(other_client, record):
    written_keys = list({key for kind, key, _ in record["operations"] if kind == "append"})
    if written_keys and record["outcome"] == "committed" and await other_client.connect():
        await other_client.run_transaction(
            "list", False, lambda record: read_lists(other_client, record, written_keys),
            operations=[])


async def increment_counter(client, record):
    (row,) = await client.fetch(
        "UPDATE fault_counters SET value = value + 1 WHERE id = $1 AND slot = $2 RETURNING value",
        record["key"], record["slot"])
    record["value"] = row[0]


async def run_counter_write(client, workload, group, slot):
    """Increments a row that no other client writes, so any failure is the cluster's.

    A "probe" is one autocommit statement. A "held_write" is nearly always in flight.
    """
    key = client.recorder.keys_by_group[group][0]
    is_held = workload == "held_write"

    async def increment(record):
        await increment_counter(client, record)
        if is_held:
            await asyncio.sleep(HELD_WRITE_DURATION)

    await client.run_transaction(workload, is_held, increment, group=group, key=key, slot=slot)
    await asyncio.sleep(client.recorder.options.probe_interval)


async def run_schema_change(client, slot):
    """Increments a counter, and replaces a table by one whose rows have the counter's value."""
    if (get_time() - client.recorder.start_time) % SCHEMA_CHANGE_PERIOD > SCHEMA_CHANGE_WINDOW:
        return
    table = f"fault_copy_{client.coordinator}"

    async def replace_table(record):
        await increment_counter(client, record)
        if record["value"] > 1:
            rows = await client.fetch(f"SELECT value FROM {table}")
            record["copied_values"] = [row[0] for row in rows]
        rows = ", ".join(f"({key}, {record['value']})" for key in range(COPY_ROW_COUNT))
        await client.execute(f"DROP TABLE IF EXISTS {table}; "
                             f"CREATE TABLE {table} (id bigint PRIMARY KEY, value bigint); "
                             f"INSERT INTO {table} VALUES {rows}")

    key = next(iter(client.recorder.keys_by_group.values()))[0]
    await client.run_transaction("schema_change", True, replace_table, key=key, slot=slot)


async def run_sequence_draw(client):
    async def draw_value(record):
        (row,) = await client.fetch("SELECT nextval('fault_sequence')")
        record["value"] = row[0]

    await client.run_transaction("sequence", False, draw_value)


async def record_abort_time(client):
    """The expiry of a coordinator's session aborts a report, but only its COMMIT says so."""
    (row,) = await client.fetch("SELECT pg_xact_status($1::text::xid8)", str(client.record["id"]))
    if row[0] != "in progress":
        client.record.setdefault("abort_time", get_time())


async def stream_accounts(client):
    await client.execute("DECLARE accounts CURSOR FOR SELECT * FROM fault_accounts")
    rows = []
    while batch := await client.fetch("FETCH 500 FROM accounts"):
        rows += batch
        await record_abort_time(client)
        await asyncio.sleep(0.05)
    await client.execute("CLOSE accounts")
    return len(rows), sum(row[1] for row in rows), sum(row[0] * row[1] for row in rows)


async def aggregate_accounts(client):
    (row,) = await client.fetch(
        "SELECT count(*), sum(balance), sum(id * balance) FROM fault_accounts")
    return [int(value or 0) for value in row]


async def run_report(client):
    """Reads all accounts repeatedly under one snapshot, until it fails or its time is up."""
    end_time = get_time() + client.recorder.options.report_duration

    async def read_repeatedly(record):
        while not client.recorder.is_stopping() and "abort_time" not in record:
            if get_time() > end_time:
                break
            for read_accounts in (aggregate_accounts, stream_accounts):
                record["results"].append(await read_accounts(client))
        # On a slow machine, the only pass can start both reads before the first transfer commits.
        if "abort_time" not in record:
            record["results"].append(await aggregate_accounts(client))

    await client.run_transaction("report", True, read_repeatedly, results=[])


async def run_status_queries(client, pending_ids):
    """Asks for each ID in the set until its status is final."""
    try:
        for transaction_id in sorted(pending_ids):
            (row,) = await client.fetch("SELECT pg_xact_status($1::text::xid8)",
                                        str(transaction_id))
            if row[0] != "in progress":
                pending_ids.remove(transaction_id)
                client.recorder.writer.write("status", id=transaction_id, status=row[0],
                                             coordinator=client.coordinator, time=get_time())
    except REQUEST_ERRORS:
        client.connection.terminate()
    await asyncio.sleep(0.02)
