"""A write needs no EXECUTE on a user's function in a check, an index or a generated column.

Severity: security
Trigger: rare use
Promise: S7
Expected: 42501, as in PostgreSQL 15, for each write that evaluates such a call.
Got: the writes succeed.
Cause: only the DDL that inlined the function checked the privilege.
Control: the role has the privilege.
"""

import support
from sql_support import check_cases, execute_statement

KINDS = ["check", "generation", "index", "predicate"]
SETUP = """
CREATE ROLE customer;
CREATE FUNCTION get_fee(amount int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN amount * 2; END';
CREATE TABLE with_check (id int PRIMARY KEY, amount int CHECK (get_fee(amount) > 0), note text);
CREATE TABLE with_generation (id int PRIMARY KEY, amount int, note text, fee int GENERATED ALWAYS AS (get_fee(amount)) STORED);
CREATE TABLE with_index (id int PRIMARY KEY, amount int, note text);
CREATE INDEX ON with_index (get_fee(amount));
CREATE TABLE with_predicate (id int PRIMARY KEY, amount int, note text);
CREATE INDEX ON with_predicate (id) WHERE get_fee(amount) > 0;
CREATE FUNCTION add_row() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO with_check VALUES (9, 1) RETURNING id';
GRANT ALL ON ALL TABLES IN SCHEMA public TO customer;
""" + "".join(f"INSERT INTO with_{kind} VALUES (1, 1);" for kind in KINDS)
REVOCATION = "REVOKE EXECUTE ON FUNCTION get_fee FROM PUBLIC;"
# The statements that need the privilege, and their results with it.
CALLS = [*((f"INSERT INTO with_{kind} VALUES (2, 1)", "INSERT 0 1") for kind in KINDS),
         *((f"UPDATE with_{kind} SET amount = 2 WHERE id = 1", "UPDATE 1") for kind in KINDS)]
OTHER_STATEMENTS = [("SELECT add_row()", ["9"]), ("SELECT fee > 0 FROM with_generation WHERE id = 1", ["t"]),
                    *((f"UPDATE with_{kind} SET note = 'a' WHERE id = 1", "UPDATE 1") for kind in KINDS[1:]),
                    *((f"DELETE FROM with_{kind} WHERE id = 1", "DELETE 1") for kind in KINDS)]


def check_open_transactions(is_control):
    """A write that follows the REVOKE must not commit, although its transaction precedes it."""
    violations = []
    with support.start_cluster(group_count=1) as cluster:
        administrator, customer = map(support.connect, cluster.urls)
        administrator.execute(SETUP)
        customer.execute("SET ROLE customer")
        for row_id, level in enumerate(["REPEATABLE READ", "READ COMMITTED"], 2):
            administrator.execute("GRANT EXECUTE ON FUNCTION get_fee TO PUBLIC")
            customer.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM with_check")
            if not is_control:
                administrator.execute(REVOCATION)
            result = execute_statement(customer, f"INSERT INTO with_check VALUES ({row_id}, 1); COMMIT")
            if result not in (["COMMIT"] if is_control else ["ERROR 42501", "ERROR 40001"]):
                violations.append(f"an insertion in an open transaction at {level} got {result}")
            customer.execute("ROLLBACK")
    return violations


def reproduce(is_control):
    calls = CALLS if is_control else [(statement, "ERROR 42501") for statement, _ in CALLS]
    return (check_cases(f"{SETUP}{'' if is_control else REVOCATION} SET ROLE customer", [calls, OTHER_STATEMENTS]) +
            check_open_transactions(is_control))


support.run_reproduction(reproduce)
