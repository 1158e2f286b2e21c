-- Under the collations C and POSIX, only ASCII characters have a letter case or a class.
CREATE DOMAIN ascii_text AS text COLLATE "C";
CREATE TABLE words (id int PRIMARY KEY, plain text, declared text COLLATE "C", portable varchar COLLATE "POSIX", typed ascii_text, label name, padded char(12) COLLATE "C");
INSERT INTO words SELECT id, word, word, word, word, word, word FROM (VALUES (1, 'éa Éb xé'), (2, 'É'), (3, 'é'), (4, 'K ſ'), (5, NULL)) v(id, word);

-- let value: plain ; declared ; portable ; typed ; label ; plain COLLATE "C" ; declared COLLATE "default" ; (plain || declared) ; (SELECT w.declared) ; plain::ascii_text
SELECT id, upper(${value}) FROM words w;
SELECT id, upper(word), lower(word), initcap(word), word ILIKE '%É%', word NOT ILIKE 'é', word ILIKE ANY ('{É,k%}'), word ILIKE ANY (SELECT 'É'), 'É' ILIKE word FROM (SELECT id, ${value} AS word FROM words w) s;
SELECT id, word ~* '^É$', word !~* '[à-ÿ]', word ~ '^\w+$', word ~ '[[:upper:]]', word ~ '\yb', word SIMILAR TO '[[:alpha:]]', substring(word FROM '\w+'), regexp_replace(word, '\W', '_', 'g'), regexp_replace(word, '\Y', '_', 'g'), regexp_match(word, '(.|..)\y(.*)'), regexp_like(word, 'é', 'i'), regexp_count(word, '\w'), regexp_substr(word, '\w+'), regexp_split_to_array(word, '\W') FROM (SELECT id, ${value} AS word FROM words w) s;
SELECT id, part, regexp_matches(word, '\w', 'g') FROM (SELECT id, ${value} AS word FROM words w) s, regexp_split_to_table(word, '\w') part;
SELECT id, padded ILIKE 'É%', upper(padded) FROM words;
SELECT upper(declared), count(*) FROM words GROUP BY upper(declared);
WITH copied AS (SELECT declared FROM words UNION SELECT plain FROM words) SELECT upper(declared) FROM copied;
CREATE VIEW upper_words AS SELECT upper(declared) AS converted, declared FROM words;
SELECT converted, lower(declared) FROM upper_words;
UPDATE words SET plain = plain WHERE declared ILIKE 'É' RETURNING id, lower(declared);
INSERT INTO words (id, declared) VALUES (3, 'é') ON CONFLICT (id) DO UPDATE SET plain = upper(excluded.declared) RETURNING plain;

-- A routine's scalar variables have the collation of its call. A field has that of its column.
CREATE FUNCTION convert_in_sql(word text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(word)';
CREATE FUNCTION convert_copy(word text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE copy text := word; BEGIN RETURN upper(copy) || upper('é') || convert_in_sql($1); END $$;
SELECT id, convert_in_sql(word), convert_copy(word), scanned FROM (SELECT id, ${value} AS word FROM words w) s, convert_copy(word) scanned;
CREATE FUNCTION convert_fields(word_id int) RETURNS text[] LANGUAGE plpgsql AS $$ DECLARE whole words; found_row record; copy words.declared%TYPE := 'é'; checked ascii_text := 'é'; BEGIN SELECT * INTO whole FROM words WHERE id = word_id; SELECT declared, plain INTO found_row FROM words WHERE id = word_id; RETURN ARRAY[upper(whole.declared), upper(whole.plain), upper(found_row.declared), upper(found_row.plain), upper(copy), upper(checked)]; END $$;
SELECT convert_fields(3);
CREATE FUNCTION list_words() RETURNS SETOF words LANGUAGE sql AS 'TABLE words';
SELECT upper(declared), upper(plain) FROM list_words();
SELECT upper((w).declared), upper((w).plain) FROM (SELECT w FROM words w) copied;
CREATE FUNCTION convert_new_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.plain := upper(NEW.declared) || upper(NEW.plain); RETURN NEW; END $$;
CREATE TRIGGER convert BEFORE INSERT ON words FOR EACH ROW WHEN (upper(NEW.declared) <> 'É') EXECUTE FUNCTION convert_new_row();
INSERT INTO words (id, declared, plain) VALUES (6, 'é', 'é'), (7, 'É', 'é') RETURNING plain;

-- A field keeps its collation in a record variable and in an array.
CREATE TYPE word_pair AS (declared text COLLATE "C", plain text);
SELECT attname, attcollation FROM pg_attribute a JOIN pg_type t ON a.attrelid = t.typrelid WHERE typname = 'word_pair' AND pg_type_is_visible(t.oid);
CREATE FUNCTION get_word() RETURNS words LANGUAGE sql AS 'SELECT * FROM words WHERE id = 3';
CREATE FUNCTION convert_copies() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE whole words := get_word(); list word_pair[] := ARRAY[ROW('é', 'é')::word_pair]; found_row record; copy record; BEGIN copy := whole; RETURN NEXT upper(copy.declared) || upper(copy.plain); SELECT plain, declared INTO found_row FROM words WHERE id = 3; copy := found_row; RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := get_word(); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := list[1]; RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := coalesce(whole, whole); RETURN NEXT upper(copy.declared) || upper(copy.plain); FOREACH copy IN ARRAY list LOOP RETURN NEXT upper(copy.declared) || upper(copy.plain); END LOOP; RETURN QUERY SELECT upper(declared) || upper(plain) FROM unnest(list); END $$;
SELECT convert_copies();
CREATE FUNCTION convert_constructed_row() RETURNS text LANGUAGE plpgsql AS $$ DECLARE whole words := get_word(); copy record; BEGIN copy := ROW(whole.declared, whole.plain); RETURN upper(copy.f1) || upper(copy.f2); END $$;
SELECT convert_constructed_row();
CREATE FUNCTION convert_queried_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE copy record; BEGIN copy := (SELECT words FROM words WHERE id = 3); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT get_word()); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT (array_agg(words))[1] FROM words WHERE id = 3); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT first_value(words) OVER () FROM words WHERE id = 3); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (WITH source AS (SELECT words AS word FROM words WHERE id = 3) SELECT word FROM source); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT words FROM words WHERE id = 3 UNION ALL SELECT words FROM words WHERE false); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT words FROM (SELECT 3) AS ids (id) LEFT JOIN words USING (id)); RETURN NEXT upper(copy.declared) || upper(copy.plain); copy := (SELECT source FROM (SELECT plain AS declared, declared AS plain FROM words WHERE id = 3) AS source); RETURN NEXT upper(copy.declared) || upper(copy.plain); END $$;
SELECT convert_queried_rows();
CREATE FUNCTION convert_nested_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE parent record; child record; copy record; BEGIN SELECT 1 AS id, words AS word INTO parent FROM words WHERE id = 3; copy := parent.word; RETURN NEXT upper(copy.declared) || upper(copy.plain); SELECT parent AS inner_row INTO parent; child := parent.inner_row; copy := child.word; RETURN NEXT upper(copy.declared) || upper(copy.plain); EXECUTE 'SELECT words FROM words WHERE id = 3' INTO parent; copy := parent.words; RETURN NEXT upper(copy.declared) || upper(copy.plain); FOR parent IN SELECT words FROM words WHERE id = 3 LOOP copy := parent.words; END LOOP; RETURN NEXT upper(copy.declared) || upper(copy.plain); END $$;
SELECT convert_nested_rows();
CREATE FUNCTION convert_computed_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE letter text := 'é'; copy record; BEGIN copy := ROW((letter || '') COLLATE "C", letter); RETURN NEXT upper(copy.f1) || upper(copy.f2); copy := ROW('é'::text, 'é'::text COLLATE "POSIX"); RETURN NEXT upper(copy.f1) || upper(copy.f2); copy := ROW(letter, letter); RETURN NEXT upper(copy.f1) || upper(copy.f2); copy := (SELECT ROW(declared || '', plain) FROM words WHERE id = 3); RETURN NEXT upper(copy.f1) || upper(copy.f2); END $$;
SELECT convert_computed_rows();
CREATE FUNCTION convert_argument(id int, word record, suffix text DEFAULT '') RETURNS text LANGUAGE plpgsql STRICT AS $$ BEGIN RETURN upper(word.declared) || upper(word.plain) || suffix; END $$;
CREATE FUNCTION forward_argument(word record) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN convert_argument(1, word); END $$;
SELECT convert_argument(id, words), convert_argument(id, words, '!'), forward_argument(words) FROM words WHERE id = 3;
SELECT * FROM convert_argument(1, get_word());
SELECT upper(declared), upper(plain) FROM unnest(ARRAY[ROW('é', 'é')]::word_pair[]);
SELECT upper((ROW(plain, declared)::word_pair).declared), upper((ROW(plain, declared)::word_pair).plain) FROM words WHERE id = 3;
CREATE OR REPLACE FUNCTION convert_new_row() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE copy record; BEGIN copy := NEW; NEW.plain := upper(copy.declared) || upper(copy.plain); RETURN NEW; END $$;
INSERT INTO words (id, declared, plain) VALUES (8, 'é', 'é') RETURNING plain;

-- Stored expressions.
CREATE TABLE codes (id int PRIMARY KEY, code text COLLATE "C" CHECK (upper(code) <> 'Ö'), plain text, converted text GENERATED ALWAYS AS (upper(plain COLLATE "C") || convert_in_sql(plain COLLATE "C")) STORED);
CREATE UNIQUE INDEX ON codes (lower(code));
INSERT INTO codes VALUES (1, 'é', 'é'), (2, 'É', 'a'), (3, 'öa', 'ö'), (4, 'ö', NULL) RETURNING *;
INSERT INTO codes VALUES (5, 'öA') ON CONFLICT (lower(code)) DO NOTHING;
SELECT id FROM codes WHERE lower(code) = 'É';
SELECT id FROM codes WHERE lower(code) IN ('É', 'öa', NULL);
DELETE FROM codes WHERE id = 2;
ALTER TABLE codes ALTER code TYPE text;
DELETE FROM codes WHERE id = 4;
ALTER TABLE codes ALTER code TYPE text;
SELECT id FROM codes WHERE lower(code) = lower('É');
INSERT INTO codes VALUES (2, 'É');
