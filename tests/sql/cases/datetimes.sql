-- let inputs: '2024-02-29' ; '2023-02-29' ; '2024-13-01' ; '2024-1-2 3:4:5' ; '2024-01-02 03:04:05.1234567+05:30' ; '2024-01-02 03:04-0800' ; '1970-01-01 +00' ; '2024-01-02 24:00:00' ; '2024-01-02 23:59:60' ; '2024-01-02 25:00' ; '2024-07-02 10:00 Europe/Warsaw' ; '2024-07-02 10:00 PST' ; '2024-07-02 10:00 Mars/Base' ; '2024-07-02 10:00 +16' ; '20240102' ; '01/02/2024' ; '1/2/24' ; '13/01/2024' ; '2024/01/02' ; 'January 8, 1999' ; '08-Jan-1999' ; '1999-Jan-08' ; '0044-03-15 BC' ; '0000-01-01' ; '294276-12-31 23:59:59' ; '5874898-01-01' ; 'epoch' ; 'infinity' ; '-infinity' ; '' ; 'soon' ; '2024' ; '04:05' ; '12:00 AM' ; '04:05:06.789-08' ; '040506' ; '1850-06-01 12:00'
-- let types: date ; time ; timestamp ; timestamptz ; timestamp(1)
SELECT ${inputs}::${types};
-- As a time, PostgreSQL refuses the first five of these and reads the last as 20:24-01.
-- let inputs: '2024-01-02T03:04:05.6789Z' ; '20240102T030405' ; '8 Jan 1999 4:05 PM' ; 'Fri, 08 Jan 1999 04:05:06 GMT' ; 'Fri Jan 08 04:05:06 1999 EST' ; '2024-01'
SELECT ${inputs}::timestamp;
SELECT '294277-01-01'::${types};
-- let interval_inputs: '1 year 2 mons 3 days 04:05:06.7' ; '-1 day +2 hours' ; '1.5 years' ; '1.75 months' ; '1.5 weeks' ; '0.5 days' ; '90 min' ; '1h30m' ; '@ 3 days ago' ; '1-2' ; '-1-2 3 -4:05:06' ; '3 4:05' ; '100:00:00' ; '1:60' ; '2:03.5' ; '15' ; '0' ; 'P1Y2M3DT4H5M6.5S' ; 'P2W' ; 'PT-1.5H' ; '1 day 1 day' ; '1 fortnight' ; '' ; '2147483648 days' ; '178956971 years' ; '1 millennium 2 centuries 3 decades' ; '5 ms 7 us'
-- let interval_types: interval ; interval(0) ; interval day ; interval year to month ; interval hour to minute
SELECT ${interval_inputs}::${interval_types};
SELECT interval '1' day, interval '2' year, interval '1.234' second(1), interval '1 2' day to hour;

-- let values: date '2024-01-31' ; date '0001-01-01 BC' ; date 'infinity' ; time '23:30:15.25' ; timestamp '2021-01-03 04:05:06.789' ; timestamp '-infinity' ; timestamptz '2024-03-30 23:30:00+00' ; interval '1 year 5 mons -3 days 25:06:07.5'
-- let intervals: interval '1 month' ; interval '1 day' ; interval '-24 hours' ; interval '13 mons 45 days -50:00:00.5' ; interval '-1 mon 1 hour'
-- let signs: + ; -
-- let units: 'microseconds' ; 'milliseconds' ; 'second' ; 'minute' ; 'hour' ; 'day' ; 'week' ; 'month' ; 'quarter' ; 'year' ; 'decade' ; 'century' ; 'millennium' ; 'epoch' ; 'dow' ; 'isodow' ; 'doy' ; 'isoyear' ; 'julian' ; 'timezone' ; 'timezone_hour' ; 'other'
-- let factors: 0 ; 2 ; -0.5 ; 3.3 ; 1e20
-- binary
SELECT ${values};
SELECT ${intervals} * ${factors};
SELECT ${intervals} / ${factors};
SELECT ${intervals} < ${intervals}, interval '1 mon' = interval '30 days';
SELECT justify_hours(i), justify_days(i), justify_interval(i), -i FROM (SELECT ${intervals}) AS t(i);
SELECT date '2024-01-31' ${signs} 30, 1 + date '2024-12-31';
SELECT make_date(2024, 2, 29), make_date(-44, 3, 15), make_time(1, 2, 3.5), make_timestamp(2024, 1, 2, 3, 4, 5.5), make_interval(1, 2, 3, 4, 5, 6, 7.5), make_interval();
-- let periods: date '2024-01-01', date '2024-01-03' ; date '2024-01-04', date '2024-01-02' ; date '2024-01-03', interval '1 day' ; date '2024-01-01', date '2024-01-01' ; NULL::date, date '2024-01-02' ; date '2024-01-01', NULL::interval
SELECT (${periods}) OVERLAPS (${periods});
SELECT make_date(2023, 2, 29);
SELECT make_time(24, 0, 1);
SELECT date_bin('15 minutes', timestamp '2020-02-11 15:44:17', '2001-01-01'), date_bin('1 day', timestamptz '1999-02-11 15:44:17', '2001-01-01 06:00');
SELECT date_bin('1 month', now(), now());
SELECT now() = transaction_timestamp(), current_date = now()::date, 'now'::timestamptz = now(), 'tomorrow'::date - 'yesterday'::date, age(current_date::timestamp), clock_timestamp() >= statement_timestamp();

SET TIME ZONE 'Europe/Warsaw';
SELECT ${inputs}::timestamptz;
SELECT ${values} ${signs} ${intervals};
SELECT ${values} - ${values};
SELECT ${values} < ${values};
SELECT (${values})::${types};
SELECT extract(${units} FROM ${values});
SELECT date_part(${units}, ${values});
SELECT date_trunc(${units}, ${values});
SELECT isfinite(date 'infinity'), isfinite(now()), to_timestamp(1700000000.5), to_timestamp('infinity');
-- let instants: timestamp '2024-03-31 02:30' ; timestamp '2024-10-27 02:30' ; timestamptz '2024-10-27 00:30+00' ; timestamptz '2001-01-31 01:30+00' ; timestamp '2100-07-01'
-- let zones: 'UTC' ; 'america/new_york' ; 'Europe/Warsaw' ; 'Asia/Kolkata' ; 'CET' ; 'UTC+3' ; '+03:00' ; '-5' ; 'Nowhere' ; interval '-08:00'
SELECT ${instants} AT TIME ZONE ${zones};
SELECT age(${instants}, ${instants});
SELECT date_trunc('day', timestamptz '2024-03-10 12:00+00', 'America/New_York'), make_timestamptz(2024, 7, 1, 0, 0, 0), make_timestamptz(2024, 7, 1, 0, 0, 0, '+02');
SELECT * FROM generate_series(timestamptz '2024-03-30', '2024-04-01', '1 day');
SELECT * FROM generate_series(date '2024-01-31', date '2024-04-30', interval '1 month');
-- let templates: 'YYYY-MM-DD HH24:MI:SS.US' ; 'FMDay, FMDDth FMMonth YY' ; 'DAY Dy dy MON Month mon' ; 'HH12:MI am A.M. MS FF2 SSSS' ; 'IYYY-IW-ID IDDD DDD D W WW Q CC J' ; 'Y,YYY YYY Y BC ad RM rm' ; 'TZ tz TZH:TZM OF' ; '"Week" IW "of" YYYY\"' ; 'YYYY-MM-DD"T"HH24:MI:SS"Z"' ; ''
-- let formatted: date '2024-01-01' ; timestamp '2021-01-03 14:05:06.789' ; timestamptz '2024-07-22 00:30+00' ; timestamp '0044-03-15 BC' ; timestamp 'infinity'
SELECT to_char(${formatted}, ${templates});
SELECT to_char(interval '1 year 2 mons 3 days 27:05:06', 'YYYY MM DD HH24 HH:MI:SS'), to_char(interval '-90 min', 'HH24:MI'), to_char(time '13:05', 'HH12:MI');
SELECT to_char(interval '1 day', 'Day');
-- let scans: '2024-03-05', 'YYYY-MM-DD' ; '20240305', 'YYYYMMDD' ; '5 Mar 2024', 'DD Mon YYYY' ; 'march 5th, 24', 'Month DDth, YY' ; '05/03/2024 1:02 PM', 'DD/MM/YYYY HH:MI AM' ; '2024-03-05T10:11:12.5', 'YYYY-MM-DD"T"HH24:MI:SS.MS' ; '2024-03-05 10:11 -03:30', 'YYYY-MM-DD HH24:MI TZH:TZM' ; '2024 065', 'YYYY DDD' ; '2024-10-2', 'IYYY-IW-ID' ; '2024-02-30', 'YYYY-MM-DD' ; '2024-xx-01', 'YYYY-MM-DD' ; '2024-03', 'YYYY-MM-DD' ; '13:00', 'HH:MI' ; '25:00', 'HH24:MI' ; '  2024   3', 'YYYY MM' ; '2460000', 'J' ; '44 BC', 'YYYY BC' ; '2024 UTC', 'YYYY TZ'
SELECT to_date(${scans});
SELECT to_timestamp(${scans});
-- let session_zones: 'UTC' ; 'Asia/Kathmandu' ; -7 ; 'UTC+3'
SET TIME ZONE ${session_zones};
SELECT timestamptz '2024-01-02 03:04:05', timestamptz '2024-01-02 03:04:05+00'::text, to_json(timestamptz '2024-01-02 03:04:05+00');

-- A date of three numbers has one kind of separator.
-- let date_separator: '.' ; '. ' ; ' .' ; '/' ; '/ ' ; '-' ; '- '
-- let year_separator: '.' ; '. ' ; '/' ; '/ ' ; '-' ; ' '
SELECT ('4' || ${date_separator} || '3' || ${year_separator} || '2024')::date;
SELECT '4 / 3 / 2024'::date, '4 3 2024'::date, '4, 3, 2024'::date, '20240304'::date;
SELECT '4. 3. 2024 10:30'::timestamptz;
SELECT to_char(term, '<Qth>') FROM unnest('{1 hour, 1 year, 4 months, -4 months}'::interval[]) term;
-- expect: 22023
SELECT timestamptz '2024-01-01 12:00+00' AT TIME ZONE '5.5';
-- let hyphenated_date: '2024-03-04' ; '03-04-24' ; '04-Mar-2024' ; '2024/03/04' ; '2024.03.04' ; '2024-03-04 ' ; 'today'
-- let hyphenated_time: '-10:30:15' ; '-10:30' ; '-1030' ; '-10' ; '+10' ; ' 10:30-05'
SELECT (${hyphenated_date} || ${hyphenated_time})::timestamptz;
SELECT 'today-1'::date;
SELECT '2024-03-04 PM'::timestamp, '2024-03-04 AM'::timestamp, '2024-03-04 PM'::date;
SELECT 'PM'::time;

-- let epoch_suffix: PM ; AM ; 10:00 ; 10:00 PM ; +02 ; BC
select t::timestamp, t::timestamptz, t::date from (select 'epoch ${epoch_suffix}' t) s;
