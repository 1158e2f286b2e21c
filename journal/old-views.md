# Views of 0.1.0, and the objects that literals name

## Problem

A view is stored as text, so a stricter binder breaks it. The [audit](wrong-answer-audit.md) listed five kinds that failed on a read and that a restore
omitted, with their dependents and grants. It was worse than listed: a backup binds every view, so one such view made the upgraded cluster
impossible to back up.

## Forms that PostgreSQL accepts

| Form | Now |
|---|---|
| `GROUPING` beside two equal keys | It reads the first of them in `GROUP BY` |
| A direct argument that reads a key of grouping sets | It gets the key's expression, which is `NULL` outside the key's sets |
| A field of a whole row, after its column was renamed | The view's own names of the columns come first |

The first version of the last one kept the view's names per column. A subquery's alias shares its column with the table, so `(x).b` over `SELECT a AS b` broke
in every view. The archive of 0.1.0 caught that. The names now belong to the whole-row reference.

A recursive reference in a nested `WITH` query that a subquery reads is still refused. Such a view is kept like an invalid one.

## Forms that PostgreSQL rejects

| Option | Verdict |
|---|---|
| Store the text unbound | A backup of 0.1.0 has no column types, and without references nothing blocks a `DROP` or follows a rename. Not built |
| Keep evaluating them as 0.1.0 did | Keeps wrong answers. Not built |
| **A binder mode that ignores those errors, and whose plan is never run** | Chosen. It is four conditions, and yields the columns and references of 0.1.0 |

`check_function_bodies = off` turns the mode on, because `pg_dump` sets that already. An unknown further kind is still omitted and reported.

## Literals

| Option | Verdict |
|---|---|
| Bind a literal by OID, like a relation's name | Enum labels and arrays would still need the replacement of text, so there would be two mechanisms. Not built |
| **Keep the qualified text, and store the IDs as dependencies** | Chosen. Views and defaults share one removal function |

0.1.0 did not record the creator's search path, so it is a guess: the view's schema, its owner's, `public`, the others. A read resolves such a view
anew, and the first DDL statement of any kind stores the result before it can drop or hide anything. A restore creates views under an empty search path, so the same rule
applies. Setting that path for the whole restore was wrong: it changed the text of a `regclass` in the stored rows of the round-trip test.

In a check or an index, a `regtype` literal of a user type is now refused like a `regclass` one. It had kept the name and OID of its creation.
