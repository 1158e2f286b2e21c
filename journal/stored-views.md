# Views as resolved trees

## Problem

A view was its text, with relation IDs by text offset. Each use parsed and bound it under the current rules, so a fix of the parser or the
binder changed existing views, or broke them: `a[1:2][1]`, date literals, `NULLIF`. Each such case got a flag in the binder. Renames patched
literals in the text, and dumps patched tokens to hide later columns, which failed for a join's alias, `TABLE` and NATURAL JOIN.

## Options

Only the last was built, so there are no numbers for the others.

| Stored form | Why not |
|---|---|
| The logical plan | It has lost the clauses, so nothing can print it, and plan nodes would be frozen. |
| Clauses with `Expression` trees, as checks have | `Expression` has no COLLATE, subquery, aggregate or whole row, and it inlines domain constraints. Whole rows and constraints must follow ALTER. The binder would have to be split in two. |
| Canonical text | Renames would still patch it, and literals would still be parsed again. |
| The AST with resolved nodes | Chosen. |

The binder records its decisions, and a separate pass writes them into the tree. That pass repeats until the tree stops changing, which also proves
that the stored tree binds. The costs: the AST of queries is now a stored format, and a reader still derives types. Operands have casts and
function calls have their overload's ID, so that derivation has no choice there. It does have one for the common type of IN, BETWEEN, VALUES and set
operations, and for an operator whose operand needs only a relabeling, such as `varchar` to `text`. A cast there would hide the expression from an index.

## Printing

PostgreSQL keeps USING and the aliases of joins, and so must invent column aliases. Here each column is printed as that of its base item, and USING as ON.
A whole row of a join, or of a subquery whose duplicate names are referenced, becomes a LATERAL subquery with those names, or a scalar one under GROUP BY.

## Earlier releases

`text_views.cc` parses the text, applies the recorded IDs, and then alternates binding with the rewriting of one node, so the binder has no rule of an
earlier release for views. One node per binding, because a cast for an inner `NULLIF` changes what the outer one needs. `uses_legacy_nullif_` and
`uses_legacy_in_` remain, but only for the inference of released indexes by ON CONFLICT.

## Measurements

Single runs on a loaded machine. For 250 queries, a view and the same query as a subquery had the same plan nodes. CREATE VIEW with 100,000 literals took
2.05 s, against 1.92 s in 67159d07. After an upgrade with 3,487 views, among them two chains of about 240, reading the top of a chain took 0.22 s before the conversion
was stored, and 0.04 s after it. A scan of `pg_views` took 29 s before and 0.05 s after, since each text view converts its whole chain again.
That concerns only statements that start in a coordinator's first seconds.

## Mistakes that tests found

- Clearing the name of a resolved type left `SELECT 'a'::t` with an empty column name.
- The rule for an output's domain knew `ColumnReference` but not `RangeColumn`, so `CREATE TABLE AS` from a view lost domains.
- A view that named an index in a literal survived the removal of that index with its table or column, and then showed an OID.
