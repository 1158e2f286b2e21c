-- All conversions of a statement read the old row, and checks see only the new row.
CREATE TABLE fees (id int PRIMARY KEY, amount int, fee int DEFAULT 1, rate int, CHECK (fee < amount));
INSERT INTO fees VALUES (1, 1000, 2, 3), (2, 250000, 0, 4);
ALTER TABLE fees ALTER amount TYPE numeric(14, 2) USING amount / 100.0, ALTER fee TYPE numeric(14, 2) USING fee * amount / 1000.0;
TABLE fees;
ALTER TABLE fees ALTER fee TYPE bigint USING fee * 100, ALTER amount TYPE bigint USING amount * 100;
TABLE fees;
ALTER TABLE fees ALTER rate TYPE bigint USING fee, ALTER fee TYPE int USING rate;
TABLE fees;
ALTER TABLE fees ALTER fee TYPE bigint USING amount, ALTER amount TYPE bigint USING fee;
ALTER TABLE fees ALTER fee TYPE bigint, ALTER fee TYPE numeric;
ALTER TABLE fees ALTER id TYPE bigint USING id + rate, DROP rate, DROP CONSTRAINT fees_check, ALTER fee DROP DEFAULT,
  ALTER id SET DEFAULT 5000000000, ADD note text DEFAULT 'n', ALTER fee TYPE boolean USING id > 1, ALTER fee SET DEFAULT true;
INSERT INTO fees DEFAULT VALUES;
TABLE fees;

CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes);
INSERT INTO nodes VALUES (1, NULL), (2, 1);
ALTER TABLE nodes ALTER id TYPE text USING 'n' || id, ALTER parent_id TYPE text USING 'n' || parent_id;
ALTER TABLE nodes ALTER id TYPE text USING 'a' || id, ALTER parent_id TYPE text USING 'b' || parent_id;
TABLE nodes;

CREATE TABLE entries (id int PRIMARY KEY, amount int, doubled int GENERATED ALWAYS AS (amount * 2) STORED);
INSERT INTO entries VALUES (1, 10);
ALTER TABLE entries ALTER doubled TYPE bigint USING 0;
ALTER TABLE entries ALTER doubled TYPE bigint;
TABLE entries;
ALTER TABLE entries ALTER id TYPE bigint, DROP doubled, ALTER amount TYPE text;
TABLE entries;

-- A check can have another result for a wider type.
CREATE TABLE cards (id int PRIMARY KEY, flags int CHECK (flags << 31 <= 0), mask int CHECK (length(to_hex(mask)) <= 8));
INSERT INTO cards VALUES (1, 1, -1);
ALTER TABLE cards ALTER flags TYPE bigint;
ALTER TABLE cards ALTER id TYPE bigint, ALTER mask TYPE bigint;
UPDATE cards SET flags = 0, mask = 1;
ALTER TABLE cards ADD CHECK (flags > 0) NOT VALID;
ALTER TABLE cards ALTER flags TYPE bigint, ALTER mask TYPE bigint;
TABLE cards;
