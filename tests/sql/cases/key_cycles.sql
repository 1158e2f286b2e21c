-- Rows that exchange their unique keys meet a duplicate in every row order.
create table seats (id int primary key, code int unique, label text, is_active bool, rank int unique deferrable);
create unique index on seats (lower(label)) where is_active;

-- let change: id = 4 - id ; id = id % 3 + 1 ; code = 4 - code ; code = code % 3 + 1 ; id = id + 10, code = 4 - code
-- let change: label = translate(label, 'ab', 'BA') ; label = translate(label, 'ac', 'ca') ; label = upper(label)
-- let change: id = id, code = code ; id = -id ; code = null ; rank = 4 - rank
-- let change: id = id + 10, rank = 4 - rank
-- let change: code = pairs.code from (values (1, 2), (2, 1)) pairs (id, code) where pairs.id = seats.id
-- let change: code = 3 - code where code in (1, 2) returning id
create view initial_seats as values (1, 1, 'a', true, 1), (2, 2, 'b', true, 2), (3, 3, 'c', false, 3);
truncate seats; insert into seats table initial_seats; update seats set ${change}; table seats;

-- let code: 4 - code ; code % 3 + 1 ; code ; code + 10
truncate seats; insert into seats table initial_seats; insert into seats
  select id, ${code} from seats union all select 9, 9
  on conflict (id) do update set code = excluded.code; table seats;

truncate seats; insert into seats select n, n from generate_series(1, 5000) n;
update seats set id = id % 5000 + 1;
update seats set code = code % 5000 + 1;
update seats set id = -id, code = -code;

-- One row takes a global key of the other, which takes its local key.
create table tickets (hall int, id int, code int unique, rank int, primary key (hall, id), unique (hall, rank));
-- let steps: code = code + 1, rank = rank - 1 ; code = code + 10, rank = rank + 10 ; code = code + 10, rank = rank
truncate tickets; insert into tickets values (1, 1, 1, 1), (1, 2, 2, 2); update tickets set ${steps}; table tickets;
