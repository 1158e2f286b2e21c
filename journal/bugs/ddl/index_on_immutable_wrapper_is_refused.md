# CREATE INDEX gives 0A000 for an IMMUTABLE function whose body can depend on the session, such as a cast from text to date

Found at 3f5e11b6 by the model-run tests of the area `clients` (promise, plain use). The test's docstring has the promise, the symptom and the cause.

First fixed in part, see [index_on_formatting_wrapper_is_refused](index_on_formatting_wrapper_is_refused.md). A body that does depend on the session now gives 0A000 with the reason instead of 42P17.
Two ways to accept it were considered and not built. With the writer's settings, as in PostgreSQL, a DELETE could compute another key than the INSERT did, and leave the entry behind.
With default settings, '03/04/2026' would silently get another key than in a PostgreSQL with DMY, and 'today' a wrong one.

Fix: the index stores a [cast that refuses such input](index_refuses_ambiguous_date.md), under a new function ID of cluster version 5.

Test: `tests/regressions/ddl/index_on_immutable_wrapper_is_refused.py`.
