"""A transaction that reserves a range of a new sequence by raising and restoring its INCREMENT makes the sequence repeat values.

Open: see the known issues in README.md.
Severity: wrong
Trigger: plain use
Promise: D15
Expected: no value is drawn twice; no statement calls setval or RESTART.
Got: the value 101, which another session drew during the transaction, is drawn again after the commit.
Cause: src/sql/ddl/sequences.cc:154-157 shifts `origin` only if a value was drawn, so the second ALTER subtracts a shift that the
first never added. ALTER SEQUENCE takes no lock, so other sessions draw from the shared counter under the committed `origin`.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import collections
import time

import support
from ddl_support import execute_each, executor, open_sessions, try_execute


def reproduce(is_control):
    with open_sessions() as (_, loader, other):
        draw = "SELECT nextval('ids')"
        loader.execute("CREATE SEQUENCE ids")
        values = [support.fetch_value(other, draw)] if is_control else []
        execute_each(loader, "BEGIN", "ALTER SEQUENCE ids INCREMENT 100")
        values.append(support.fetch_value(loader, draw))
        concurrent_draw = executor.submit(support.fetch_value, other, draw)
        time.sleep(0.5)
        if try_execute(loader, "ALTER SEQUENCE ids INCREMENT 1", "COMMIT"):
            return []
        values += [concurrent_draw.result(30)] + [support.fetch_value(other, draw) for _ in range(200)]
        return [f"value {value} was drawn {count} times" for value, count in collections.Counter(values).items() if count > 1]


support.run_reproduction(reproduce)
