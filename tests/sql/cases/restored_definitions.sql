-- Forms that a restore needs, because other statements can lead to the same definitions.
CREATE DOMAIN quantity AS int;
CREATE TABLE stock (amount quantity);
INSERT INTO stock VALUES (-1);
ALTER DOMAIN quantity ADD CONSTRAINT is_positive CHECK (VALUE > 0);
ALTER DOMAIN quantity ADD CONSTRAINT is_positive CHECK (VALUE > 0) NOT VALID;
SELECT convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = 'quantity'::regtype;
INSERT INTO stock VALUES (-2);
CREATE INDEX quantity ON stock (amount);
DROP INDEX quantity;
CREATE TABLE quantity ();
ALTER TABLE stock RENAME TO quantity;
CREATE TABLE owners (id int PRIMARY KEY);
CREATE TABLE pets (owner_id int REFERENCES owners ON DELETE SET NULL ON UPDATE CASCADE, code int GENERATED ALWAYS AS (coalesce(owner_id, 0) * 2) STORED UNIQUE);
INSERT INTO owners VALUES (1), (2);
INSERT INTO pets VALUES (1), (2);
DELETE FROM owners WHERE id = 1;
UPDATE owners SET id = 5;
TABLE pets;
SELECT owner_id FROM pets WHERE code = 10;
DELETE FROM owners;
-- PostgreSQL dumps the casts of varchar that its author did not write.
CREATE TABLE people (first_name varchar(9), last_name varchar(9));
CREATE UNIQUE INDEX ON people ((first_name::text || last_name::text)) WHERE lower(last_name::text) LIKE 'a%';
INSERT INTO people VALUES ('a', 'a'), ('a', 'a') ON CONFLICT ((first_name || last_name)) WHERE lower(last_name) LIKE 'a%' DO NOTHING;
