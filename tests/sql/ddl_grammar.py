"""The statements of test_random_ddl.py, as a grammar for expand_grammar().

Few names exist, so that statements meet each other's objects. Each `$number` is a valid literal of
every type. No result depends on the order in which a statement processes its rows.
"""

# Each of these is expanded once, at the start of a run.
SETUP = [
    "CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO clerk",
    "CREATE TABLE log (event text); GRANT ALL ON log TO clerk",
    "CREATE TYPE e0 AS ENUM ('1', '2', '3', '4'); CREATE TYPE e1 AS ENUM ('4', '2', '3', '1')",
    "CREATE DOMAIN d0 AS int; CREATE DOMAIN d1 AS int DEFAULT 2 CHECK (VALUE < 9)",
    "CREATE FUNCTION f0(x bigint) RETURNS int $body",
    "CREATE FUNCTION f1(x int) RETURNS int $body",
    "CREATE FUNCTION g0() RETURNS trigger $action",
    "CREATE FUNCTION g1() RETURNS trigger $action",
    "CREATE TABLE r (a int PRIMARY KEY, k int, b int, c int); "
    "INSERT INTO r SELECT n, n, n, n FROM generate_series(1, 4) n",
    "CREATE TABLE p (a int, k int, b int, c $type $key) PARTITION BY LIST (k); "
    "CREATE TABLE t0 PARTITION OF p FOR VALUES IN (1); "
    "CREATE TABLE t1 PARTITION OF p FOR VALUES IN (2, 3); "
    "INSERT INTO p VALUES (1, 1, 2, '3'), (2, 1, 1, '1'), (3, 2, 3, '2'), (4, 3, 4, '1')",
    "CREATE TABLE q (a int, k int, b int, c int $key) PARTITION BY RANGE (k); "
    "CREATE TABLE t2 PARTITION OF q FOR VALUES FROM (1) TO (3); "
    "INSERT INTO q VALUES (1, 1, 3, 2), (2, 2, 1, 4), (4, 2, 2, 1)",
    "GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk",
]

GRAMMAR = {
    "parent": ["p", "q"],
    "leaf": ["t0", "t1", "t2", "t3", "t4"],
    "table": ["$parent", "$parent", "$parent", "$leaf", "$leaf", "$leaf", "r"],
    "column": ["a", "k", "b", "b", "b", "c", "c", "c", "d", "d"],
    "number": ["1", "2", "3", "4"],
    "label": ["1", "2", "3", "4", "5"],
    "enum": ["e0", "e1"],
    "domain": ["d0", "d1"],
    "type": ["int", "int", "bigint", "numeric(5, 1)", "text", "$enum", "$domain"],
    "function": ["f0", "f1"],
    "parameter": ["int", "bigint"],
    "signature": ["$function($parameter)"],
    "handler": ["g0", "g1"],
    "constraint": ["c0", "c1", "c2"],
    "index": ["i0", "i1", "i2"],
    "object": ["o0", "o1"],
    "view": ["v0", "v1"],
    "cascade": ["", "CASCADE"],
    "validity": ["", "", "NOT VALID"],
    "switch": ["ENABLE", "ENABLE", "DISABLE"],
    "key": ["", ", PRIMARY KEY (a, k)"],
    "volatility": ["IMMUTABLE", "IMMUTABLE", "STABLE", "VOLATILE"],
    "target": ["p FOR VALUES IN ($number)", "q FOR VALUES FROM ($number) TO ($number + 1)",
               "p FOR VALUES IN (1, 4)", "q FOR VALUES FROM (1) TO (3)", "$parent DEFAULT"],
    "attachment": [
        "p ATTACH PARTITION $leaf FOR VALUES IN ($number)",
        "p ATTACH PARTITION $leaf FOR VALUES IN (2, 3)",
        "q ATTACH PARTITION $leaf FOR VALUES FROM (1) TO (3)",
        "q ATTACH PARTITION $leaf FOR VALUES FROM (3) TO (MAXVALUE)",
        *["$parent ATTACH PARTITION $leaf DEFAULT"] * 3,
    ],
    "default": ["'$number'", "'$number'", "$function($number)", "$number + 1"],
    "predicate": [
        "$column <> '$number'", "$column > '$number'", "$column <= '4'", "$column IS NOT NULL",
        "$column::text <> '5'", "$function($column) <> $number2", "$column + $column2 > 1",
    ],
    "body": [
        "LANGUAGE sql $volatility AS 'SELECT (x + $number)::int'",
        "LANGUAGE sql $volatility STRICT AS 'SELECT (x % $number)::int'",
        "LANGUAGE plpgsql $volatility AS 'BEGIN RETURN $number - x; END'",
        "LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 4 / (x - $number); "
        "EXCEPTION WHEN division_by_zero THEN RETURN 1; END'",
    ],
    "action": [
        "LANGUAGE plpgsql AS $$ BEGIN NEW.b := '$number'; RETURN coalesce(NEW, OLD); END $$",
        "LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_OP, "
        "TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_RELID::regclass, OLD, NEW)); "
        "RETURN coalesce(NEW, OLD); END $$",
    ],
    "event": ["INSERT", "UPDATE", "DELETE", "INSERT OR UPDATE OF $column"],
    "timing": ["BEFORE", "AFTER"],
    "level": ["ROW", "ROW", "STATEMENT", "ROW WHEN (NEW.$column2 <> '$number')"],
    "policy": [
        "USING ($predicate)", "USING ($predicate)", "AS RESTRICTIVE USING ($predicate)",
        "FOR SELECT TO clerk USING ($predicate)", "USING (true) WITH CHECK ($predicate)",
    ],
    "reference": ["r", "r ON DELETE CASCADE", "r DEFERRABLE INITIALLY DEFERRED"],
    "alteration": [
        "ADD $column $type", "ADD $column $type DEFAULT $default", "DROP $column $cascade",
        "RENAME $column TO $column2",
        # No `UPDATE OF` names g: beyond its manual, PostgreSQL fires such a trigger for any column.
        "ADD g int GENERATED ALWAYS AS ($column + $number) STORED", "DROP g",
        "ALTER $column TYPE $type", "ALTER $column TYPE $type USING $column::text::$type",
        "ALTER $column SET NOT NULL", "ALTER $column DROP NOT NULL",
        *["ALTER $column SET DEFAULT $default"] * 2, "ALTER $column DROP DEFAULT",
        *["ADD CONSTRAINT $constraint CHECK ($predicate) $validity"] * 3,
        "ADD CONSTRAINT $table_$constraint UNIQUE (a, k, $column)",
        "ADD CONSTRAINT $table_key PRIMARY KEY (a, k)", "DROP CONSTRAINT $table_key",
        "ADD CONSTRAINT $constraint_reference FOREIGN KEY ($column) REFERENCES $reference",
        "ADD CONSTRAINT $constraint_reference FOREIGN KEY (a, k) REFERENCES $table2 (a, k)",
        "DROP CONSTRAINT $constraint", "DROP CONSTRAINT $constraint_reference",
        "DROP CONSTRAINT $table_$constraint", "VALIDATE CONSTRAINT $constraint",
        "RENAME CONSTRAINT $constraint TO $constraint2", "$switch ROW LEVEL SECURITY",
        "$switch TRIGGER $object",
    ],
    "partitioning": [
        "CREATE TABLE $leaf PARTITION OF $target; GRANT ALL ON $leaf TO clerk",
        "CREATE TABLE $leaf (LIKE $table2 INCLUDING ALL); GRANT ALL ON $leaf TO clerk",
        "CREATE TABLE $leaf (LIKE $table2); INSERT INTO $leaf SELECT * FROM $table2 WHERE k = 1",
        *["ALTER TABLE $attachment"] * 6, *["ALTER TABLE $parent DETACH PARTITION $leaf"] * 3,
        "DROP TABLE $leaf $cascade", "ALTER TABLE $leaf RENAME TO $leaf2",
        "ALTER TABLE $leaf SET SCHEMA s", "ALTER TABLE s.$leaf SET SCHEMA public",
        "CREATE INDEX $index ON $table ($column)", "DROP INDEX $index",
        "CREATE INDEX $index ON $table ($column) WITH (fillfactor='9e1')",  # It is global.
        "CREATE INDEX $index ON $table USING gin ((ARRAY[$column]))",
        "CREATE INDEX $index ON $table (($function($column))) WHERE $column2 IS NOT NULL",
    ],
    "security": [
        *["CREATE POLICY $object ON $table $policy; "
          "ALTER TABLE $table ENABLE ROW LEVEL SECURITY"] * 3,
        "ALTER POLICY $object ON $table USING ($predicate)", "DROP POLICY $object ON $table",
        "GRANT ALL ON $table TO clerk", "REVOKE INSERT ON $table FROM clerk",
    ],
    "typing": [
        "ALTER TYPE $enum ADD VALUE '$label' BEFORE '$label2'",
        "ALTER TYPE $enum RENAME VALUE '$label' TO '$label2'",
        "ALTER TYPE e0 RENAME TO e2; ALTER TYPE e1 RENAME TO e0; ALTER TYPE e2 RENAME TO e1",
        "DROP TYPE $enum $cascade; CREATE TYPE $enum AS ENUM ('2', '1', '4', '3')",
        "DROP DOMAIN $domain $cascade; CREATE DOMAIN $domain AS int",
        "ALTER DOMAIN $domain ADD CONSTRAINT $constraint CHECK (VALUE <> $label)",
        "ALTER DOMAIN $domain DROP CONSTRAINT $constraint",
        "ALTER DOMAIN $domain SET DEFAULT $number", "ALTER DOMAIN $domain DROP DEFAULT",
        "ALTER DOMAIN $domain SET NOT NULL", "ALTER DOMAIN $domain DROP NOT NULL",
    ],
    "routine": [
        *["CREATE OR REPLACE FUNCTION $function(x $parameter) RETURNS int $body"] * 2,
        "DROP FUNCTION $signature $cascade", "ALTER FUNCTION $signature RENAME TO $function2",
        "CREATE OR REPLACE FUNCTION $handler() RETURNS trigger $action",
        "DROP FUNCTION $handler $cascade; CREATE FUNCTION $handler() RETURNS trigger $action",
        *["CREATE TRIGGER $object $timing $event ON $table FOR EACH $level "
          "EXECUTE FUNCTION $handler()"] * 3,
        "DROP TRIGGER $object ON $table", "ALTER TRIGGER $object ON $table RENAME TO $object2",
        "CREATE VIEW $view AS SELECT $column, $function(a) FROM $table", "DROP VIEW $view",
        "CREATE OR REPLACE PROCEDURE copy_rows() LANGUAGE plpgsql AS $$ DECLARE x $table%ROWTYPE; "
        "BEGIN FOR x IN SELECT * FROM $table LOOP INSERT INTO log VALUES (x::text); END LOOP; "
        "END $$; CALL copy_rows()",
    ],
    "write": [
        *["INSERT INTO $table (a, k) VALUES ($number, $number2) RETURNING *"] * 2,
        *["INSERT INTO $table VALUES ($number, $number2, '$label', '$label2') RETURNING *"] * 3,
        "INSERT INTO $table SELECT * FROM $table2 WHERE k = $number AND a = $number2",
        "UPDATE $table SET $column = '$number' WHERE a = $number2 RETURNING *",
        "UPDATE $table SET $column = DEFAULT WHERE k = $number2 RETURNING *",
        "DELETE FROM $table WHERE $column = '$number' AND a = $number2 RETURNING *",
        "SELECT * FROM $table WHERE $predicate",
    ],
    "ddl": [
        *["ALTER TABLE $table $alteration"] * 16, *["$partitioning"] * 10, *["$security"] * 4,
        *["$typing"] * 4, *["$routine"] * 6,
        "ALTER TABLE ONLY $parent ALTER $column SET DEFAULT $default",
    ],
    # Each line is one request.
    "transaction": [
        *["$ddl"] * 12, *["$write"] * 5, "SET LOCAL ROLE clerk; $write",
        "BEGIN\n$ddl\n$write2\nCOMMIT", "BEGIN\n$write2\n$ddl\nCOMMIT",
        "BEGIN\n$ddl\n$ddl2\nCOMMIT",
    ],
}
