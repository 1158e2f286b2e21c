# Keys as indexes of a target list

Problem: `GROUP BY`, `ORDER BY` and windows each held copies of their key expressions. A constant or a parameter is a grouping key only as the output that `GROUP BY`
denotes, so the binder recognized it by its address, and retyped untyped parameters afterwards. Each fix broke another case, and one doubled a sum.
A second pass over the statement inferred parameter types, because the clauses were not bound in PostgreSQL's order.

Options:

- Replace a window's constant keys by the equal outputs after `GROUP BY`. Not built: the window would still type `$1` before `GROUP BY` compares it with an untyped output.
- Chosen: one list of targets, to which all keys refer by index, and PostgreSQL's order of clauses. The second pass is deleted.
  The cost is that equal window calls are recognized only after their definitions are bound, so the checks of `DISTINCT` and of ambiguous names run later.

Wrong guess: windows do not precede `LIMIT` in that order. `reused_parameters.sql` showed it.

Not imitated: PostgreSQL 15 omits the sort by a constant key even if a grouping set makes it NULL. Its `DISTINCT ON` then drops the total row, and a descending window has the wrong order.
