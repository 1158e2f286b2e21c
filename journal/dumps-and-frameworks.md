# pg_dump and frameworks

`pg_dump` failed at its first catalog query, and ActiveRecord and Sequelize could not connect. The method was to log what each tool
sends to PostgreSQL 15, supply it through the ordinary binder, and require the same output from both servers.

## The distribution in a dump

One dump must load into PostgreSQL, which has no `DISTRIBUTE BY`, and into Snapshard, where losing it would turn local joins into
remote ones without any error. `pg_dump` is unmodified, so the clause has to be in something that it already prints.

| Option | Result |
|---|---|
| The table option `distribute_by`, which `\d+` showed | It becomes `WITH (distribute_by=...)`, which PostgreSQL refuses |
| That option, hidden when `application_name` is `pg_dump` | The distribution is lost, and `PGAPPNAME` changes the catalog |
| A security label | The intended mechanism, but PostgreSQL refuses an unknown provider unless the user passes `--no-security-labels` |
| A marker constraint or comment | Migration generators would try to drop it |
| A column option followed by an SQL comment (chosen) | `pg_dump` copies `attoptions` verbatim, and `n_distinct=0` is PostgreSQL's default |

Only the last was built, and the option's [value](strict-input.md#the-distribution-in-a-dump) has since replaced the comment. Its costs: a comment has a meaning in one statement, the distribution does not survive a round trip through
PostgreSQL, and `\d+` no longer shows it, for which there is now `snapshard_distribution`.

## What the comparison found

Loading without an error proves little. Comparing the loaded database with one that PostgreSQL built from the same statements found
that `pg_get_viewdef` lost the names of `CREATE VIEW v (a, b)`, because it printed the query as written. It now binds the query, and wraps
it in a subquery with aliases if the names differ. Comparing the dump of a restored cluster found that the first version of the column option
left a replicated table hashed.

A view that groups by a primary key must be created after that key, which `pg_dump` adds last. The catalog does not record that use, so
`pg_depend` lists it for every view whose text contains `group`. A false positive only moves the view to the end of the dump.

## IntervalStyle

ActiveRecord sets `iso_8601` when it connects. Applying it only to result columns was the smallest change, but `term::text` would then
ignore it. So the cast is stable now. Indexes and backups of format 1 may contain that cast, so refusing it in an index was not an
option. Stored keys use an immutable version with the default style. The cost is that a query's cast no longer matches such an index.

## DO

Sequelize creates each enum in `DO 'BEGIN ...; EXCEPTION WHEN duplicate_object THEN null; END'`. That form, around one DDL statement,
needs no interpreter: the statement is tried on a copy of the catalog. Every other block is refused.

## Beyond the tests

The tests use Debian's versions. In one run each, Django 6.0.3 (with `condition=` for `check=`) and SQLAlchemy 2.1.4 with Alembic 1.18.4 also
printed the same as on PostgreSQL. `pg_dump --jobs=3` finished. `pg_restore --jobs=4` reported six errors, because any two concurrent transactions
with DDL conflict. After `setval(s, n, false)` with `n` less than one increment from the minimum, a sequence read as its start value, so a
dump moved it; it now reads as `n`.

## A wrong guess

Three-part `regclass` names seemed to lose their schema in the code that reads the parsed name. They never reached it: the parser refused them first.
