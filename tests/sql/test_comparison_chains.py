"""A long chain of comparisons with constants is planned as one array comparison."""

import pytest

TABLE = """
CREATE TABLE chained (id bigint PRIMARY KEY, amount numeric(6, 1), label varchar(9), code char(4));
INSERT INTO chained SELECT g, nullif(g % 90, 7) * 0.5, nullif(g % 70, 3), nullif(g % 60, 5)
FROM generate_series(1, 200) g
"""
TERMS = [
    "id {operator} {value}",
    "{value} {operator} id",
    "id {operator} {value} * 0.5",
    "id {operator} nullif({value}, 40)",
    "amount {operator} {value}",
    "label {operator} '{value}'",
    "code {operator} '{value} '",
    "lower(label) {operator} '{value}'",
]


@pytest.mark.parametrize(
    ("connective", "operator", "quantifier"), [("OR", "=", "ANY"), ("AND", "<>", "ALL")]
)
@pytest.mark.parametrize("term", TERMS)
def test_chain_is_merged_and_matches_postgresql(
    connection, postgresql_connection, term, connective, operator, quantifier
):
    for server in (connection, postgresql_connection):
        server.execute("DROP TABLE IF EXISTS chained")
        server.execute(TABLE)
    terms = [term.format(operator=operator, value=value) for value in range(2, 100, 2)]
    chain = f" {connective} ".join(terms)
    mixed_chain = f" {connective} ".join([f"id {operator} 151", "id > 9", chain, "amount < 30"])
    for condition in (chain, f"NOT ({chain})", f"({chain}) IS NULL", mixed_chain):
        query = f"SELECT id FROM chained WHERE {condition} ORDER BY id"
        expected = postgresql_connection.execute(query).fetchall()
        assert connection.execute(query).fetchall() == expected
    plan = str(connection.execute(f"EXPLAIN SELECT id FROM chained WHERE {chain}").fetchall())
    assert quantifier in plan
    assert f" {connective} " not in plan
