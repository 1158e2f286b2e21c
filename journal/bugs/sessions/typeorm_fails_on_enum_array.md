# Once an entity has an enum array column, every later TypeORM schema synchronization fails with 42704, although enum arrays are supported

Found by the model-run tests of the area `frameworks`. Line numbers are those of the tested commit.

- Severity: promise
- Trigger: plain use
- Promise: C2, D17, C14
- Expected: the second synchronize() succeeds, as with PostgreSQL 15.
- Got: 42704, type "public._account_roles_enum" does not exist. TypeORM's loadTables() casts information_schema.columns.udt_name to regtype;
  migration:generate and the QueryRunner methods that read a table's definition use the same query.
- Cause: pg_type lists an enum's array type as "_" + name (src/sql/system_catalog/type_tables.cc:28), but the lookup of a type name
  (src/sql/catalog/user_types.cc, LookUpUserType; regtype input at catalog_functions.cc:79) does not resolve that name.
- Repeats: 3 of 3 runs; control 0 of 2.

Fix: the input of `regtype` resolves `_name` to the array type of the enum `name`.

Test: `tests/regressions/sessions/typeorm_fails_on_enum_array.py`.
