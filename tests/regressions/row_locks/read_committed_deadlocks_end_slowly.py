"""Real deadlocks of READ COMMITTED transactions that upgrade row locks stall their rows for seconds.

Severity: promise
Trigger: plain use
Promise: G23
Expected: each deadlock ends within about 0.1 s, as in the control, which uses snapshot isolation.
Got: latencies of 2 to 5 s, rarely above 12 s.
Cause: a victim that has locked in parallel runs its statement up to 32 times (src/coordinator/transaction/repetition_policy.h).
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import support

CLIENT_COUNT = 8
DURATION_S = 6
MAX_LATENCY_S = 2
OPTIONAL_STATEMENTS = [
    "SELECT 1 FROM accounts WHERE id = {0} FOR KEY SHARE",
    "SELECT 1 FROM accounts WHERE id = {0} FOR UPDATE",
    "SELECT 1 FROM accounts WHERE id IN ({0}, {0} + 1) FOR UPDATE",
]


def measure_max_latency(url, isolation_level):
    connection = support.connect(url)
    deadline, max_latency_s = time.monotonic() + DURATION_S, 0
    while (start_time := time.monotonic()) < deadline:
        texts = ["UPDATE accounts SET balance = balance + 1 WHERE id = {0}"] * 2 + random.sample(OPTIONAL_STATEMENTS, 2)
        statements = [text.format(random.randrange(5)) for text in random.sample(texts, len(texts))]
        try:
            connection.execute(";".join([f"BEGIN ISOLATION LEVEL {isolation_level}", *statements, "COMMIT"]), prepare=False)
        except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure):
            connection.execute("ROLLBACK")
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    return max_latency_s


def reproduce(is_control):
    with support.start_cluster(group_count=3, coordinator_count=1, event_loop_count=1) as cluster:
        support.connect(cluster.urls[0]).execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint); INSERT INTO accounts SELECT generate_series(0, 5), 0"
        )
        isolation_level = "REPEATABLE READ" if is_control else "READ COMMITTED"
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(measure_max_latency, cluster.urls[0], isolation_level) for _ in range(CLIENT_COUNT)]
        max_latency_s = max(future.result() for future in futures)
        return [f"a transaction took {max_latency_s:.1f} s"] if max_latency_s > MAX_LATENCY_S else []


support.run_reproduction(reproduce)
