"""Generates tables with overlapping and cyclic foreign keys, and statements that fire them."""

import random

IDS = range(1, 6)
ACTIONS = ["cascade"] * 5 + ["set null", "set null", "set default", "restrict", "no action"]
ASSIGNMENTS = ["id = id + 10", "code = code + 10", "tenant = 2", "a = 3"]
COLUMNS = ["a", "b", "c"]


class ForeignKeyGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.tables = [f"t{index}" for index in range(self.random.randint(1, 4))]
        self.rows = {table: [self.generate_row(row_id) for row_id in IDS] for table in self.tables}
        self.keys = [
            self.generate_key(table) for table in self.tables
            for _ in range(self.random.randint(0 if table == "t0" else 1, 3))
        ]
        self.random.shuffle(self.keys)

    def generate_row(self, row_id):
        choose = self.random.choice
        references = [choose(["null", row_id, choose(IDS)]) for _ in COLUMNS]
        return f"({row_id}, {row_id}, 1, {', '.join(map(str, references))})"

    def generate_key(self, table):
        choose = self.random.choice
        column = choose(COLUMNS)
        columns, referenced = choose(
            [(column, "id"), (column, "id"), (column, "code"), (f"tenant, {column}", "tenant, id")]
        )
        return (f"alter table {table} add foreign key ({columns}) "
                f"references {choose(['t0', *self.tables])} ({referenced}) "
                f"on delete {choose(ACTIONS)} on update {choose(ACTIONS)} "
                + choose([""] * 7 + ["initially deferred"]))

    def generate_setup(self, order_seed=None):
        """Without order_seed, the rows are inserted in key order."""
        statements = [f"drop table if exists {', '.join(self.tables)} cascade"]
        order = random.Random(order_seed)
        for table, rows in self.rows.items():
            if order_seed is not None:
                rows = order.sample(rows, len(rows))
            statements += [
                f"create table {table} (id int primary key, code int unique, tenant int default 1, "
                "a int default 1, b int default 5, c int default 9, unique (tenant, id))",
                f"insert into {table} values {', '.join(rows)}",
            ]
        return "; ".join(statements + self.keys)

    def generate_validation(self, rows):
        """Returns statements that fail if rows, a result of generate_statement(), violate a key."""
        insertions = [
            f"insert into {table.decode()} values "
            f"({b', '.join(value or b'null' for value in values).decode()})"
            for table, *values in rows
        ]
        definitions = [
            statement for statement in self.generate_setup().split("; ")
            if statement.startswith(("drop", "create"))
        ]
        return "; ".join(definitions + insertions + self.keys)

    def generate_statement(self):
        """Returns a modification, followed by a query of all rows."""
        choose = self.random.choice
        table = choose(["t0", *self.tables])
        assignments = ", ".join(self.random.sample(ASSIGNMENTS, choose([1, 1, 2])))
        modification = choose([f"delete from {table}", f"update {table} set {assignments}"])
        row_ids = ", ".join(map(str, self.random.sample(IDS, self.random.randint(1, len(IDS)))))
        query = " union all ".join(f"select '{name}', * from {name}" for name in self.tables)
        return f"{modification} where id + 0 in ({row_ids}); set constraints all immediate; {query}"
