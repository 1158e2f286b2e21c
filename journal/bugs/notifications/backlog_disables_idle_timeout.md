# A backlog of notifications disables `idle_session_timeout`

Found at efc5bbce by a model-run tester of that commit (promise, rare use). It is a regression of the paced delivery of notifications. The test's docstring has the symptom and the cause.

Fix: the timeout runs during each wait for the client. It has no cost.

Test: `tests/regressions/notifications/backlog_disables_idle_timeout.py`.
