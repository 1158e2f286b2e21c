# FOR ALL TABLES and TABLES IN SCHEMA publish materialized views, so one REFRESH stops a PostgreSQL subscriber for good, and a new subscription fails

Found at 3f5e11b6 by the model-run tests of the area `feed` (hang, plain use). The test's docstring has the promise, the symptom and the cause.

Fix: `IsPublishable()` excludes materialized views, for the membership in a publication and for `pg_relation_is_publishable`. A view that an earlier release has marked as published is neither logged nor sent.

Test: `tests/regressions/change_feed/materialized_view_is_published.py`.
