-- No statement computes the key of a row that a partial index excludes.
CREATE TABLE events (id int PRIMARY KEY, kind text, reference text, amount int CHECK (amount > 0));
INSERT INTO events VALUES (1, 'note', 'abc'), (2, 'order', '2'), (3, NULL, 'def');
CREATE UNIQUE INDEX order_references ON events ((reference::int)) WHERE kind = 'order';
CREATE INDEX ON events ((10 / (id - 1))) WHERE id > 1;

-- let target: (id) ; ((reference::int)) WHERE kind = 'order'
INSERT INTO events VALUES (4, 'note', 'abc') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO events VALUES (4, 'note', 'abc') ON CONFLICT ${target} DO NOTHING RETURNING *;
INSERT INTO events VALUES (4, 'note', 'ghi') ON CONFLICT ${target} DO UPDATE SET reference = excluded.reference RETURNING *;
INSERT INTO events VALUES (5, 'note', 'abc', 0) ON CONFLICT ${target} DO NOTHING;
INSERT INTO events VALUES (5, 'order', 'abc') ON CONFLICT ${target} DO NOTHING;
INSERT INTO events VALUES (5, NULL, 'abc'), (6, 'order', '2'), (7, 'order', '7') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO events SELECT id + 10, kind, reference FROM events
ON CONFLICT ((reference::int)) WHERE kind = 'order' DO UPDATE SET amount = 1 RETURNING *;
-- parameters: [20, "note", "abc"]
INSERT INTO events VALUES ($1, $2, $3) ON CONFLICT ((reference::int)) WHERE kind = 'order' DO UPDATE SET amount = 2 RETURNING *;
INSERT INTO events VALUES (21, 'order', '7')
ON CONFLICT ((reference::int)) WHERE kind = 'order' DO UPDATE SET kind = 'note', reference = 'abc' RETURNING *;

UPDATE events SET reference = reference || 'x' WHERE kind = 'note' RETURNING *;
UPDATE events SET kind = 'order', reference = '1' WHERE id = 1 RETURNING *;
UPDATE events SET kind = 'note', reference = 'abc', id = 30 WHERE id = 2 RETURNING *;
-- input: 31,note,abc,1
COPY events FROM STDIN (FORMAT csv);
DELETE FROM events WHERE id IN (3, 4) RETURNING *;
ALTER TABLE events ALTER amount TYPE bigint;
SELECT * FROM events ORDER BY id;
