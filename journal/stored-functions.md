# Functions, procedures and triggers

## Problem

Ledgers for PostgreSQL keep their rules in functions and triggers. A call is also the only way for a driver without pipelines to send a whole transaction.
[The module's README](../src/sql/routine/README.md) has the invariants. Only the chosen options were built, so the others have no numbers.

## The parser

`pg_query_parse_plpgsql()` of libpg_query 15-4.0.0 has no catalog, and takes every type for a scalar. Of six valid bodies it rejected four: an assignment to a field of a row type, the same with `%ROWTYPE`,
`$1 := 1`, and `RETURN NEXT` with OUT parameters. So the parser is our own, over the library's lexer. SQL and expressions still go through its grammar.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A call in a plan | A waiting built-in function with the routine's ID as an argument. The planner already keeps those on the coordinator and counts their calls | A new expression kind, which every rewrite would have to learn |
| A set | One array, which a built-in function scans. No operator changed, but it cannot spill | A waiting generator |
| Variables | Parameters, with a plan for each list of types | Rewriting the text, which cannot tell a column from a variable |
| `CALL` and `DO` | Queries, so parameters, Describe and retries needed no code | Utility statements |
| Row types | `record`, whose values have their fields. The relation's ID stands for the type | Composite types in `Type`, which `CREATE TYPE AS` will need |
| A nested write to the caller's table | Refused. The caller goes on under an older command ID | PostgreSQL's check of each row, 27000, which belongs in the data node's write |
| `FOR` over a query | Read whole into a buffer that spills, so the body has no enclosing statement | A cursor |
| A call within a READ COMMITTED write | Part of that write's run | Nested runs: the outer one could not be validated under one snapshot |
| `WHEN OTHERS` and 0A000 | Not caught | Catching it, which would turn a missing feature into another result |

The `DO` block that only ignores `duplicate_object` is still parsed as DDL, because only DDL that is alone in its statement can run online.

## Mistakes that tests found

- A caught error was returned as a `Result`, whose constructor took it for a failure. No handler ever ran.
- A restore binds every view as text of an earlier release, from which routines had been hidden.
