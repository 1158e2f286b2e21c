-- A modification finds its rows by their keys, and then looks up replicated tables.
CREATE TABLE stock (store int, item int, quantity int, code text UNIQUE, PRIMARY KEY (store, item));
CREATE TABLE items (id int PRIMARY KEY, kind int, price int) DISTRIBUTE BY REPLICATION;
CREATE TABLE kinds (id int PRIMARY KEY, factor int) DISTRIBUTE BY REPLICATION;
CREATE TABLE demands (id int PRIMARY KEY, s int, i int, n int);
INSERT INTO stock SELECT s, i, 100, s || '-' || i FROM generate_series(1, 4) s, generate_series(1, 40) i;
INSERT INTO items SELECT i, nullif(i % 4, 0), 10 * i FROM generate_series(2, 38) i;
INSERT INTO kinds VALUES (1, 2), (2, 3);
INSERT INTO demands VALUES (1, 1, 2, 5), (2, 1, 2, 5), (3, 2, 1, 6), (4, 3, 5, 70), (5, 4, 8, 8), (6, 9, 9, 9), (7, NULL, 3, 1);

-- let source: (SELECT * FROM demands WHERE id IN (1, 2, 3, 4, 5, 6, 7)) d ; (VALUES (1, 2, 5), (1, 2, 5), (2, 1, 6), (3, 5, 70), (4, 8, 8)) d (s, i, n)
-- let key: store = s AND item = i ; store = s
-- let tables: items WHERE items.id = item ; items WHERE items.id = item + 1 AND price > n ; items, kinds WHERE items.id = item AND kinds.id = kind AND factor > 1
-- let assignment: quantity = quantity - n * price ; code = code || price
UPDATE stock SET ${assignment} FROM ${source}, ${tables} AND ${key} RETURNING stock.*, n, price;
UPDATE stock SET quantity = quantity + price FROM ${source}, ${tables} AND ${key};
SELECT * FROM stock ORDER BY 1, 2;
UPDATE stock SET quantity = 1 / (price - 20) FROM ${source}, items WHERE items.id = item AND store = s;
UPDATE stock SET store = store + price FROM ${source}, items WHERE items.id = item AND store = s AND item = i + 1 RETURNING stock.*;
DELETE FROM stock USING ${source}, ${tables} AND ${key} RETURNING stock.*, n, price;
SELECT * FROM stock ORDER BY 1, 2;
