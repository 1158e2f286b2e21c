# Enums and domains

Public billing schemas start with `CREATE TYPE ... AS ENUM` and `CREATE DOMAIN`. The obstacle was that types were a closed set: a `Type` was
8 bytes that needed no catalog, and data nodes have none. The options below were compared by reading the code that each would touch; only the chosen ones were built.

## An enum's values

| Representation | Verdict |
|---|---|
| The label as text | Sorts wrongly, and comparison, hashing and keys never see a type |
| An integer, printed through the type | The smallest, and `RENAME VALUE` is free. But a portal's result description, a held cursor and a prepared statement can each have an older version of the type than the value |
| **Rank and label, in the existing kind for `regclass`** | Chosen. It compares and is keyed as the rank, and prints without the type. A row is 5 bytes larger than with text, and `RENAME VALUE` is a rewrite |

Ranks start at 2^31 in steps of 2^21, and `ADD VALUE ... BEFORE` takes the midpoint, so no stored key ever changes.

Input still needs the labels, also on a data node. So a `Type` points to an interned version of its enum, and is encoded with it. Interned versions are never
freed: a reference count would have made every `Type` copy in the executor atomic. The limit of 1,000 labels bounds what one enum's history can occupy.
`ALTER TYPE` stores the dependent tables again, which also puts it under the rule and the locks of all other DDL.

## Domains

As a type of its own, a domain would have to be unwrapped in overload resolution, casts, key conditions and hashing. PostgreSQL itself sends clients the base type. So
a domain exists only on a column and in a cast, and its constraints are derived into the table's definition, where the one row check of every write path finds them.
The price is that `pg_typeof`, views and `CREATE TABLE AS` lose the domain.

A view keeps its text, and a type name in it would have been looked up on each use. A restore, which has another search path, would then fail. Type names
are therefore recorded by offset, as relation names are.
