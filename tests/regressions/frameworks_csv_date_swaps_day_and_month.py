"""A CSV file with Czech, Slovak or Slovenian dates such as "4. 3. 2024" (4 March), which PostgreSQL refuses, loads with day and month swapped.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: Q1, C12
Expected: psql's copy fails with 22007, as with PostgreSQL 15. The form is not among the date inputs of docs/sql-types.md.
Got: COPY 2, and the rows have 2024-04-03, in the date and in the timestamptz column. A daily file loads that way on days 1 to 12 of each month.
Cause: src/sql/types/datetime_parser.cc:90 skips any number of "-", "/" and "." between date fields, and line 46 skips the spaces after them.
  PostgreSQL reads "4." as one token and refuses it. (It does read "4.3.2024", without spaces, as 3 April.)
Repeats: 3 of 3 runs; control 0 of 2.
"""

import subprocess

import support


def reproduce(is_control):
    date_text = "2024-03-04" if is_control else "4. 3. 2024"
    csv_text = f"id;value_date;booked_at\r\n1;{date_text};{date_text} 10:30\r\n2;{date_text};{date_text} 11:45\r\n"
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        connection = support.connect(cluster.urls[0])
        connection.execute("CREATE TABLE payments (id int PRIMARY KEY, value_date date, booked_at timestamptz)")
        command = r"\copy payments FROM pstdin (FORMAT csv, DELIMITER ';', HEADER match)"
        subprocess.run(["psql", "--no-psqlrc", cluster.urls[0], "--command", command], input=csv_text.encode(), check=is_control, timeout=60)
        rows = connection.execute("SELECT id, value_date::text, booked_at::date::text FROM payments ORDER BY id").fetchall()
    return [f"{date_text!r}: expected a refusal or 2024-03-04, got the row {row}" for row in rows if row[1:] != ("2024-03-04", "2024-03-04")]


support.run_reproduction(reproduce)
