-- An uncorrelated subquery in CASE or COALESCE fails the statement only if a row evaluates it.
CREATE TABLE payments (id int PRIMARY KEY, amount int);
CREATE TABLE fees (id int PRIMARY KEY, rate int);
INSERT INTO payments SELECT g, g FROM generate_series(1, 20) g;
INSERT INTO fees SELECT g, g - 1 FROM generate_series(1, 9) g;
-- let subquery: SELECT rate FROM fees ; SELECT 1 / rate FROM fees WHERE id = 1 ; SELECT max(1 / rate) FROM fees
-- let subquery: SELECT (SELECT rate FROM fees) + 1 ; SELECT max(rate) FROM fees ; SELECT rate FROM fees WHERE id = 0
-- let threshold: 19 ; 20
SELECT id, CASE WHEN id > ${threshold} THEN (${subquery}) ELSE 0 END FROM payments;
SELECT sum(coalesce(nullif(id, ${threshold} + 1), (${subquery}))) FROM payments;
SELECT count(*) FROM payments WHERE CASE WHEN id <= ${threshold} THEN true ELSE amount > (${subquery}) END;
SELECT amount FROM payments WHERE id = CASE WHEN (SELECT max(id) FROM payments) > ${threshold} THEN (${subquery}) ELSE 1 END;
SELECT CASE WHEN id > ${threshold} THEN (${subquery}) END, count(*) FROM payments GROUP BY 1;
UPDATE payments SET amount = CASE WHEN id > ${threshold} THEN (${subquery}) ELSE amount + 1 END RETURNING *;
UPDATE payments SET amount = CASE WHEN id > ${threshold} THEN (${subquery}) ELSE 1 END WHERE id = 20 RETURNING *;
-- A second reader of a WITH query gets its error too.
-- let other: 0 ; (SELECT count(inverse) FROM inverses)
WITH inverses AS MATERIALIZED (SELECT 1 / rate AS inverse FROM fees)
SELECT CASE WHEN id > ${threshold} THEN (SELECT max(inverse) FROM inverses) END, ${other} FROM payments;
BEGIN;
UPDATE fees SET rate = rate * 2;
UPDATE payments SET amount = CASE WHEN id > 20 THEN (SELECT max(1 / rate) FROM fees) ELSE 7 END;
COMMIT;
SELECT * FROM payments JOIN fees USING (id);
