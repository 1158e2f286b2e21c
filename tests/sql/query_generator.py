"""Generates random tables and queries whose results are fully determined.

The queries avoid errors (overflow, division by zero), because whether a row reaches a failing
expression depends on the plan. They also avoid ties that would expose the order of rows, and equal
numerics of different scales in one column.
"""

import itertools
import random
import re

TYPES = ["int", "numeric", "text", "date"]
COLUMNS = {
    "id": "int",
    "owner": "int",
    "size": "int",
    "amount": "numeric",
    "label": "text",
    "day": "date",
}
# Distributed by the key, by a column that is not unique, by text, and without a key.
TABLES = {
    "accounts": ("PRIMARY KEY (id)", "id"),
    "entries": ("PRIMARY KEY (owner, id)", "owner"),
    "merchants": ("UNIQUE (id)", "label"),
    "events": ("CHECK (id > 0)", "size"),
}
INDEXES = [
    "accounts (owner)",
    "entries (size DESC, label)",
    "merchants (day) WHERE size > 1",
    "events (amount)",
    "accounts (size) WHERE owner >= 2 AND owner <> 6",
    "events (owner) WHERE id IN (1, 2, 3, 4, 5) OR label > 'a'",
]
# {int}, {bool} and so on are replaced by random expressions of that type.
TEMPLATES = {
    "int": [
        "({int} + {int})",
        "({int} - {int})",
        "({int} % 3)",
        "({int} / 2)",
        "abs({int})",
        "length({text})",
        "({date} - {date})",
        "({bool})::int",
        "width_bucket({numeric}, ARRAY[0, 2, 5])",
    ],
    "numeric": [
        "({numeric} + {numeric})",
        "({numeric} * {int})",
        "round({numeric} / 3, 2)",
        "({int})::numeric(30, 2)",
        "(- {numeric})",
    ],
    "text": [
        "({text} || {text})",
        "upper({text})",
        "left({text}, 1)",
        "({int})::text",
        "to_char({date}, 'Dy')",
        "to_char({numeric}, 'FM990.9MI')",
        "({int} || {text})",
        "regexp_replace({text}, '[[:lower:]]', '')",
    ],
    "date": ["({date} + 1)", "date_trunc('week', {date})::date"],
    "bool": [
        "({bool} AND {bool})",
        "({bool} OR {bool})",
        "(NOT {bool})",
        "({bool} IS NOT TRUE)",
        "({text} LIKE 'a%')",
        "({int} < {numeric})",
        "({text} ~<~ {text})",
        "({date} <= {date} + interval '1 day')",
        "(({int}, {text}) > ({int}, {text}))",
    ],
}
GENERIC_TEMPLATES = [
    "coalesce({T}, {T})",
    "nullif({T}, {T})",
    "greatest({T}, {T})",
    "CASE WHEN {bool} THEN {T} ELSE {T} END",
]
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
AGGREGATES = {
    "int": ["count(*)", "count({text})", "count(DISTINCT {int})", "sum({int})", "min({int})"],
    "numeric": ["sum({numeric})", "max({numeric})", "sum(DISTINCT {numeric})"],
    "text": ["min({text})", "max({text})"],
    "date": ["min({date})", "max({date})"],
}
JOINS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
SET_OPERATIONS = ["UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]


# Each reads {rows}, whose columns are c0 (an integer), c1 and c2, and yields columns like those.
WRAPPERS = [
    "SELECT DISTINCT ON (c1) generate_series(0, c0 % 3) AS c0, c1, c2 FROM {rows} {alias}"
    " ORDER BY c1, c2, {alias}.c0",
    "SELECT DISTINCT ON (c0) c0, unnest(ARRAY[c1, NULL]) AS c1, c2 FROM {rows} {alias}"
    " ORDER BY 1, 2, 3",
    "SELECT v.* FROM {rows} {alias}, LATERAL (VALUES ({alias}.*), (1, c1, c2)) v(c0, c1, c2)",
    "SELECT length(to_json({alias})::text) AS c0, c1, c2 FROM {rows} {alias}(renamed)",
    "WITH RECURSIVE r AS (SELECT c0::int % 9 AS c0, c1, c2 FROM {rows} {alias}"
    " UNION (WITH last AS (TABLE r) SELECT c0 + 2, c1, c2 FROM last WHERE c0 < 4)) TABLE r",
]


class QueryGenerator:
    """A scope is a list of (column reference, type)."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.alias_numbers = itertools.count()

    def is_chosen(self, probability):
        return self.random.random() < probability

    def generate_literal(self, type_name, null_probability=0.05):
        if self.is_chosen(null_probability):
            return f"NULL::{type_name}"
        number = self.random.randint(0, 7)
        return {
            "int": str(number),
            "numeric": f"({number * 1.25 - 2:.2f})",
            "text": f"'{['', 'a', 'ab', 'b', 'B', 'a b', '1', 'é'][number]}'::text",
            "date": f"date '2024-01-0{number + 1}'",
        }[type_name]

    def generate_setup(self):
        for table, (constraint, distribution) in TABLES.items():
            yield (
                f"CREATE TABLE {table} (id int, owner bigint, size smallint, amount numeric(8, 2),"
                f" label varchar(8), day date, {constraint}) DISTRIBUTE BY HASH ({distribution})"
            )
            rows = [
                ", ".join(
                    [str(row_id)]
                    + [
                        self.generate_literal(type_name, 0 if column in constraint else 0.15)
                        for column, type_name in list(COLUMNS.items())[1:]
                    ]
                )
                for row_id in self.random.sample(range(1, 16), self.random.randint(6, 14))
            ]
            yield f"INSERT INTO {table} VALUES ({'), ('.join(rows)})"
        for index in INDEXES:
            yield f"CREATE INDEX ON {index}"

    def choose_column(self, scope, type_name):
        columns = [name for name, column_type in scope if column_type == type_name]
        return self.random.choice(columns) if columns else self.generate_literal(type_name)

    def fill_template(self, template, scope, depth):
        head, *parts = template.split("{")
        for part in parts:
            type_name, text = part.split("}")
            head += self.generate_expression(scope, type_name, depth) + text
        return head

    def generate_expression(self, scope, type_name, depth):
        if type_name == "bool":
            return self.generate_predicate(scope, depth)
        if depth <= 0 or self.is_chosen(0.5):
            return (
                self.choose_column(scope, type_name)
                if self.is_chosen(0.8)
                else self.generate_literal(type_name)
            )
        if depth >= 2 and self.is_chosen(0.2):
            source, inner_scope = self.generate_joined_tables()
            aggregate = self.generate_aggregate(inner_scope, type_name)
            return (
                f"(SELECT {aggregate} FROM {source} WHERE {self.generate_link(inner_scope, scope)})"
            )
        template = self.random.choice(TEMPLATES[type_name] + GENERIC_TEMPLATES)
        return self.fill_template(template.replace("{T}", f"{{{type_name}}}"), scope, depth - 1)

    def generate_aggregate(self, scope, type_name):
        # An aggregate of outer columns alone would belong to the outer query.
        aggregate = self.fill_template(self.random.choice(AGGREGATES[type_name]), scope, 1)
        if self.is_chosen(0.15):
            aggregate += f" FILTER (WHERE {self.generate_predicate(scope, 0)})"
        return aggregate

    def generate_outer_aggregate(self, scope, type_name):
        """Returns a subquery with an aggregate that belongs to the query of `scope`."""
        source, inner_scope = self.generate_source([], 0)
        rows = f"FROM {source} WHERE {self.generate_link(inner_scope, scope)}"
        column = self.choose_column(scope, type_name)
        aggregate = self.random.choice(
            [
                f"min((SELECT {column}))",
                f"max((SELECT max({self.choose_column(inner_scope, type_name)}) {rows}))",
                f"max({column}) FILTER (WHERE EXISTS (SELECT {rows}))",
            ]
        )
        return f"(SELECT {aggregate})"

    def generate_grouping(self, scope):
        """Returns a GROUP BY clause, and the scope of the expressions above it."""
        keys = self.random.sample(scope, self.random.randint(0, 2))
        group_scope = list(keys)
        for type_name in TYPES:
            is_outer = self.is_chosen(0.15)
            generate = self.generate_outer_aggregate if is_outer else self.generate_aggregate
            group_scope.append((generate(scope, type_name), type_name))
        if not keys:
            return "", group_scope
        items = names = ", ".join(name for name, _ in keys)
        if self.is_chosen(0.35):
            first, last = keys[0][0], keys[-1][0]
            items = self.random.choice(
                [
                    f"ROLLUP ({names})",
                    f"CUBE ({names})",
                    f"{first}, ROLLUP ({last})",
                    f"GROUPING SETS (({first}), ({last}), ({names}))",
                ]
            )
            mask = self.random.choice(["grouping({})", "(SELECT grouping({}))"])
            group_scope.append((mask.format(names), "int"))
        return f" GROUP BY {items}", group_scope

    def generate_link(self, scope, other_scope):
        """Returns an equality between a column of each scope, often of distribution columns."""
        shared_types = {name for _, name in scope} & {name for _, name in other_scope}
        type_name = self.random.choice(
            [name for name in ["int"] * 4 + TYPES if name in shared_types]
        )
        return (
            f"{self.choose_column(scope, type_name)} = {self.choose_column(other_scope, type_name)}"
        )

    def generate_predicate(self, scope, depth):
        type_name = self.random.choice(["int"] + TYPES)
        operand = self.generate_expression(scope, type_name, depth - 1)
        comparison = self.random.choice(COMPARISONS)
        negation = self.random.choice(["", "NOT "])
        if depth >= 2 and self.is_chosen(0.35):
            outer_scope = scope if self.is_chosen(0.6) else []
            subquery = self.generate_select(outer_scope, [type_name], depth - 2)
            return self.random.choice(
                [
                    f"({negation}EXISTS ({subquery}))",
                    f"({operand} {negation}IN ({subquery}))",
                    f"({operand} {comparison} {self.random.choice(['ANY', 'ALL'])} ({subquery}))",
                ]
            )
        if depth >= 2 and self.is_chosen(0.2):
            return self.generate_nested_exists(scope, depth)
        if depth >= 1 and self.is_chosen(0.5):
            return self.fill_template(self.random.choice(TEMPLATES["bool"]), scope, depth - 1)
        first, second = self.generate_literal(type_name), self.generate_literal(type_name)
        other = self.generate_expression(scope, type_name, depth - 1)
        return "({} {})".format(
            operand,
            self.random.choice(
                [
                    f"{comparison} {first}",
                    f"{comparison} {first}",
                    f"{comparison} {other}",
                    f"IS {negation}NULL",
                    f"{negation}IN ({first}, {second})",
                    f"{negation}BETWEEN {first} AND {second}",
                    f"IS {negation}DISTINCT FROM {other}",
                ]
            ),
        )

    def generate_nested_exists(self, scope, level_count):
        """Each level may be correlated with any level above it."""
        source, inner_scope = self.generate_joined_tables()
        condition = self.generate_link(inner_scope, scope)
        if level_count > 1:
            nested = self.generate_nested_exists(scope + inner_scope, level_count - 1)
            condition += f" {self.random.choice(['AND', 'AND', 'OR'])} {nested}"
        return f"({'NOT ' * self.is_chosen(0.4)}EXISTS (SELECT FROM {source} WHERE {condition}))"

    def generate_source(self, outer_scope, depth):
        """Returns a table or a derived table, and its scope."""
        alias = f"t{next(self.alias_numbers)}"
        if depth <= 0 or self.is_chosen(0.65):
            return f"{self.random.choice(list(TABLES))} {alias}", [
                (f"{alias}.{name}", type_name) for name, type_name in COLUMNS.items()
            ]
        types = ["int"] + self.random.choices(TYPES, k=2)
        query = self.generate_query(outer_scope, types, depth - 1)
        if self.is_chosen(0.3):
            query = self.random.choice(WRAPPERS).format(rows=f"({query})", alias=f"{alias}_rows")
        if self.is_chosen(0.15):
            query = f"WITH w AS {'MATERIALIZED ' * self.is_chosen(0.5)}({query}) TABLE w"
            query += " UNION ALL TABLE w" * self.is_chosen(0.5)
        return (
            f"({query}) {alias}",
            [(f"{alias}.c{index}", type_name) for index, type_name in enumerate(types)],
        )

    def generate_joined_tables(self):
        """Returns a table or an inner join of tables, and its scope."""
        text, scope = self.generate_source([], 0)
        for _ in range(self.random.choice([0, 0, 0, 1, 1, 2])):
            source, added_scope = self.generate_source([], 0)
            text += f" JOIN {source} ON {self.generate_link(scope, added_scope)}"
            scope = scope + added_scope
        return text, scope

    def generate_from(self, outer_scope, depth):
        text, scope = self.generate_source(outer_scope, depth)
        for _ in range(self.random.choice([0, 0, 1, 1, 2] if depth > 0 else [0, 0, 0, 1])):
            join = self.random.choice(JOINS)
            is_lateral = join in ("JOIN", "LEFT JOIN") and self.is_chosen(0.3)
            source, added_scope = self.generate_source(
                outer_scope + (scope if is_lateral else []), depth
            )
            condition = self.generate_link(scope, added_scope)
            scope = scope + added_scope
            if self.is_chosen(0.4):
                connective = "OR" if join != "FULL JOIN" and self.is_chosen(0.2) else "AND"
                condition += f" {connective} {self.generate_predicate(scope, 1)}"
            text += (
                f" {join} {'LATERAL ' * (is_lateral and source[0] == '(')}{source} ON {condition}"
            )
        return text, scope

    def generate_window(self, scope, type_name):
        """Peers get equal results from each of these, so their order is irrelevant."""
        functions = [name for name in AGGREGATES[type_name] if "DISTINCT" not in name]
        function = self.fill_template(
            self.random.choice(functions + ["rank()", "dense_rank()"] * (type_name == "int")),
            scope,
            0,
        )
        partition = f"PARTITION BY {self.random.choice(scope)[0]}" * self.is_chosen(0.7)
        order = ""
        if self.is_chosen(0.7):
            key, key_type = self.random.choice(scope)
            order = f"ORDER BY {key}{self.generate_direction()} {self.generate_frame(key_type)}"
        return f"{function} OVER ({partition} {order})"

    def generate_frame(self, key_type):
        if self.is_chosen(0.4):
            return ""
        mode = "GROUPS" if key_type == "text" or self.is_chosen(0.3) else "RANGE"
        offsets = ["0", "1", "3"]
        if mode == "RANGE":
            offsets = {
                "int": [*offsets, "9223372036854775807"],
                "numeric": [*offsets, "1.25", "'Infinity'"],
                "date": ["'0'", "'36 hours'", "'3 days'"],
            }[key_type]
        sides = sorted(self.random.choices(["PRECEDING", "FOLLOWING"], k=2), reverse=True)
        start, end = (f"{self.random.choice(offsets)} {side}" for side in sides)
        exclusion = self.random.choice(["NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"])
        return f"{mode} BETWEEN {start} AND {end} EXCLUDE {exclusion}"

    def generate_direction(self):
        return self.random.choice(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])

    def generate_select(self, outer_scope, types, depth):
        source, scope = self.generate_from(outer_scope, depth)
        conditions = [
            self.generate_predicate(scope + outer_scope, depth)
            for _ in range(self.random.choice([0, 0, 1]))
        ]
        if outer_scope and self.is_chosen(0.7):
            conditions.append(self.generate_link(scope, outer_scope))
        suffix = f" WHERE {' AND '.join(conditions)}" if conditions else ""
        if self.is_chosen(0.3):
            grouping, group_scope = self.generate_grouping(scope)
            outputs = [self.generate_expression(group_scope, type_name, 1) for type_name in types]
            suffix += grouping
            suffix += f" HAVING {self.generate_predicate(group_scope, 0)}" * self.is_chosen(0.3)
        else:
            outputs = [
                self.generate_window(scope, type_name)
                if self.is_chosen(0.07)
                else self.generate_expression(scope + outer_scope, type_name, depth)
                for type_name in types
            ]
        columns = ", ".join(f"{output} AS c{index}" for index, output in enumerate(outputs))
        return f"SELECT {'DISTINCT ' * self.is_chosen(0.15)}{columns} FROM {source}{suffix}"

    def generate_query(self, outer_scope, types, depth):
        query = self.generate_select(outer_scope, types, depth)
        if self.is_chosen(0.15):
            operation = self.random.choice(SET_OPERATIONS)
            query += f" {operation} {self.generate_select(outer_scope, types, depth - 1)}"
        if self.is_chosen(0.3):
            positions = self.random.sample(range(1, len(types) + 1), len(types))
            query += " ORDER BY " + ", ".join(
                f"{position}{self.generate_direction()}" for position in positions
            )
            query += (
                f" LIMIT {self.random.randint(0, 9)} OFFSET {self.random.choice([0, 0, 2])}"
                * self.is_chosen(0.6)
            )
        return query

    def generate_bounded_value(self, scope, column):
        """Returns an expression that fits the column."""
        value = self.generate_expression(scope, COLUMNS[column], 2)
        return {
            "int": f"abs({value}) % 8",
            "numeric": f"{value} % 10",
            "text": f"left({value}, 3)",
            "date": value,
        }[COLUMNS[column]]

    def generate_write(self):
        """Rows may move between shards. No constraint depends on the order of the rows."""
        table = self.random.choice(list(TABLES))
        scope = [(f"target.{name}", type_name) for name, type_name in COLUMNS.items()]
        kind = self.random.choice(["INSERT", "UPDATE", "DELETE"])
        source, source_scope = self.generate_source([], 1)
        if kind == "INSERT":
            values = ", ".join(
                self.generate_bounded_value(source_scope, column) for column in COLUMNS
            )
            rows = f"SELECT {values} FROM {source}"
            names = ", ".join(COLUMNS)
            statement = (
                f"INSERT INTO {table} AS target SELECT DISTINCT ON (id) * FROM ({rows}) s({names})"
                f" WHERE id > 0 AND owner IS NOT NULL ORDER BY {names}"
            )
            key = re.search(r"(?:KEY|UNIQUE) (.*)", TABLES[table][0])
            if key and self.is_chosen(0.6):
                column = self.random.choice(["size", "label"])
                statement += (
                    f" ON CONFLICT {key[1]} DO UPDATE SET {column} = excluded.{column}"
                    f" WHERE {self.generate_predicate(scope, 1)}"
                )
            elif self.is_chosen(0.7):
                statement += " ON CONFLICT DO NOTHING"
            return f"WITH written AS ({statement} RETURNING *) SELECT * FROM written"
        condition = self.generate_predicate(scope, 2)
        joined = ""
        if self.is_chosen(0.4):
            joined = f" {'FROM' if kind == 'UPDATE' else 'USING'} {source}"
            condition += f" AND {self.generate_link(scope, source_scope)}"
        if kind == "DELETE":
            return f"DELETE FROM {table} target{joined} WHERE {condition} RETURNING target.*"
        columns = self.random.sample([name for name in COLUMNS if name not in TABLES[table][0]], 2)
        assignments = ", ".join(
            f"{name} = {self.generate_bounded_value(scope, name)}" for name in columns
        )
        return (
            f"UPDATE {table} target SET {assignments}{joined} WHERE {condition} RETURNING target.*"
        )

    def generate_statements(self):
        """Returns a query, or a transaction that writes, reads and rolls back."""
        self.alias_numbers = itertools.count()
        if self.is_chosen(0.9):
            return [self.generate_read()]
        writes = [self.generate_write() for _ in range(2)]
        scans = [f"TABLE {table}" for table in TABLES]
        return ["BEGIN", *writes, self.generate_read(), " UNION ALL ".join(scans), "ROLLBACK"]

    def generate_read(self):
        return self.generate_query(
            [], self.random.choices(TYPES, k=self.random.randint(1, 3)), self.random.randint(1, 3)
        )
