-- The work that precedes a statement: its order, and the branches that it must skip.
create table prices (id int primary key, amount int);
create sequence numbers;
insert into prices select g, g from generate_series(1, 30) g;
-- let branch: case when (select count(*) from prices) > 0 then 1 else (select nextval('numbers')) end
-- let branch: case (select count(*) + 1 from prices) + 1 when 0 then 1 else (select nextval('numbers')) end
-- let branch: case (select count(*) from prices) + 1 when 31 then 1 else (select nextval('numbers')) end
-- let branch: coalesce((select min(id) from prices), (select nextval('numbers')))
select id from prices where id = ${branch};
select id from prices order by id limit ${branch};
select count(*) from prices a full join prices b on a.id = b.id and a.id > ${branch};
select count(*) from prices a join prices b on a.amount + ${branch} = b.amount;
select count(*) from prices where amount + ${branch} not in (select amount from prices);
select nextval('numbers');

-- let test: between 1 and 5 ; not between symmetric 5 and 1 ; in (select id from prices) ; not in (select amount from prices)
select id from prices p where case when id = 1 then 0 else (select amount / (p.id - 1) from prices where id = p.id) end ${test};

with removed as (delete from prices where id = 1 returning id), added as (insert into prices values (1, 0) on conflict do nothing returning id)
select added.id from added join prices using (id) where exists (select from removed);
with removed as (delete from prices where id = 2 returning id), added as (insert into prices values (2, 0) on conflict do nothing returning id)
select case when exists (select from removed) then (select id from added) end;
with locked as (select * from prices where id = 3 for update), changed as (update prices set amount = 0 where id = 3 returning *)
select locked.amount, changed.amount from locked join changed using (id);
with locked as (select * from prices where id = 4 /*snapshard: for update*/), removed as (delete from prices where id = 4 returning *)
select (select count(*) from removed), (select count(*) from locked);
table prices;

select id from (select * from prices order by id limit 5 offset 1) page where amount > 0 for update;
select a.id, b.id from (select * from prices order by id limit 3) a join prices b on b.id = a.id + 10 for share;

set timezone = 'UTC';
prepare new_year as select timestamptz '2024-01-01 00:00', '{2024-06-01}'::timestamptz[];
set timezone = 'Asia/Tokyo';
execute new_year;
create table unrelated (id int primary key);
execute new_year;
deallocate new_year;
select timestamptz '2024-01-01 00:00', '2024-01-01'::text::timestamptz, timestamptz 'now' = now();
copy (select timestamptz '2024-01-01 00:00') to stdout;
set timezone = 'America/New_York';
select timestamptz '2024-01-01 00:00', '2024-01-01'::text::timestamptz, timestamptz 'now' = now();
copy (select timestamptz '2024-01-01 00:00') to stdout;
