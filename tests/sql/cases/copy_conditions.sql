-- The WHERE condition of COPY FROM sees the defaults of omitted columns.
create table payments (id serial primary key, old int, amount int, fee int default 5, note text,
  total int generated always as (id + amount) stored);
alter table payments drop old;

-- let condition: fee = 5 ; fee is null ; note is null and amount > 1 ; id % 2 = 0 ; amount = 2 ; payments.fee > amount + 2
-- let condition: false ; missing = 1
-- input: 1
-- input: 2
-- input: 3
copy payments (amount) from stdin where ${condition};
table payments;
select nextval('payments_id_seq');
-- expect: 42P10
copy payments (amount) from stdin where total > 0;
