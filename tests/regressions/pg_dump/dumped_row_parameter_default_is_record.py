"""PostgreSQL refuses a dumped function whose parameter of a composite or row type has DEFAULT NULL.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: C3, F7
Expected: the function loads, with DEFAULT NULL::public.address.
Got: the dump has DEFAULT NULL::record, and PostgreSQL gives "cannot cast type record to public.address".
Cause: FormatParameters() (src/sql/catalog/routine_format.cc:36) prints the default with its internal type, which is record for every row type.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import operations_support
import operator_support
import support

QUERY = "SELECT get_city(ROW('Main Street', 'Oslo')::address), get_email(users) FROM users"


def reproduce(is_control):
    default = "" if is_control else "DEFAULT NULL"
    with (support.start_cluster(group_count=1, coordinator_count=1) as source,
          operations_support.start_postgresql(support.arguments.port + 50) as target_url):
        operator_support.run_statements(source.urls[0], [
            "CREATE TYPE address AS (street text, city text)",
            "CREATE TABLE users (id int PRIMARY KEY, email text)",
            "INSERT INTO users VALUES (1, 'ann@example.com')",
            f"CREATE FUNCTION get_city(location address {default}) RETURNS text LANGUAGE sql AS $$ SELECT location.city $$",
            f"CREATE FUNCTION get_email(holder users {default}) RETURNS text LANGUAGE sql AS $$ SELECT holder.email $$"])
        errors = operations_support.load_dump(source.urls[0], target_url, "--no-owner")
        expected, actual = (operator_support.fetch_outcome(url, QUERY) for url in (source.urls[0], target_url))
        return errors + ([] if actual == expected else [f"in PostgreSQL, the query returns {actual}; expected {expected}"])


support.run_reproduction(reproduce)
