"""A call of a user's function with the name make_interval gets the seven arguments of the built-in one, also if it names the schema.

Severity: needless failure
Trigger: rare use
Promise: Q1
Expected: app.make_interval(3) returns 3, as in PostgreSQL 15.
Got: 42883 for app.make_interval(integer, integer, integer, integer, integer, integer, integer).
Cause: BindArguments() in src/sql/binder/bind_function.cc calls ArrangeIntervalArguments() for that name in any schema.
Control: the function has another name.
Open: yes
"""

import operator_support
import support


def reproduce(is_control):
    name = "app.make_period" if is_control else "app.make_interval"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(
            cluster.urls[0], ["CREATE SCHEMA app", f"CREATE FUNCTION {name}(day_count int) RETURNS int LANGUAGE sql AS 'SELECT day_count'"])
        actual = operator_support.fetch_outcome(cluster.urls[0], f"SELECT {name}(3)")
        return [] if actual == [(3,)] else [f"{name}(3) gives {actual}; expected [(3,)]"]


support.run_reproduction(reproduce)
