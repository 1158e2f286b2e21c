-- Results are cast to text, because the type's OID differs.
CREATE EXTENSION citext;
CREATE TABLE users (email citext PRIMARY KEY, name citext UNIQUE, note text, tags citext[]);
CREATE TABLE logins (id int PRIMARY KEY, email citext REFERENCES users ON UPDATE CASCADE);
CREATE INDEX ON logins (email);
INSERT INTO users VALUES ('Ann@Example.com', 'Ann', 'ANN', '{A,b}'), ('bob@example.com', 'BOB', 'BOB', '{a,B}'), ('Zoe@example.com', 'Zoë', NULL, NULL), ('_', '', '', '{}');
-- let duplicate: 'ANN@example.COM', 'x' ; 'x', 'aNN' ; 'y'::text, 'ZOË'::varchar
INSERT INTO users VALUES (${duplicate});
INSERT INTO users VALUES ('BOB@EXAMPLE.COM', 'Bob') ON CONFLICT (email) DO UPDATE SET name = excluded.name RETURNING email::text, name::text;
INSERT INTO logins VALUES (1, 'ANN@EXAMPLE.COM'), (2, 'ann@example.com'), (3, 'Bob@example.com');
INSERT INTO logins VALUES (4, 'nobody');
-- let column: email ; name
-- let operator: = ; <> ; < ; >= ; LIKE ; NOT LIKE ; ILIKE ; ~ ; !~ ; ~* ; SIMILAR TO ; IS DISTINCT FROM
-- let operand: 'aNN' ; 'aNN'::text ; 'Ann'::varchar ; 'ANN@example.com'::citext ; note ; 'a%'
SELECT name::text FROM users WHERE ${column} ${operator} ${operand} ORDER BY ${column};
SELECT name::text FROM users WHERE name IN ('ann', 'ZOË') OR email = ANY ('{BOB@example.com}');
-- parameters: ["ANN@example.com"]
SELECT name::text FROM users WHERE email = $1::text::citext;
SELECT id, u.email::text, l.email::text FROM users u JOIN logins l USING (email) WHERE l.email = 'aNN@example.com';
SELECT count(*), lower(email) FROM logins GROUP BY email;
SELECT count(DISTINCT tags), min(email)::text, max(name)::text, bool_or('B' = ANY (tags) AND tags @> '{b}') FROM users;
SELECT name || '!', length(name), upper(name), to_json(name), to_jsonb(users), name::char(2), coalesce(name, note) FROM users;
SELECT true::citext::text, 'a '::char(3)::citext::text, 1::citext::int;
UPDATE users SET email = upper(email) RETURNING email::text;
SELECT id, email::text FROM logins;
ALTER TABLE users ALTER note TYPE citext;
CREATE VIEW matches AS SELECT note FROM users WHERE note = 'ann'::citext AND name LIKE 'a%';
SELECT note::text, pg_typeof(note)::text FROM matches;
-- expect: 0A000
SELECT replace(name, 'a', 'b') FROM users;
SELECT replace(name::text, 'a', 'b') FROM users;
DROP TABLE logins, users CASCADE;
DROP EXTENSION citext;
