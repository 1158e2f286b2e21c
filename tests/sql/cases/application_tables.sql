-- Functions in stored expressions, index methods, REINDEX and row security.

create function normalize_key(key text) returns text language sql immutable as 'select lower(trim(key))';
create function is_open(int, flags bit(2)) returns bool language plpgsql immutable strict as $$ begin return coalesce(get_bit(flags, $1), 1) = 1; end $$;
create table jobs (id int primary key, key text check (normalize_key(key) <> 'bad'), state int, flags bit(2), tags jsonb, open bool generated always as (is_open(state, flags)) stored);
create unique index open_keys on jobs (normalize_key(key)) where is_open(state, flags);
create index by_tags on jobs using gin (tags jsonb_path_ops);
create index by_state on jobs using hash (state);
-- let job: (1, 'A', 0, '10', '{"a": 1}') ; (2, ' a', 0, '10') ; (3, 'a', 1, '10') ; (4, 'BAD') ; (5, 'a', 0, null) ; (6, 'b', 0, '1')
insert into jobs values ${job} returning *;
insert into jobs values (7, 'a ', 1, '01') on conflict (normalize_key(key)) where is_open(state, flags) do update set tags = jobs.tags || '{"b": 2}' returning *;
-- let maintenance: reindex index open_keys ; reindex table jobs ; reindex index jobs ; alter function normalize_key rename to fold_key ; drop function is_open
${maintenance};
insert into jobs values (8, 'a', 0, '10');
select id from jobs where tags @> '{"b": 2}' and state = 0;
select replace(indexdef, current_schema(), '') from pg_indexes where schemaname = current_schema();
create function read_key(key text) returns text language sql immutable as 'select max(key) from jobs';
-- let unsupported: create or replace function fold_key(key text) returns text language sql immutable as 'select key' ; create index on jobs (read_key(key))
-- expect: 0A000
${unsupported};
drop function is_open cascade;
insert into jobs values (8, 'a', 0, '10') returning *;

create role job_user;
do $$ begin execute format('grant all on schema %I to job_user', current_schema()); end $$;
grant all on jobs to job_user;
-- let access: select * from jobs ; update jobs set state = 9 ; delete from jobs ; insert into jobs values (9) ; select 1 from jobs where 1 / (id - 1) = 0
-- let security: enable row level security ; force row level security ; enable row level security, owner to job_user ; enable row level security, force row level security, owner to job_user
rollback; begin; alter table jobs ${security}; set local role job_user; ${access};
rollback;
drop table jobs;
do $$ begin execute format('revoke all on schema %I from job_user', current_schema()); end $$;
drop role job_user;
