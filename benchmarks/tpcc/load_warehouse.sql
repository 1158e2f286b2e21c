-- The initial rows of the warehouse with the ID :warehouse.

INSERT INTO warehouse
SELECT :warehouse, random() * 0.2, 300000, left(filler, 8),
       left(filler, 15), right(filler, 15), substr(filler, 9, 15), left(filler, 2), '123411111'
FROM md5(random()::text) filler;

INSERT INTO district
SELECT :warehouse, id, random() * 0.2, 30000, 3001, left(filler, 8),
       left(filler, 15), right(filler, 15), substr(filler, 9, 15), left(filler, 2), '123411111'
FROM (SELECT id, md5(random()::text) AS filler FROM generate_series(1, 10) id) districts;

INSERT INTO customer
SELECT :warehouse, district_id, id, right(filler, 8 + id % 9), 'OE',
       format_last_name(CASE WHEN id <= 1000 THEN id - 1
                        ELSE ((floor(random() * 256)::int | floor(random() * 1000)::int) + 157) % 1000 END),
       left(filler, 15), right(filler, 15), substr(filler, 9, 15), left(filler, 2), '123411111',
       left(filler, 16), now(), CASE WHEN random() < 0.1 THEN 'BC' ELSE 'GC' END, 50000,
       random() * 0.5, -10, 10, 1, 0, left(repeat(filler, 16), 300 + id % 201)
FROM (SELECT district_id, id, md5(random()::text) AS filler
      FROM generate_series(1, 10) district_id, generate_series(1, 3000) id) customers;

INSERT INTO history
SELECT :warehouse, district_id, :warehouse, district_id, id, now(), 10, left(md5(id::text), 12 + id % 13)
FROM generate_series(1, 10) district_id, generate_series(1, 3000) id;

-- 1801 and 3000 are coprime, so each customer has one order.
INSERT INTO orders
SELECT :warehouse, district_id, id, 1 + id * 1801 % 3000, now(),
       CASE WHEN id <= 2100 THEN 1 + floor(random() * 10) END, 5 + id % 11, true
FROM generate_series(1, 10) district_id, generate_series(1, 3000) id;

INSERT INTO new_order
SELECT :warehouse, district_id, id FROM generate_series(1, 10) district_id, generate_series(2101, 3000) id;

INSERT INTO order_line
SELECT :warehouse, district_id, id, number, 1 + floor(random() * 100000), :warehouse,
       CASE WHEN id <= 2100 THEN now() END, 5,
       CASE WHEN id <= 2100 THEN 0 ELSE 0.01 + random() * 9999.98 END, left(md5(id::text), 24)
FROM generate_series(1, 10) district_id, generate_series(1, 3000) id, generate_series(1, 5 + id % 11) number;

INSERT INTO stock
SELECT :warehouse, id, 10 + floor(random() * 91), 0, 0, 0,
       left(CASE WHEN random() < 0.1 THEN 'ORIGINAL' ELSE '' END || repeat(filler, 3), 26 + id % 25),
       filler, filler, filler, filler, filler, filler, filler, filler, filler, filler
FROM (SELECT id, left(md5(random()::text), 24) AS filler FROM generate_series(1, 100000) id) items;
