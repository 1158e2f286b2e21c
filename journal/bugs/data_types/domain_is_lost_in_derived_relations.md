# A column of CREATE TABLE AS or of a view loses its domain, so the new table stores values that the domain forbids

Found by the model-run tests of the area `sql`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: Q1, D17 (docs/sql-types.md lists the difference under Enums and domains)
- Expected: 23514 for a negative amount; the view's column has the type positive_amount.
- Got: the row is stored; the type is integer.
- Cause: only a table's column records a domain (src/sql/ddl/table_creation.cc:65). src/sql/binder/bind_from.cc:199 and
  bind_expression.cc:301 give every expression the base type.
- Repeats: 2 of 2 runs; control 0 of 1.

Fix: an output that is a column reference or a cast carries its domain through subqueries, views and set operations. A column that an outer
join or a grouping set pads has the base type if its domain forbids NULL, so that every stored row satisfies its domain. Tables and views
of earlier releases keep the base type. `tests/sql/cases/domains.sql` has further cases.

Test: `tests/regressions/data_types/domain_is_lost_in_derived_relations.py`.
