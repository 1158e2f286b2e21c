CREATE TABLE notes (id serial PRIMARY KEY, body text, title varchar(5) COLLATE "C", period interval day to second, CONSTRAINT has_body CHECK (body <> '') NO INHERIT, UNIQUE NULLS NOT DISTINCT (id, title));
ALTER TABLE notes ADD CONSTRAINT has_title CHECK (title IS NOT NULL) NO INHERIT NOT VALID;
CREATE TABLE note_copies (LIKE notes INCLUDING CONSTRAINTS);
SELECT conrelid::regclass::text, conname, connoinherit, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('notes'::regclass, 'note_copies'::regclass) AND conname = 'has_body';
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'notes'::regclass AND conname = 'has_title';

CREATE TABLE file_numbers (file_number bigint);
INSERT INTO file_numbers SELECT relfilenode::bigint FROM pg_class WHERE oid = 'notes'::regclass;
ALTER TABLE notes ADD weight int DEFAULT 3, ADD fee int;
SELECT attname, atthasmissing FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 0;
SELECT relfilenode::bigint = file_number FROM pg_class, file_numbers WHERE oid = 'notes'::regclass;
ALTER TABLE notes ADD position smallint GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2 MAXVALUE 99 CYCLE);
SELECT attname, atthasmissing FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 0;
SELECT relfilenode::bigint = file_number FROM pg_class, file_numbers WHERE oid = 'notes'::regclass;

CREATE TYPE tier AS ENUM ('gold', 'platinum');
ALTER TYPE tier ADD VALUE 'basic' BEFORE 'gold';
ALTER TYPE tier ADD VALUE 'silver' AFTER 'basic';
SELECT enumlabel, enumsortorder FROM pg_enum WHERE enumtypid = 'tier'::regtype;

CREATE DOMAIN cents AS bigint;
ALTER TABLE notes ADD price cents;
-- let view: columns WHERE table_schema = current_schema AND table_name = 'notes' ; tables WHERE table_schema = current_schema ; sequences WHERE sequence_schema = current_schema
-- let view: table_constraints WHERE table_schema = current_schema AND constraint_type <> 'CHECK' ; schemata WHERE schema_name = current_schema ; views WHERE table_schema = current_schema
CREATE VIEW one_row AS SELECT 1 AS id;
SELECT jsonb_object_agg(key, CASE WHEN key ~ 'catalog|owner|view_definition' THEN to_jsonb(value <> 'null') ELSE value END) FROM (SELECT * FROM information_schema.${view}) entry, jsonb_each(to_jsonb(entry)) GROUP BY entry;

CREATE INDEX notes_1 ON notes (body COLLATE "POSIX" DESC, title COLLATE "C", id);
CREATE INDEX notes_2 ON notes ((body COLLATE "C"), title COLLATE "default", md5(body) COLLATE "C");
SELECT pg_get_indexdef(indexrelid), indcollation::text FROM pg_index WHERE indexrelid IN ('notes_1'::regclass, 'notes_2'::regclass);
CREATE FUNCTION ignore_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE TRIGGER log_change AFTER UPDATE ON notes FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION ignore_event();
SELECT pg_get_triggerdef(oid, true), pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'notes'::regclass;
-- let estimates: COST 100 ROWS 1000 ; COST 5 ROWS 7
CREATE OR REPLACE FUNCTION get_one() RETURNS SETOF int LANGUAGE sql STABLE ${estimates} AS 'SELECT 1'; SELECT pg_get_functiondef('get_one'::regproc);
