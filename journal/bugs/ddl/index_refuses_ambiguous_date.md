# An index on an IMMUTABLE function that casts text to a date could lose entries if it accepted text that depends on the session

A model-run test of the fix of [index_on_immutable_wrapper_is_refused](index_on_immutable_wrapper_is_refused.md). The test's docstring has the promise, the symptom and the cause.

Fix: the cast parses the text with each date order, two time zones and two times, and fails with 22007 unless the results are equal.
Cost: three parses for each key. PostgreSQL accepts the ambiguous text, and can then lose the entry.

Test: `tests/regressions/ddl/index_refuses_ambiguous_date.py`.
