"""Once an entity has an enum array column, every later TypeORM schema synchronization fails with 42704, although enum arrays are supported.

Open: see the known issues in README.md.
Severity: promise
Trigger: plain use
Promise: C2, D17, C14
Expected: the second synchronize() succeeds, as with PostgreSQL 15.
Got: 42704, type "public._account_roles_enum" does not exist. TypeORM's loadTables() casts information_schema.columns.udt_name to regtype;
  migration:generate and the QueryRunner methods that read a table's definition use the same query.
Cause: pg_type lists an enum's array type as "_" + name (src/sql/system_catalog/type_tables.cc:28), but the lookup of a type name
  (src/sql/catalog/user_types.cc, LookUpUserType; regtype input at catalog_functions.cc:79) does not resolve that name.
Repeats: 3 of 3 runs; control 0 of 2.
"""

import frameworks_support
import support

CODE = """
const { DataSource, EntitySchema } = require("typeorm");
const account = new EntitySchema({ name: "account", columns: {
  id: { type: "int", primary: true }, roles: { type: "enum", enum: ["payer", "merchant"], array: IS_ARRAY } } });
const source = await new DataSource({ type: "postgres", url, entities: [account], installExtensions: false }).initialize();
await source.synchronize();
await source.synchronize().catch((error) => console.log(`the second synchronize() failed with ${error.code}: ${error.message}`));
"""


def reproduce(is_control):
    with support.start_cluster(group_count=2, coordinator_count=1) as cluster:
        return frameworks_support.run_node_code(cluster.urls[0], CODE.replace("IS_ARRAY", "false" if is_control else "true")).splitlines()


support.run_reproduction(reproduce)
