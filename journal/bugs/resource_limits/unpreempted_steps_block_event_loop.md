# Several steps of a statement have no checkpoint, so they block an event loop for seconds and abort its other transactions

Found by the model-run tests of the area `stalls`. Line numbers are those of the tested commit.

- Severity: hang
- Trigger: plain use
- Promise: L14
- Expected: each statement has its result, while another session of the loop waits less than 1.5 s and an open transaction commits.
- Got: the other session waits 2 to 12 s, and the coordinator's manager session expires.
- Cause: only the first binding of a DDL statement's query reported work, and only once per view. RebindView(), pg_get_viewdef(), the
  arguments of EXECUTE, the text of EXPLAIN, the copies of set_config() and the parser reported none. PostgreSQL's lexer takes
  quadratic time for consecutive signs and comments.

Fix: every `StatementBinder` has a `BindingScope`, which turns `AddPlanningWork()` into a checkpoint and charges expanded views, so no caller has to ask for either.
The parser and the token scanner run a text above 32 KiB off the loop if their caller is a computation. `EXPLAIN` formats its text, and `EXECUTE` binds its arguments,
in a computation. `set_config()` reports the size of its copy. `CheckLexerCost()` gives 54001 for a text whose lexing would read over 16 MiB again.

The first symptom was `test_the_query_of_a_ddl_statement_is_limited` under AddressSanitizer. The scheduler was suspected, wrongly: `CREATE VIEW` binds its query
several times, and only the first call passed the charge on which `ExpandView()` made its checkpoint depend.

Cost: `pg_get_viewdef()` and DDL that binds stored views can get 53200. About 5,800 consecutive signs, or 2,900 comments without a space between them, are refused.

Test: `tests/regressions/resource_limits/unpreempted_steps_block_event_loop.py`.
