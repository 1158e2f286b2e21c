"""TypeORM's schema synchronization of an unchanged entity drops a varchar(n) column with `collation: "C"` and adds it again, empty.

Open: see the known issues in README.md.
Severity: loss
Trigger: plain use
Promise: C2, Q3, C14
Expected: as with PostgreSQL 15, every synchronize() after the first runs no DDL, and the column keeps its value. Or COLLATE "C" gives 0A000.
Got: the second one runs ALTER COLUMN "iban" TYPE character varying COLLATE "C", which removes the length. The third sees the other length, runs
  DROP COLUMN "iban" and ADD "iban", and every value is NULL, without an error. migration:generate takes its statements from the same schema builder.
Cause: src/sql/parser/convert_table.cc:204 accepts a column's COLLATE "C" and discards it. information_schema.columns.collation_name is always NULL
  (src/sql/system_catalog/system_views.cc:85) and attcollation is the default (relation_tables.cc:250), so TypeORM always finds a difference.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import json

import frameworks_support
import support

CODE = """
const { DataSource, EntitySchema } = require("typeorm");
const account = new EntitySchema({ name: "account", columns: {
  id: { type: "int", primary: true }, iban: { type: "varchar", length: 34, nullable: true, collation: COLLATION } } });
const source = await new DataSource({ type: "postgres", url, entities: [account], installExtensions: false }).initialize();
try {
  await source.synchronize();
} catch (error) {
  if (error.code !== "0A000") throw error;
  return console.log("null");
}
await source.manager.insert(account, { id: 1, iban: "PL001" });
const statements = [];
for (let start_count = 0; start_count < 2; ++start_count) {
  statements.push(...(await source.driver.createSchemaBuilder().log()).upQueries.map((entry) => entry.query));
  await source.synchronize();
}
console.log(JSON.stringify({ statements, rows: await source.manager.find(account) }));
"""


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        code = CODE.replace("COLLATION", "undefined" if is_control else '"C"')
        result = json.loads(frameworks_support.run_node_code(cluster.urls[0], code))
    if result is None or result["rows"] == [{"id": 1, "iban": "PL001"}]:
        return []
    return [f"expected iban PL001, got {result['rows']} after {result['statements']}"]


support.run_reproduction(reproduce)
