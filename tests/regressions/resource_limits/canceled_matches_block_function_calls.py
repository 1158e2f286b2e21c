"""After four slow regular expression matches have timed out, every function call on a large value waits for them.

Severity: hang
Trigger: plain use
Promise: L14
Expected: md5() of 1 MB returns at once.
Got: it reaches its statement_timeout of 3 s.
Cause: RE2 has no checkpoint, so a canceled match keeps its thread, and all large calls of an event loop shared four threads.
"""

import random

import stress_support
import support


def reproduce(is_control):
    with stress_support.start_single_loop_cluster() as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("SET statement_timeout = '300ms'")
        text = "".join(random.Random(1).choices("ab", k=2_000_000))
        for _ in range(0 if is_control else 4):
            error = stress_support.try_execute(connection, "SELECT %s ~ 'a[ab]{250}[ab]{250}[ab]{250}[ab]{250}c'", [text])
            assert error and error.sqlstate == "57014", f"the match gave {error!r}, expected 57014"
        connection.execute("SET statement_timeout = '3s'")
        error = stress_support.try_execute(connection, "SELECT md5(%s)", [text[:1_000_000]])
        return [f"md5() of 1 MB failed with {error.sqlstate}: {error}"] if error else []


support.run_reproduction(reproduce)
