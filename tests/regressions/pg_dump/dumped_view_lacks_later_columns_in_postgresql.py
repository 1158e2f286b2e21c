"""In PostgreSQL, a dumped view with both `*` and to_jsonb(t) lacks the columns that its table gained after CREATE VIEW.

Severity: wrong (docs/clients.md states this limit)
Trigger: plain use
Promise: C3
Expected: the view returns the same document in PostgreSQL 15, as it does after a restore into Snapshard.
Got: the dump loads without an error, and the document lacks the later column.
Cause: FormatViewQuery() (src/sql/binder/view_format.cc) replaces the table by a subquery with its original columns. Only Snapshard
  interprets the alias "whole row" in that subquery.
Repeats: 4 of 4 runs; control 0 of 1.
"""

import subprocess

import operator_support
import support
from operations_support import start_postgresql

QUERIES = [
    "SELECT *, to_jsonb(t) AS document FROM accounts t",
    "SELECT public.accounts.*, to_jsonb(accounts.*) FROM ONLY accounts",
    "SELECT *, to_jsonb(accounts) FROM accounts FULL JOIN cards USING (id)",
    "SELECT currency, to_jsonb(t) FROM accounts AS t LEFT JOIN cards ON t.id = cards.id",
    "SELECT number, to_jsonb(cards) FROM cards ORDER BY number",
    "SELECT t.*, count(*) FROM accounts t WHERE EXISTS (SELECT * FROM cards) GROUP BY t.id"]
ALTERATIONS = ["ALTER TABLE accounts ADD COLUMN currency text DEFAULT 'EUR'", "ALTER TABLE cards RENAME number TO digits"]


def read_views(url):
    return {query: operator_support.fetch_outcome(url, f"TABLE v{index} ORDER BY 1") for index, query in enumerate(QUERIES)}


def reproduce(is_control):
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "CREATE TABLE cards (id int, number int, currency text)",
            "INSERT INTO accounts VALUES (1, 100); INSERT INTO cards VALUES (1, 4, 'USD'), (2, 5, 'CHF')",
            *[f"CREATE VIEW v{index} AS {query}" for index, query in enumerate(QUERIES)],
            *([] if is_control else ALTERATIONS)])
        expected = read_views(cluster.urls[0])
        dump = operator_support.run_program("pg_dump", "--no-owner", cluster.urls[0]).stdout
    with start_postgresql(support.arguments.port + 50) as url:
        subprocess.run(["psql", "--no-psqlrc", url], input=dump, text=True, stdout=subprocess.DEVNULL)
        actual = read_views(url)
    return [f"in PostgreSQL, {query} returns {actual[query]}; expected {expected[query]}"
            for query in QUERIES if actual[query] != expected[query]]


support.run_reproduction(reproduce)
