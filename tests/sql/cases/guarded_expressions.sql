create table accounts (id int primary key, credit_limit int, balance int);
create table payments (id int primary key, payer_id int, payee_id int, amount numeric, fee numeric);
create index on payments (payer_id);
create index on payments (payee_id);
insert into accounts values (1, 50, 10), (2, null, 10), (3, 70, 10);
insert into payments values (1, 1, 2, 100, 3), (2, 1, 1, 0, 0), (3, 2, 1, 50, 1), (4, 3, 2, 50, 2);

-- A subquery that a condition skips for some rows has its value in the select list.
-- let total: (select sum(amount) from payments) ; (select max(amount) from payments where id > 1) + 1
-- let test: balance < coalesce(credit_limit, cap) ; case when credit_limit is null then cap > 0 else true end
-- let test: credit_limit > 0 or cap between 1 and 999 ; coalesce(credit_limit > 0, cap between 1 and 999)
-- let test: coalesce(credit_limit, cap) + case when id = 1 then cap else 0 end > 0
select id, cap from accounts, (select ${total} as cap) caps where id = 1 and (${test});
select id, cap from accounts left join (select payer_id, sum(fee) + ${total} as cap from payments group by 1) caps
  on payer_id = id and (${test});
select id, cap from accounts, lateral (select ${total} + balance as cap) caps where ${test};

-- The condition of a view precedes those on its computed columns.
create view rates as select payer_id, fee / amount as rate from payments where amount <> 0;
create view joined_rates as select payer_id, fee / amount as rate
  from payments join accounts on accounts.id = payee_id and amount <> 0;
-- let view: rates ; joined_rates
-- let join: join ; left join
select id from accounts ${join} ${view} on payer_id = id where rate > 0.02;
select id from accounts ${join} ${view} on payer_id = id and rate * 1000 > balance where id = 1;
select id from accounts where exists (select from ${view} where payer_id = accounts.id and rate > 0.02);
select payer_id from ${view} where rate > 0.02 and payer_id in (select id from accounts);
select payments.id from accounts join payments on payer_id = accounts.id and fee / amount > 0.02 where amount <> 0;

-- The scans of an indexed OR keep the written order.
select id from payments where amount <> 0 and (payer_id = 1 and fee / amount > 0.02 or payee_id = 1 and fee / amount > 0.01);
select id from payments where payer_id = 1 and amount = 0 or payee_id = 1 and fee / amount > 0.01;

-- A condition that cannot fail precedes those that can.
create table attributes (id int primary key, account_id int, kind text, value text);
create index on attributes (account_id);
insert into attributes values (1, 1, 'limit', '500'), (2, 1, 'color', 'red');
create view large_attributes as select *, id + 1 as next_id from attributes where value::int > 100;
-- let guard: kind = 'limit' ; kind like 'lim%' ; lower(kind) = 'limit' ; value ~ '^[0-9]+'
select value from large_attributes join accounts on accounts.id = account_id where ${guard};
select id from attributes where (account_id = 1 and value::int = 500 or id = 2) and ${guard};
select id from attributes where value::int > 100 and ${guard};

-- NULLIF of equal types keeps that type.
select nullif(date '2024-01-05', date '2024-01-07'), nullif(timestamp '2024-01-05', timestamp '2024-01-05'), nullif(timestamptz '2024-01-05', timestamptz '2024-01-06');

-- A pattern that the planner cannot check fails only after its guard, and still guards a cast.
create table memos (id int primary key, body text);
insert into memos values (1, 'text'), (2, '12');
-- let min_length: 1 ; 100
-- parameters: ["("]
select id from memos, lateral (select from memos other where length(memos.body) > ${min_length} and memos.body ~ $1 limit 1) matches;
-- parameters: ["t\\"]
select (select count(*) from memos other where length(memos.body) > ${min_length} and memos.body like $1) from memos;
-- parameters: ["^[0-9]+$"]
select count(*) from memos where body::int > 1 and body ~ $1;
