-- The bound of a partition must satisfy the domain of its key.

create domain month_number as int not null check (value between 1 and 12);
create table by_range (month month_number) partition by range (month);
create table by_list (month month_number) partition by list (month);
create table detached (month month_number);

-- let range: from (12) to (13) ; from (0) to (2) ; from (null) to (2) ; from (minvalue) to (2) ; from (11) to (maxvalue)
alter table by_range attach partition detached for values ${range};
-- let list: (1, 13) ; (null) ; ('0') ; (1, 12)
create table child partition of by_list for values in ${list};

alter domain month_number add check (value <> 5) not valid;
create table unvalidated partition of by_list for values in (5);

-- A restore accepts the bounds of its backup.
set check_function_bodies = off;
create table restored partition of by_list for values in (/*snapshard: 13*/ /*postgresql: 7*/);
reset check_function_bodies;
