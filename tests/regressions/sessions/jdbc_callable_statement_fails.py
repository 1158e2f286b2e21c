"""JDBC's CallableStatement cannot call a supported function: {? = call upper(?)} fails with 42883.

Severity: promise
Trigger: plain use
Promise: C1, Q1, Q2
Expected: "EUR", as on PostgreSQL; or 0A000 with the feature's name.
Got: 42883, function upper(void, character varying) does not exist.
Cause: The driver sends its OUT parameter as an argument of type void, which PostgreSQL removes from a function call.
    src/sql/binder/bind_function.cc keeps it (a guess at the file).
Repeats: 3 of 3 runs; control 0 of 1.
"""

import clients_support
import support

CALL = """CallableStatement call = connection.prepareCall("{? = call upper(?)}");
          call.registerOutParameter(1, Types.VARCHAR); call.setString(2, "eur"); call.execute(); System.out.print(call.getString(1));"""
QUERY = """ResultSet rows = connection.createStatement().executeQuery("SELECT upper('eur')"); rows.next(); System.out.print(rows.getString(1));"""


def reproduce(is_control):
    with support.start_cluster(coordinator_count=1) as cluster:
        output = clients_support.run_jdbc_code(cluster.urls[0], QUERY if is_control else CALL)
        return [] if output == "EUR" else [output]


support.run_reproduction(reproduce)
