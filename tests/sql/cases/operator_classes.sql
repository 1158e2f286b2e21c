-- An index can name the default operator class of a key's type, as the schemas of drizzle-kit do.
CREATE TYPE state AS ENUM ('open', 'paid');
CREATE DOMAIN cents AS bigint;
CREATE TABLE orders (id int PRIMARY KEY, total cents, code varchar(8), note text, state state, tags int[], is_due bool, placed_at timestamptz, token uuid, rate numeric(5, 2), details jsonb);
INSERT INTO orders (id, total, code) VALUES (1, 10, 'a'), (2, 20, 'b');
-- let key: id int4_ops ; total int8_ops DESC ; code text_ops ; note pg_catalog.text_ops ; state enum_ops ; tags array_ops ; is_due bool_ops
-- let key: placed_at timestamptz_ops ; token uuid_ops ; rate numeric_ops ; details jsonb_ops ; (id + 1::bigint) int8_ops, lower(note) text_ops
CREATE INDEX ON orders (${key});
CREATE INDEX ON orders USING hash (id int4_ops);
CREATE INDEX ON orders USING brin (id int4_minmax_ops);
CREATE UNIQUE INDEX unique_code ON orders USING btree (code text_ops);
SELECT replace(pg_get_indexdef('unique_code'::regclass), current_schema || '.', '');
INSERT INTO orders (id, code) VALUES (3, 'a');
SELECT id FROM orders WHERE total = 20;

-- Another class would change the order or the equality of the key.
-- expect: 0A000
CREATE INDEX ON orders (id oid_ops);
-- expect: 0A000
CREATE UNIQUE INDEX ON orders (code bpchar_ops);
-- expect: 0A000
CREATE INDEX ON orders USING gin (id int4_ops);
