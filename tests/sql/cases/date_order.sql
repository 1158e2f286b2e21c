CREATE TABLE bookings (id int PRIMARY KEY, day date, written text);
-- let input: '03/04/2024' ; '3.4.24' ; '25-12-2024' ; '12/25/2024' ; '2024-03-04' ; '240304' ; '03 Apr 05' ; 'Apr 3, 2024' ; '03-Apr-2024' ; 'Apr 03 05' ; '01 02 03' ; '03.04.2024 10:11+02' ; '31/04/2024'
-- let type: date ; timestamp ; timestamptz
SET DateStyle = 'ISO, DMY';
SHOW DateStyle;
SELECT ${input}::${type};
SELECT ${input}::text::${type};
SELECT '{01/02/03}'::date[], to_date('01/02/03', 'MM/DD/YY');
-- parameters: ["01/02/03"]
SELECT $1::date;
INSERT INTO bookings VALUES (11, '01/02/03', '04.05.06');
-- input: 12,01.02.03,07/08/09
COPY bookings FROM STDIN (FORMAT csv);
CREATE VIEW view_1 AS SELECT '01/02/03'::date AS day;
SELECT id, day, written::date, day = '01/02/03', (TABLE view_1) FROM bookings WHERE written::date > '1/1/1';
SET DateStyle = ymd;
SHOW DateStyle;
SELECT ${input}::${type};
SELECT ${input}::text::${type};
SELECT '{01/02/03}'::date[], to_date('01/02/03', 'MM/DD/YY');
-- parameters: ["01/02/03"]
SELECT $1::date;
INSERT INTO bookings VALUES (21, '01/02/03', '04.05.06');
-- input: 22,01.02.03,07/08/09
COPY bookings FROM STDIN (FORMAT csv);
CREATE VIEW view_2 AS SELECT '01/02/03'::date AS day;
SELECT id, day, written::date, day = '01/02/03', (TABLE view_1) FROM bookings WHERE written::date > '1/1/1';
SET DateStyle = US;
SHOW DateStyle;
SELECT ${input}::${type};
SELECT ${input}::text::${type};
SELECT '{01/02/03}'::date[], to_date('01/02/03', 'MM/DD/YY');
-- parameters: ["01/02/03"]
SELECT $1::date;
INSERT INTO bookings VALUES (31, '01/02/03', '04.05.06');
-- input: 32,01.02.03,07/08/09
COPY bookings FROM STDIN (FORMAT csv);
CREATE VIEW view_3 AS SELECT '01/02/03'::date AS day;
SELECT id, day, written::date, day = '01/02/03', (TABLE view_1) FROM bookings WHERE written::date > '1/1/1';
SET DateStyle = European;
SET DateStyle = ISO;
SHOW DateStyle;
SET DateStyle = 'DMY, MDY';
RESET DateStyle;
SELECT '01/02/03'::date;
-- expect: 0A000
SET DateStyle = German;
