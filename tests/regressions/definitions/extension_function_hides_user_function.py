"""Without CREATE EXTENSION pgcrypto, a call of the user's own digest(text, text) silently runs pgcrypto's function instead.

Open: see the known issues in README.md.
Severity: wrong
Trigger: rare use
Promise: Q1
Expected: the user's function, as in PostgreSQL, whose pg_catalog has no function of an extension.
Got: the result of the built-in function, also in a default, which stores it. Only public.digest() calls the user's function.
Cause: the functions of pgcrypto and uuid-ossp are registered as built-ins, which precede the search path, whether or not the extension exists
  (ResolveExtensionFunction(), src/sql/catalog/extensions.cc:39). hmac, crypt, gen_salt, encrypt, decrypt and gen_random_bytes are registered in the same way.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operator_support
import support


def reproduce(is_control):
    name = "compute_digest" if is_control else "digest"
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        operator_support.run_statements(cluster.urls[0], [
            f"CREATE FUNCTION {name}(message text, salt text) RETURNS text LANGUAGE sql AS $$ SELECT salt || ':' || message $$",
            f"CREATE TABLE tokens (id int PRIMARY KEY, token text DEFAULT {name}('a', 'md5'))"])
        return [f"{query} returns {actual}; expected [('md5:a',)]" for query in (f"SELECT {name}('a', 'md5')", "INSERT INTO tokens VALUES (1) RETURNING token")
                if (actual := operator_support.fetch_outcome(cluster.urls[0], query)) != [("md5:a",)]]


support.run_reproduction(reproduce)
