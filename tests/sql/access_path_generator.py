"""Generates a table with random indexes, and statements whose conditions match their keys."""

import random

from case_file import Case

ROW_COUNT = 300
SAMPLED_ROW_COUNT = 20000  # Their sample lasts for over 20 s.
TEXTS = ["", "a", "ab", "abc", "a%", "a_c", "a\\", "b", "é", "éa", "\U0010ffff", "a\U0010ffffb"]
PATTERNS = ["a%", "ab_", "%b", "_", "", "a", "a\\%", "a\\_%", "a\\\\", "é%", "\U0010ffff%", None]
EXPRESSIONS = ["^ab", "^ab?", "^abc*$", "^a_c", "^ab|^b", "^aé{0}", "^.b", "^"]
COLUMNS = ["owner", "size", "amount", "label"]
GLOBAL_OPTION = "/*snapshard: WITH (global)*/"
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
        yield "CREATE INDEX by_expression ON entries ((id % 7 - size), owner)"
        yield "CREATE INDEX partial_index ON entries (id) WHERE id / 50 = 2"
        yield "CREATE INDEX ON entries (id)"
        yield f"CREATE INDEX declared_size ON entries (size, id DESC) {GLOBAL_OPTION}"
        yield (f"CREATE INDEX declared_amount ON entries (amount, label) {GLOBAL_OPTION} "
               "WHERE amount IS NOT NULL")

    @staticmethod
    def generate_unrelated_rows():
        """Their statistics say that every condition is selective."""
        return ("INSERT INTO entries SELECT g, -g, g + 4, 'c' || g, g + 1000 "
                f"FROM generate_series(1, {SAMPLED_ROW_COUNT}) g")

    def generate_rows(self):
        rows = (", ".join([*map(self.generate_value, COLUMNS), str(n)]) for n in range(ROW_COUNT))
        return f"INSERT INTO entries VALUES ({'), ('.join(rows)})"

    def generate_list(self, columns):
        # Two of the longest lists have more combinations than a scan looks up.
        size = self.random.choice([2, 3, 5, 12, 150])
        rows = (", ".join(map(self.generate_value, columns)) for _ in range(size))
        return f"({', '.join(columns)}) IN (({'), ('.join(rows)}))"

    def generate_test(self, column):
        low, high = sorted([self.generate_value(column), self.generate_value(column)])
        return self.random.choice([
            f"{column} IS NULL",
            f"{column} IS NOT NULL",
            f"{column} IS NOT DISTINCT FROM {low}",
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

    def generate_parameter(self, column):
        value = self.generate_value(column)
        return None if value == "NULL" else value.strip("'")

    def generate_page(self, condition):
        """Returns a query whose LIMIT or row number can end its scan."""
        index = self.random.randrange(len(self.indexes))
        first = self.indexes[index][0]
        second = self.random.choice([column for column in COLUMNS if column != first])
        key = first + self.random.choice([self.directions[index][0], *DIRECTIONS])
        count = self.random.choice([0, 1, 4, 30])
        limit = f"LIMIT {count} OFFSET {self.random.choice([0, 0, 2])}"
        rows = f"FROM entries WHERE ({condition})"
        function = self.random.choice(["row_number()", "rank()", "dense_rank()"])
        window = f"(ORDER BY {key}{', id' if function == 'row_number()' else ''})"
        other_call = self.random.choice([
            f"count(size) OVER {window}", "count(*) OVER ()", f"max(id) OVER (ORDER BY {key})",
            f"sum(id) OVER (ORDER BY {key}, id ROWS 2 PRECEDING)",
            f"lead(id) OVER (ORDER BY {key}, id)"])
        return self.random.choice([
            f"SELECT {first}, count(*), sum(id) {rows} GROUP BY 1 ORDER BY {key} {limit}",
            f"SELECT {first}, {second}, count(DISTINCT id % 9) {rows} GROUP BY 2, 1 "
            f"HAVING min(id) > 9 ORDER BY {key}, 2 DESC {limit}",
            f"SELECT {first}, {second}, array_agg(id ORDER BY id) {rows} GROUP BY 1, 2 "
            f"ORDER BY {key}, 3 {limit}",
            f"SELECT DISTINCT {first}, {second} {rows} ORDER BY {key}, 2 {limit}",
            f"SELECT DISTINCT ON ({first}) * {rows} ORDER BY {key}, id DESC {limit}",
            f"SELECT {first}, id % 5 {rows} UNION {self.random.choice(['', 'ALL'])} "
            f"SELECT {first}, size FROM entries ORDER BY {key}, 2 {limit}",
            f"SELECT * FROM (SELECT id, {function} OVER {window} AS n, {other_call} {rows}) r "
            f"WHERE n {self.random.choice(['<', '<=', '='])} {count}",
            f"SELECT id, {other_call} {rows} ORDER BY {key}, id {limit}",
            f"SELECT id {rows} ORDER BY id % 7 - size, id {limit}",
            f"SELECT a.{first}, count(b.id) FROM (SELECT * {rows}) a "
            f"LEFT JOIN entries b ON b.id = a.id + a.size GROUP BY 1 ORDER BY {key} {limit}",
            f"SELECT a.{first}, a.id, b.id FROM (SELECT * {rows}) a "
            f"JOIN entries b ON b.id = a.id + a.size ORDER BY {key}, 3, 2 {limit}",
            f"SELECT a.id, b.id FROM (SELECT * {rows}) a JOIN entries b "
            f"ON b.{first} = a.{first} WHERE a.id < 9 "
            f"ORDER BY b.{self.indexes[index][-1]}, 2, 1 {limit}",
            f"SELECT b.id FROM (SELECT * {rows}) a JOIN entries b ON b.size = a.size "
            f"WHERE a.id < 9 ORDER BY b.id DESC {limit}",
            f"SELECT b.{first}, b.id FROM (SELECT * {rows}) a JOIN entries b "
            f"ON b.{first} = a.{first} ORDER BY b.{key}, 2 {limit}",
            f"SELECT id {rows} AND (id % 3 = 0 OR id IN (SELECT size * 7 FROM entries)) "
            f"ORDER BY {key}, id {limit}",
            f"SELECT id {rows} AND {self.random.choice(['', 'NOT'])} EXISTS ("
            f"SELECT FROM entries b JOIN entries c ON c.id = b.id + 1 "
            f"WHERE b.{first} = entries.{first} AND c.id % 150 = entries.id)",
            f"SELECT id {rows} AND {self.random.choice(['', 'NOT'])} EXISTS ("
            "SELECT FROM entries b WHERE b.id = entries.id + entries.owner AND NOT EXISTS ("
            "SELECT FROM entries c WHERE c.id = entries.id * entries.size))",
        ])

    def generate_case(self):
        parameters = None
        choice = self.random.random()
        if choice < 0.05:
            condition = "id / 50 = $1"
            parameters = [self.random.choice(["1", "2", "2", None])]
        elif choice < 0.1:
            condition = "($1::int IS NULL OR id = $1) AND label = coalesce($2, label)"
            parameters = [self.random.choice([None, self.generate_parameter(column)])
                          for column in ("id", "label")]
        elif choice < 0.2:
            condition = self.random.choice(["label LIKE $1", "label LIKE $1 AND id % 3 > 0"])
            parameters = [self.random.choice(PATTERNS)]
        elif choice < 0.4:
            condition = " OR ".join(self.generate_key_condition() for _ in range(2))
        elif choice < 0.55:
            condition = self.random.choice([
                "true", "id % 4 = 1", f"label ~ '{self.random.choice(EXPRESSIONS)}'",
                f"starts_with(label, '{self.random.choice(TEXTS)}')"])
        else:
            condition = self.generate_key_condition()
        statement = self.random.choice([
            f"SELECT * FROM entries WHERE {condition}",
            f"SELECT * FROM entries WHERE {condition} {self.generate_order()}",
            f"SELECT * FROM entries WHERE {condition} {self.generate_order()}",
            f"SELECT count(*) FROM entries WHERE {condition}",
            f"SELECT owner, count(*), max(size) FROM entries WHERE {condition} GROUP BY 1",
            f"SELECT n, id FROM generate_series(0, 3) n "
            f"LEFT JOIN entries ON size = n AND ({condition})",
            f"UPDATE entries SET size = (size + 1) % 6 WHERE {condition} RETURNING id",
            f"SELECT id FROM entries WHERE size = {self.random.randrange(6)} AND ({condition}) "
            f"ORDER BY id {self.random.choice(['', 'DESC'])} LIMIT 7",
        ])
        if self.random.random() < 0.5:
            if parameters is None and self.random.random() < 0.5:
                condition = "true"
            statement = self.generate_page(condition)
        return Case("", statement, parameters=parameters)
