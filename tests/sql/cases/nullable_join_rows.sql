-- An outer join pads the whole row of a join with NULL fields, and makes any other row NULL.
CREATE TABLE a (id int PRIMARY KEY);
CREATE TABLE b (id int PRIMARY KEY, x int);
CREATE TABLE c (id int, y int);
INSERT INTO a VALUES (1), (2);
INSERT INTO b VALUES (1, 1), (3, 3);
INSERT INTO c VALUES (1, 1), (4, 4);

-- let kind: LEFT ; FULL
SELECT a.id, to_json(j)::text FROM a ${kind} JOIN (b JOIN c USING (id)) j ON j.id = a.id;
SELECT count(j) FROM a ${kind} JOIN (b FULL JOIN c USING (id)) j ON j.id = a.id;
SELECT (SELECT j::text) FROM (b JOIN c USING (id)) j RIGHT JOIN a ON j.id = a.id;
SELECT j::text FROM a LEFT JOIN ((SELECT 1 AS k) s CROSS JOIN (SELECT coalesce(y, 5) FROM c) t) j ON k = id;
SELECT j::text, d::text FROM a LEFT JOIN ((b JOIN c USING (id)) j CROSS JOIN a d) ON j.id = a.id;
SELECT d.id FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id JOIN a d ON j::text = '(,,)';
SELECT r::text FROM a LEFT JOIN (SELECT j AS r, id FROM (b JOIN c USING (id)) j) s USING (id);
SELECT to_json(j)::text FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id GROUP BY j.id, x, y;
SELECT to_json(j)::text FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id GROUP BY j;
SELECT to_json(j)::text FROM a JOIN (b JOIN c USING (id)) j ON j.id = a.id GROUP BY j;
SELECT DISTINCT j::text FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id ORDER BY j::text;
SELECT a.id, jsonb_agg(j) FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id GROUP BY a.id;
SELECT (j).x FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id;
SELECT (r).x FROM (SELECT j AS r FROM a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id) s;
SELECT a.id, x FROM a ${kind} JOIN (b JOIN c USING (id)) j ON j.id = a.id AND j IS NOT NULL;
SELECT j::text FROM a d ${kind} JOIN (a LEFT JOIN (b JOIN c USING (id)) j ON j.id = a.id) ON d.id = x;
