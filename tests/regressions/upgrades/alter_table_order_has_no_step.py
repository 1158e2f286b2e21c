"""An ALTER TABLE that adds a column and drops its default worked as documented in 67159d07, and now fails, although the changelog gives no step for it.

Open: see the known issues in README.md.
Severity: promise
Trigger: rare use
Promise: CHANGELOG.md, "Some applications need another step"; docs/sql.md of 67159d07, "Its actions run in the order written"
Expected: the statements work as before, or the changelog names them. Its row has only "Add a column, and drop or retype it".
Got: 42703 for ADD COLUMN with DROP DEFAULT or DROP NOT NULL. SET DEFAULT and then DROP DEFAULT succeeds, but silently keeps the default.
Cause: GetPass() (src/sql/ddl/table_alteration.cc:72) runs every kind of DROP first, as PostgreSQL does. So the fix is a wider row in the changelog.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import re
from pathlib import Path

import operator_support
import support

# The actions of one ALTER TABLE, a later statement, and its rows in 67159d07.
CASES = [
    (["ADD fee int NOT NULL DEFAULT 0", "ALTER fee DROP DEFAULT"], "SELECT fee FROM payments WHERE id = 1", [(0,)]),
    (["ALTER amount SET DEFAULT 7", "ALTER amount DROP DEFAULT"], "INSERT INTO payments (id) VALUES (2) RETURNING amount", [(None,)])]


def reproduce(is_control):
    changelog = (Path(support.__file__).parents[2] / "CHANGELOG.md").read_text()
    if re.search(r"^\|.*DROP DEFAULT", changelog, re.MULTILINE):
        return []
    violations = []
    with support.start_cluster(group_count=1, coordinator_count=1) as cluster:
        for actions, query, expected in CASES:
            operator_support.run_statements(cluster.urls[0], [
                "DROP TABLE IF EXISTS payments", "CREATE TABLE payments (id int PRIMARY KEY, amount int)", "INSERT INTO payments VALUES (1, 1)"])
            statement = "ALTER TABLE payments " + ("; ALTER TABLE payments " if is_control else ", ").join(actions)
            actual = operator_support.fetch_outcome(cluster.urls[0], f"{statement}; {query}")
            if actual != expected:
                violations.append(f"{statement}; {query} returns {actual}; expected {expected}")
    return violations


support.run_reproduction(reproduce)
