"""Generates a table with random indexes, and statements whose conditions match their keys."""

import random

from case_file import Case

ROW_COUNT = 300
TEXTS = ["", "a", "ab", "abc", "a%", "a_c", "a\\", "b", "é", "éa", "\U0010ffff", "a\U0010ffffb"]
PATTERNS = ["a%", "ab_", "%b", "_", "", "a", "a\\%", "a\\_%", "a\\\\", "é%", "\U0010ffff%", None]
COLUMNS = ["owner", "size", "amount", "label"]
DIRECTIONS = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]


class AccessPathGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.indexes = [self.random.sample(COLUMNS, size) for size in (3, 2, 2)] + [["label"]]
        self.indexes[1].append("id")  # It is unique, and may be global.
        self.directions = [[self.random.choice(DIRECTIONS) for _ in keys] for keys in self.indexes]

    def generate_value(self, column):
        if column == "id":
            return str(self.random.randrange(ROW_COUNT))
        if self.random.random() < 0.15:
            return "NULL"
        if column == "label":
            return f"'{self.random.choice(TEXTS)}'"
        return str(self.random.randrange(8) / 2 if column == "amount" else self.random.randrange(6))

    def generate_setup(self, is_partitioned):
        definition = "owner int, size bigint, amount numeric, label varchar(9), id int NOT NULL"
        if is_partitioned:
            yield f"CREATE TABLE entries ({definition}) PARTITION BY RANGE (owner)"
            yield "CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (4)"
            yield "CREATE TABLE entries_other PARTITION OF entries DEFAULT"
        else:
            distribution_column = self.random.choice(["id", *COLUMNS])
            yield f"CREATE TABLE entries ({definition}) DISTRIBUTE BY HASH ({distribution_column})"
        for columns, directions in zip(self.indexes, self.directions):
            keys = ", ".join(map("".join, zip(columns, directions)))
            is_unique = "id" in columns and not is_partitioned
            yield f"CREATE {'UNIQUE' if is_unique else ''} INDEX ON entries ({keys})"
        rows = (", ".join([*map(self.generate_value, COLUMNS), str(n)]) for n in range(ROW_COUNT))
        yield f"INSERT INTO entries VALUES ({'), ('.join(rows)})"

    def generate_list(self, columns):
        # Two of the longest lists have more combinations than a scan looks up.
        size = self.random.choice([2, 3, 5, 12, 150])
        rows = (", ".join(map(self.generate_value, columns)) for _ in range(size))
        return f"({', '.join(columns)}) IN (({'), ('.join(rows)}))"

    def generate_test(self, column):
        low, high = sorted([self.generate_value(column), self.generate_value(column)])
        return self.random.choice([
            f"{column} IS NULL",
            f"{column} = {low}",
            f"{column} BETWEEN {low} AND {high}",
            f"{column} {self.random.choice(['<', '>='])} {low}",
            self.generate_list([column]),
            self.generate_list([column]),
        ])

    def generate_key_condition(self):
        columns = self.random.choice(self.indexes)[:self.random.randint(1, 3)]
        if len(columns) > 1 and self.random.random() < 0.3:
            listed = self.random.sample(columns, self.random.randint(2, len(columns)))
            tests = [self.generate_test(column) for column in columns if column not in listed]
            return " AND ".join([self.generate_list(listed), *tests])
        return " AND ".join(map(self.generate_test, columns))

    def generate_order(self):
        index = self.random.randrange(len(self.indexes))
        keys = list(map("".join, zip(self.indexes[index], self.directions[index])))
        keys = keys[:self.random.randint(1, 2)]
        if self.random.random() < 0.3:
            keys[0] = self.indexes[index][0] + self.random.choice(DIRECTIONS)
        return (f"ORDER BY {', '.join(keys)}, id DESC "
                f"LIMIT {self.random.choice([0, 1, 7, 60])} OFFSET {self.random.choice([0, 0, 9])}")

    def generate_case(self):
        parameters = None
        choice = self.random.random()
        if choice < 0.15:
            condition = self.random.choice(["label LIKE $1", "label LIKE $1 AND id % 3 > 0"])
            parameters = [self.random.choice(PATTERNS)]
        elif choice < 0.4:
            condition = " OR ".join(self.generate_key_condition() for _ in range(2))
        elif choice < 0.55:
            condition = self.random.choice(["true", "id % 4 = 1"])
        else:
            condition = self.generate_key_condition()
        statement = self.random.choice([
            f"SELECT * FROM entries WHERE {condition}",
            f"SELECT * FROM entries WHERE {condition} {self.generate_order()}",
            f"SELECT * FROM entries WHERE {condition} {self.generate_order()}",
            f"SELECT owner, count(*), max(size) FROM entries WHERE {condition} GROUP BY 1",
            f"SELECT n, id FROM generate_series(0, 3) n "
            f"LEFT JOIN entries ON size = n AND ({condition})",
            f"UPDATE entries SET size = (size + 1) % 6 WHERE {condition} RETURNING id",
        ])
        return Case("", statement, parameters=parameters)
