-- NULLIF keeps the type of a date or a timestamp, whatever it is compared with.
set time zone 'Asia/Tokyo';
create table times (id int primary key, d date, t timestamp, p timestamp(0), z timestamptz,
  age int generated always as (nullif(d + 0, t) - date '2024-01-01') stored, check (nullif(d, t) + 1 > d));
create unique index on times (nullif(d, t));
insert into times values (1, '2024-01-05', '2024-01-05', '2024-01-05', '2024-01-05'), (2, null, null, null, null),
  (3, '2024-01-06', '2024-01-06 12:00', '2024-01-07', '2024-01-06 00:00+00'), (4, '300000-01-01', 'infinity', null, 'infinity');

-- let left: d ; t ; p ; z ; d + 0 ; t + interval '0' ; date '2024-01-05'
-- let right: d ; t ; p ; z ; '2024-01-05' ; null
select nullif(${left}, ${right}) from times order by id;
create view days as select id, nullif(d, z) as day from times;
table days order by 1;
-- parameters: ["2024-01-05"]
select id from times where nullif(d, t) = $1::date + 1;
insert into times values (5, '2024-01-06') on conflict (nullif(d, t)) do update set p = null returning id, age;
insert into times values (5, '2024-01-06') on conflict (nullif(d, p)) do nothing;
