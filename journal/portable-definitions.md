# Definitions that PostgreSQL refuses

Problem: `to_char` and the text of a date are immutable here, and only stable in PostgreSQL. It refused the dumped `CREATE TABLE` of such a generated column, and then the rows.
A check over two collations failed on each dumped row, and a view with another domain or collation than PostgreSQL derives stayed a placeholder.

New definitions now follow PostgreSQL. `test_immutability.py` compares every stored function and 420 casts; it found six functions that a list from memory lacked.

Restores must still accept released definitions:

- A new setting. Not built: released dumps would need editing.
- Chosen: `check_function_bodies = off`, which every output of `pg_dump` already sets.

A released generated column in a dump for PostgreSQL:

- An immutable wrapper function. Not built: Snapshard has no `CREATE FUNCTION`, so it could not load its own dump.
- A plain column. Not built: both targets would silently store NULL in new rows.
- Chosen: a plain column, and after the rows a `NOT VALID` check that it equals the expression. PostgreSQL then refuses a wrong value, and Snapshard restores the generated column.
  Only a session with the settings of `pg_dump` sees that form, because an ORM needs `attgenerated` to leave the column alone.

An index on such a function is still refused by PostgreSQL, after the rows have loaded.
