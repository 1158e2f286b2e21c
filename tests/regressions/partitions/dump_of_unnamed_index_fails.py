"""A dump fails to load if a partition has an index that ON ONLY has left unnamed.

Severity: promise
Trigger: rare use
Promise: C3
Expected: the statements that pg_dump prints for such a table succeed, and each index has its name.
Got: 42P07, "already exists".
Cause: the index of the parent gives its copy a generated name, which the dump then assigns to that copy or to another one.
"""

import sql_support
import support

SCHEMA = """
SET check_function_bodies = off;
CREATE TABLE entries (id int, month int, amount int) PARTITION BY LIST (month);
CREATE TABLE part PARTITION OF entries FOR VALUES IN (1);
"""
QUERY = "SELECT indexrelid::regclass, indkey FROM pg_index WHERE indrelid = 'part'::regclass ORDER BY indexrelid::regclass::text"


def reproduce(is_control):
    name = "part_named" if is_control else "part_unnamed"
    return sql_support.check_cases(SCHEMA, [[
        ("ALTER TABLE ONLY entries ADD CONSTRAINT by_id UNIQUE (id, month)", "ALTER TABLE"),
        (f"ALTER TABLE ONLY part ADD CONSTRAINT {name} UNIQUE (id, month)", "ALTER TABLE"),
        ("CREATE INDEX by_amount ON ONLY entries (amount)", "CREATE INDEX"),
        ("CREATE INDEX by_month ON ONLY entries (month)", "CREATE INDEX"),
        (f"CREATE INDEX {name}1 ON part (month)", "CREATE INDEX"),
        (f"CREATE INDEX {name}2 ON part (amount)", "CREATE INDEX"),
        (QUERY, [f"{name}|1 2", f"{name}1|2", f"{name}2|3"]),
    ]])


support.run_reproduction(reproduce)
