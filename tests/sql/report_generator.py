"""Generates tables that exceed a small work_mem, and reports whose results are fully determined.

A report is a source, up to three steps, and a summary. The source and each step return the columns
id, account, payment, merchant, label and amount. Their id is unique, so it breaks all ties, and no
join multiplies the rows.
"""

import random

from support.grammar import expand_grammar

ENTRY_COLUMNS = (
    "id int, account int, payment int, merchant int, label varchar(200), amount bigint")
SETUP = [
    f"CREATE TABLE entries ({ENTRY_COLUMNS}, PRIMARY KEY (account, id))",
    f"CREATE TABLE events ({ENTRY_COLUMNS}) DISTRIBUTE BY HASH ($key)",
    f"CREATE TABLE history ({ENTRY_COLUMNS}, PRIMARY KEY (account, id)) PARTITION BY RANGE (id)",
    "CREATE TABLE history_1 PARTITION OF history FOR VALUES FROM (0) TO (3000)",
    "CREATE TABLE history_2 PARTITION OF history DEFAULT",
    "CREATE TABLE accounts (id int PRIMARY KEY, rate int, terms text)",
    "CREATE TABLE payments (id bigint PRIMARY KEY, rate int, terms text) $distribution",
    "CREATE TABLE merchants (id int PRIMARY KEY, rate int, terms text) DISTRIBUTE BY REPLICATION",
    # Tasks repeat the scan of a joined table only from 8,000 entries on.
    # An eighth of the entries has one account. Some references are NULL or have no match.
    "INSERT INTO entries SELECT n, CASE WHEN n % 8 = 0 THEN 7 ELSE n * $prime % 420 END, "
    "nullif(n / 2, n % 50), nullif(n * $prime2 % 480, 3), "
    "nullif(repeat(md5((n % $prime)::text), n % 5), ''), nullif(n * $prime % 41 - 20, 0) "
    "FROM generate_series(1, 9000) n",
    "INSERT INTO events SELECT * FROM entries WHERE id % 3 > 0",
    "INSERT INTO history SELECT * FROM entries WHERE id % 4 > 0",
    *(f"INSERT INTO {table} SELECT n, nullif(n * $prime % 5, 0), repeat(md5(n::text), n % 20) "
      f"FROM generate_series(1, {row_count}) n WHERE n % 17 > 0"
      for table, row_count in [("accounts", 400), ("payments", 4000), ("merchants", 450)]),
    "CREATE INDEX ON entries ($key)", "CREATE INDEX ON events ($key, id)", "ANALYZE",
]
# `@` stands for the preceding step, with the alias r.
GRAMMAR = {
    "prime": ["13", "101", "997", "7919"],
    "distribution": ["", "", "DISTRIBUTE BY HASH (rate)", "DISTRIBUTE BY REPLICATION"],
    "source": ["entries", "entries", "entries", "events", "history"],
    "key": ["account", "account", "payment", "merchant"],
    # Plans rely on the stored order by account.
    "group": [*["r.account"] * 4, "r.$key", "r.$key", "r.label", "r.amount", "r.id", "r.$key % 7"],
    "keys": ["r.id, r.account, r.payment, r.merchant"],
    "direction": ["", "", "DESC", "NULLS FIRST"],
    "order": ["r.id $direction", "r.amount $direction, r.id", "r.label, r.id DESC"],
    "join": ["JOIN", "LEFT JOIN", "LEFT JOIN"],
    "dimension": [
        "accounts d ON d.id = r.account", "payments d ON d.id = r.payment",
        *["merchants d ON d.id = r.merchant"] * 2, "merchants d ON d.id = r.$key",
    ],
    "restriction": ["", "", "", "AND d.rate > 1", "AND d.rate < r.amount"],
    "not": ["", "NOT"],
    "condition": [
        "r.amount > 0", "r.label IS NOT NULL", "r.$key < 300", "r.$key IN (5, 7, 11)",
        "r.id % 50 = 1", "r.amount < 0 OR r.merchant > 100",
        "$not EXISTS (SELECT FROM $source2 o WHERE o.$key = r.$key AND o.amount > 17)",
        "r.$key $not IN (SELECT id FROM payments WHERE rate > 2)",
        "r.label $not IN (SELECT label FROM $source2 WHERE id < 90 AND label IS NOT NULL)",
        "r.amount > (SELECT avg(amount) FROM entries o WHERE o.account = r.id)",
    ],
    "aggregate": [
        "count(*)", "count(r.label)", "sum(r.amount)", "sum(r.amount)", "max(r.amount)",
        "count(DISTINCT r.label)", "sum(DISTINCT r.amount)", "count(DISTINCT r.$key2)",
        "sum(r.amount) FILTER (WHERE r.label > '8')", "length(min(r.label))",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY r.amount)",
        "(array_agg(r.amount ORDER BY $order))[1]",
        "ascii(md5(string_agg(r.label, ',' ORDER BY $order)))",
    ],
    "function": ["sum(r.amount)", "sum(r.amount)", "row_number()", "lag(r.amount)", "count(*)"],
    "frame": ["", "", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND 9 FOLLOWING"],
    "partition": ["PARTITION BY $group"] * 4 + ["PARTITION BY $group, $group2", ""],
    "operation": ["EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"],
    "step": [
        *["SELECT $keys, r.label, r.amount + length(d.terms || r.id) % 7 * d.rate AS amount "
          "FROM @ $join $dimension $restriction"] * 8,
        "SELECT $keys, left(d.terms, 90) AS label, r.amount FROM @ $join $dimension $restriction",
        "SELECT coalesce(r.id, -d.id::int) AS id, r.account, r.payment, r.merchant, r.label, "
        "coalesce(r.amount, length(d.terms)) AS amount FROM @ FULL JOIN $dimension "
        "WHERE r.id > 0 OR r.id IS NULL",
        "SELECT $keys, o.label, r.amount - o.amount AS amount FROM @ $join $source2 o "
        "ON o.id = r.$key",
        "SELECT $keys, r.label, r.amount + g.total AS amount FROM @ $join (SELECT r.$key2 AS id, "
        "$aggregate AS total FROM $source2 r GROUP BY 1) g ON g.id = r.$key",
        *["SELECT * FROM @ WHERE $condition"] * 3,
        *["SELECT $keys, r.label, $function OVER ($partition ORDER BY $order $frame)::bigint "
          "AS amount FROM @"] * 2,
        "SELECT DISTINCT ON ($group) * FROM @ ORDER BY $group, $order",
        "SELECT min(r.id) AS id, r.account, max(r.payment) AS payment, min(r.merchant) AS merchant,"
        " max(r.label) AS label, ($aggregate)::bigint AS amount FROM @ GROUP BY r.account, $group",
        "SELECT $keys, r.label, r.amount FROM @ ORDER BY $order LIMIT 1500 OFFSET 10",
        "SELECT r.id, r.account, r.$key AS payment, r.$key AS merchant, r.label, r.amount FROM @",
        "SELECT * FROM @ WHERE id % 2 = 0 UNION ALL SELECT * FROM $source2 WHERE id % 2 = 1",
        "SELECT * FROM @ $operation SELECT * FROM $source2 WHERE id % 5 > 1",
    ],
    "summary": [
        *["SELECT $group, $aggregate, $aggregate2 FROM @ GROUP BY 1"] * 3,
        "SELECT $group, $group2, $aggregate FROM @ GROUP BY 1, 2",
        "SELECT $aggregate, $aggregate2 FROM @ GROUP BY r.payment, r.merchant, $group",
        "SELECT $aggregate, $aggregate2 FROM (SELECT *, r.$key AS copy FROM @) r "
        "GROUP BY r.$key, r.copy, r.id % 2",
        "SELECT $group, $aggregate FROM @ GROUP BY 1 HAVING sum(r.amount) > 0 "
        "ORDER BY 2 $direction, 1 LIMIT 100",
        "SELECT r.$key, r.label, $aggregate FROM @ GROUP BY ROLLUP (r.$key, r.label)",
        "SELECT $aggregate, $aggregate2 FROM @", "SELECT DISTINCT $group, $group2 FROM @",
        "SELECT * FROM @", "SELECT * FROM @ ORDER BY $order",
    ],
    "settings": ["SET work_mem = '$size'; SET min_parallel_table_rows = $threshold"],
    "size": ["64kB", "64kB", "256kB", "1MB"],
    "threshold": ["10", "10", "1000"],
}


class ReportGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def expand_text(self, text):
        return expand_grammar(GRAMMAR, self.random, text)

    def generate_setup(self):
        return [self.expand_text(template) for template in SETUP]

    def generate_settings(self):
        return self.expand_text("$settings")

    def generate_report(self):
        rows = self.expand_text("$source")
        for _ in range(self.random.choice([1, 1, 2, 2, 3])):
            rows = f"({self.expand_text('$step').replace('@', f'{rows} r')})"
        return self.expand_text("$summary").replace("@", f"{rows} r")
