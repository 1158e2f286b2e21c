"""Generates a table with GIN indexes, and statements with the operators that they support."""

import json
import random

from case_file import Case

ROW_COUNT = 600
KEYS = ["a", "b", "c", "é", ""]
# As JSON text, because equal numbers differ in their scale.
SCALARS = ['"a"', '"b"', '"1"', '""', '"null"', "1", "1.0", "10", "1e1", "-0.5", "0", "-0.0",
           "true", "false", "null"]
ELEMENTS = {"numbers": ["1", "1.00", "2", "2.5", "3", "NaN", "7", "NULL"],
            "tags": ["a", "b", "c", "A", '""', "é", "NULL"]}


class ContainmentGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def generate_json(self, max_size, depth=0):
        choice = self.random.random()
        if choice < (0.1, 0.6, 1)[depth]:
            return self.random.choice(SCALARS)
        values = [self.generate_json(max_size, depth + 1)
                  for _ in range(self.random.randint(0, max_size))]
        if self.random.random() < 0.3:
            return f"[{', '.join(values)}]"
        members = (f"{json.dumps(self.random.choice(KEYS))}: {value}" for value in values)
        return f"{{{', '.join(members)}}}"

    def generate_text(self, column, max_size):
        """Returns the text of a value of `column`, or None."""
        if self.random.random() < 0.04:
            return None
        if column not in ELEMENTS:
            return self.generate_json(max_size)
        elements = self.random.choices(ELEMENTS[column], k=self.random.randint(0, max_size))
        return f"{{{','.join(elements)}}}"

    def generate_value(self, column, max_size=5):
        text = self.generate_text(column, max_size)
        return "NULL" if text is None else f"'{text}'"

    def generate_rows(self, ids):
        rows = (", ".join([str(row_id), *map(self.generate_value, ["body", "path", *ELEMENTS])])
                for row_id in ids)
        return f"INSERT INTO documents VALUES ({'), ('.join(rows)})"

    def generate_setup(self, is_partitioned):
        """Half of the rows precede the indexes."""
        key = "PRIMARY KEY" if self.random.random() < 0.75 else ""
        definition = (f"CREATE TABLE documents (id int {key}, body jsonb, path jsonb, "
                      "numbers numeric[], tags text[])")
        if is_partitioned:
            yield f"{definition} PARTITION BY RANGE (id)"
            yield "CREATE TABLE documents_1 PARTITION OF documents FOR VALUES FROM (99) TO (400)"
            yield "CREATE TABLE documents_other PARTITION OF documents DEFAULT"
        else:
            yield definition
        yield self.generate_rows(range(0, ROW_COUNT, 2))
        yield "CREATE INDEX by_body ON documents USING gin (body)"
        yield "CREATE INDEX by_path ON documents USING gin (path jsonb_path_ops)"
        yield "CREATE INDEX by_arrays ON documents USING gin (numbers, tags)"
        yield "CREATE INDEX by_member ON documents USING gin ((body -> 'a')) WHERE id % 2 = 0"
        yield self.generate_rows(range(1, ROW_COUNT, 2))

    def generate_test(self, parameters):
        """May append a value to `parameters`."""
        column = self.random.choice(["body", "body", "path", "(body -> 'a')", *ELEMENTS])
        operator = self.random.choice(["@>", "<@", "&&"] if column in ELEMENTS
                                      else ["@>", "@>", "@>", "<@", "?", "?|", "?&"])
        if operator == "?":
            text = self.random.choice([*KEYS, "1", None])
        else:
            text = self.generate_text("tags" if "?" in operator else column, 2)
        if self.random.random() < 0.3:
            parameters.append(text)
            operand = f"${len(parameters)}"
        else:
            operand = "NULL" if text is None else f"'{text}'"
        if "?" not in operator and self.random.random() < 0.3:
            return f"{operand} {operator} {column}"
        return f"{column} {operator} {operand}"

    def generate_case(self):
        parameters = []
        tests = [self.generate_test(parameters) for _ in range(self.random.choice([1, 1, 2]))]
        condition = self.random.choice([" AND ", " OR "]).join(tests)
        condition = f"({condition}){self.random.choice(['', ' AND id % 2 = 0', ' AND id > 399'])}"
        column = self.random.choice(["body", "path", *ELEMENTS])
        row_id = self.random.randrange(ROW_COUNT)
        statement = self.random.choice([
            f"SELECT id FROM documents WHERE {condition}",
            f"SELECT count(*) FROM documents WHERE {condition}",
            f"SELECT * FROM documents WHERE {condition} ORDER BY id LIMIT 20",
            f"SELECT id FROM documents WHERE {condition} ORDER BY id DESC LIMIT 150",
            f"SELECT id, (SELECT count(*) FROM documents b WHERE b.{column} @> a.{column}) "
            f"FROM documents a WHERE {condition} AND id % 40 = 0",
            f"UPDATE documents SET {column} = {self.generate_value(column)} "
            f"WHERE {condition} AND id % 9 = {row_id % 9} RETURNING id",
            f"UPDATE documents SET id = -1 - id WHERE {condition} AND id % 9 = 0 RETURNING id",
            f"DELETE FROM documents WHERE {condition} AND id % 50 = {row_id % 50} RETURNING id",
        ])
        return Case("", statement, parameters=parameters or None)
