"""A pipeline that ends with an error has committed its CREATE INDEX or ADD CONSTRAINT, if the failing message is a Parse.

Severity: promise
Trigger: plain use
Promise: G12, D1
Expected: the error rolls back the pipeline's implicit transaction, as in PostgreSQL 15.
Got: the index or the constraint exists after the error. So it does if a cancel gives 57014 to a pipelined COMMIT that follows the DDL.
Cause: Lookahead::IsCommitNext() (src/coordinator/session/protocol/lookahead.cc:12) skips Parse, Bind and Describe, which can fail. The
DDL thus counts as its transaction's only statement (statement/utility_statements.cc:308), and its online build commits by itself.
Repeats: 3 of 3 runs; control, with Bind and Execute after the Parse, 0 of 1.
"""

import support
from clients_support import SYNC, WireConnection, encode_parse, encode_statement, list_sqlstates

# The DDL, and the query that counts its objects.
CASES = [
    ("CREATE UNIQUE INDEX by_balance ON wallets (balance)", "SELECT count(*) FROM pg_class WHERE relname = 'by_balance'"),
    ("ALTER TABLE wallets ADD CONSTRAINT positive CHECK (balance > 0)", "SELECT count(*) FROM pg_constraint WHERE conname = 'positive'"),
]


def check_server(url, is_control):
    connection = WireConnection(url)
    connection.run_query("CREATE TABLE wallets (id int PRIMARY KEY, balance int)")
    encode_failing_query = encode_statement if is_control else encode_parse
    violations = []
    for statement, count_query in CASES:
        connection.send_bytes(encode_statement(statement) + encode_failing_query("SELECT missing FROM wallets") + SYNC)
        assert list_sqlstates(connection.read_until()) == ["42703"]
        if support.fetch_value(support.connect(url), count_query) != 0:
            violations.append(f"{statement} has committed, although its pipeline failed with 42703")
    connection.send_bytes(encode_statement("CREATE INDEX CONCURRENTLY ON wallets (balance)") + encode_parse("SELECT 1") + SYNC)
    return violations + [f"CREATE INDEX CONCURRENTLY failed with {sqlstate}" for sqlstate in list_sqlstates(connection.read_until())]


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        return check_server(cluster.urls[0], is_control)


support.run_reproduction(reproduce)
