-- A statement succeeds if its final keys are unique. Manual, CREATE TABLE, "Non-Deferred Uniqueness Constraints":
-- "The SQL standard says that uniqueness should be enforced only at the end of the statement [...] To obtain
-- standard-compliant behavior, declare the constraint as DEFERRABLE but not deferred".
-- let change: id = 4 - id ; id = id % 3 + 1 ; code = 4 - code ; code = code + 1 ; id = id + 1, code = code - 1 ; hall = id, code = 4 - code
-- let change: label = translate(label, 'ab', 'BA') ; label = translate(label, 'ac', 'ca'), id = 4 - id ; is_active = not is_active
-- let change: id = id, code = code ; id = 2 ; id = 3 where id < 2 ; code = null ; code = least(code + 1, 3) ; rank = 4 - rank, id = id + 1
-- let change: code = pairs.code from (values (1, 2), (2, 1)) pairs (id, code) where pairs.id = seats.id
-- let check: select * from seats union all select seats.* from generate_series(0, 4) n, lateral (select * from seats where hall = 1 and code = n limit 9) seats
create view initial_seats as values (1, 1, 1, 'a', true, 1), (1, 2, 2, 'b', true, 2), (1, 3, 3, 'c', false, 3);
-- let statement: with a as (update seats set code = 2 where id = 1) update seats set code = 1 where id = 2
-- let statement: with a as (update seats set id = 2 where id = 1) delete from seats where id = 2
-- let statement: with a as (insert into seats table initial_seats) delete from seats
-- let statement: with a as (insert into seats table initial_seats) delete from seats where id < 3
-- let statement: with a as (delete from seats) insert into seats table initial_seats

drop table if exists seats;
create table seats (hall int, id int, code int, label text, is_active bool, rank int unique deferrable,
  primary key (id) /*postgresql: deferrable*/, unique (code) /*postgresql: deferrable*/
  /*postgresql: , exclude (lower(label) with =) where (is_active) deferrable*/);
create /*snapshard: unique*/ index on seats (lower(label)) where is_active;
delete from seats; insert into seats table initial_seats; update seats set ${change}; ${check};
delete from seats; insert into seats table initial_seats; ${statement}; ${check};

drop table if exists seats;
create table seats (hall int, id int, code int, label text, is_active bool, rank int unique deferrable,
  primary key (hall, id) /*postgresql: deferrable*/, unique (code) /*postgresql: deferrable*/
  /*postgresql: , exclude (lower(label) with =) where (is_active) deferrable*/);
create /*snapshard: unique*/ index on seats (lower(label)) where is_active;
delete from seats; insert into seats table initial_seats; update seats set ${change}; ${check};
delete from seats; insert into seats table initial_seats; ${statement}; ${check};

drop table if exists seats;
create table seats (hall int, id int, code int, label text, is_active bool, rank int unique deferrable,
  primary key (hall, id) /*postgresql: deferrable*/, unique (hall, code) /*postgresql: deferrable*/
  /*postgresql: , exclude (lower(label) with =) where (is_active) deferrable*/);
create /*snapshard: unique*/ index on seats (lower(label)) where is_active;
delete from seats; insert into seats table initial_seats; update seats set ${change}; ${check};
delete from seats; insert into seats table initial_seats; ${statement}; ${check};

drop table if exists seats;
create table seats (hall int, id int, code int, label text, is_active bool, rank int unique deferrable,
  unique (id) /*postgresql: deferrable*/, unique nulls not distinct (hall, code) /*postgresql: deferrable*/
  /*postgresql: , exclude (lower(label) with =) where (is_active) deferrable*/);
create /*snapshard: unique*/ index on seats (lower(label)) where is_active;
delete from seats; insert into seats table initial_seats; update seats set ${change}; ${check};
delete from seats; insert into seats table initial_seats; ${statement}; ${check};
-- expect: 23505
update seats set label = 'A';

-- DO NOTHING sees the keys of an earlier part, although a later part can free keys.
create table labels (id int primary key, code int unique);
-- let writer: insert into labels values (3, 3) ; update labels set id = 3, code = 3 where id = 1
-- let writer: insert into labels values (3, 3) on conflict (id) do nothing
-- let upsert: table a on conflict ; select 4, code from a on conflict (code) ; select id, 4 from a on conflict (id)
truncate labels; insert into labels values (1, 1), (2, 2);
  with a as (${writer} returning *), b as (insert into labels ${upsert} do nothing) delete from labels where id = 2; table labels;

-- The queued keys exceed work_mem and several batches.
create table tickets (hall int, id int, code int unique /*postgresql: deferrable*/, rank int, primary key (hall, id),
  unique (hall, rank) /*postgresql: deferrable*/);
insert into tickets select n % 2, n, n, n / 2 from generate_series(0, 4999) n;
set work_mem = '64kB';
-- let steps: code = code + 1, rank = rank - 1 ; code = 5001 - code, rank = -rank ; code = least(code + 1, 5000) ; rank = least(rank + 1, 1)
update tickets set ${steps}; select count(*), sum(code * id), sum(rank * id) from tickets;
reset work_mem;

-- An upsert can also exchange the keys on which it does not detect conflicts.
-- let proposed: (1, 1, 2, 2), (1, 2, 1, 1) ; (1, 3, 1, 1), (1, 1, 3, 3) ; (1, 1, 2, 1), (1, 3, 3, 3) ; (1, 1, 1, 2), (1, 3, 3, 3)
truncate tickets; insert into tickets values (1, 1, 1, 1), (1, 2, 2, 2); insert into tickets values ${proposed}
  on conflict (hall, id) do update set code = excluded.code, rank = excluded.rank; table tickets;

-- Each reference follows its row. PostgreSQL takes two steps through unused keys.
create table tenants (id int primary key);
create table projects (tenant int references tenants on update cascade on delete cascade, id int, label int, primary key (tenant, id));
create table tasks (id int primary key, tenant int, project int, foreign key (tenant, project) references projects on update cascade on delete cascade);
insert into tenants values (1), (2), (3);
insert into projects select id, 1, id from tenants;
insert into tasks select id, id, 1 from tenants;
-- let id: 4 - id ; id % 3 + 1 ; id + 1 ; id - 1
update tenants set id = ${id} /*postgresql: + 100; update tenants set id = id - 100*/; table projects union all table tasks;
with a as (update tenants set id = 2 /*postgresql: + 100*/ where id = 1) update tenants set id = 1 /*postgresql: + 100*/ where id = 2
  /*postgresql: ; update tenants set id = id % 100*/; table projects union all table tasks;
with a as (update tenants set id = 2 where id = 3) delete from tenants where id = 2; table projects union all table tasks;

-- Two cascades set tasks.tenant, and the second would move the same rows again.
alter table tasks add foreign key (tenant) references tenants on update cascade;
-- expect: 0A000
update tenants set id = 3 - id;
update tenants set id = id + 10; table tasks;
