# The system catalog

Drivers and tools read `pg_catalog` with long, version-specific queries: psql sends about ten for one `\d`. Recognizing those
queries by their text would break with the next client release, so they go through the ordinary binder and executor, over
tables that are computed from the statement's catalog.

Storing the system tables as replicated tables was considered and not built. Every DDL statement would have had to update
them on every group, and they could have disagreed with the real catalog in the manager.

The price of computing them is that a filter does not shorten a scan. With 1,000 tables of 18 columns, each with a key, a
unique index and a foreign key, in ms for one `psql -c` including its start and connection (best of three, on a heavily loaded
machine):

| Command | Snapshard | PostgreSQL 15 |
|---|---|---|
| `\dt` | 100 | 91 |
| `\d table` | 287 | 78 |
| `information_schema.columns`, all rows | 239 | 278 |
| `information_schema.columns`, one table | 282 | 76 |

That is acceptable for a person at a prompt. A tool that reflects every table one at a time does quadratic work; passing an
equality on the relation's OID down to the row writer would fix that, and has not been done.

Two shortcuts held up. A `pg_node_tree` holds the expression's SQL text, so `pg_get_expr` only returns it. And a table has
all of PostgreSQL's columns, most of them constants, because a client's query fails to bind if even one is missing.

The tests run each client program against PostgreSQL too and compare the output, instead of listing expected lines. Their
first run found one fault: `pg_roles.rolvaliduntil` defaulted to 0 instead of NULL, so `\du` showed every password as expired
in 2000. It also showed that `\dd` needs the system column `tableoid`, which does not exist; that command was dropped from
the tests and documented as unsupported.
