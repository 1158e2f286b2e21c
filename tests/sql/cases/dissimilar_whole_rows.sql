-- Whole rows with fields that cannot be paired fail only if they are equal before those fields.
create table a (id int primary key, n int, note text);
create table b (id int primary key, n int, note text);
insert into a values (1, 1, 'x'), (2, null, 'y');
insert into b values (2, null, 'y'), (3, 1, 'z');
create view changes as select a.id as a_id, b.id as b_id, a is distinct from b as is_changed from a, b;

-- let query: select * from changes where a_id <> b_id ; table changes ; select a_id from changes where a_id = 1 and not is_changed
-- let query: select (a, 1) = (b, 1) from a, b where a.id <> b.id ; select (0, 0, ''::text) in (a) from a
alter table a add extra int;
${query};
alter table a drop extra, drop note;
${query};
alter table a add note int;
${query};
alter table b drop n;
${query};
alter table a drop n, alter note type json using '1';
alter table b alter note type json using '1';
${query};
