create table t (id int primary key);
create view v as select id from t;
create sequence s;
lock table t;
-- let mode: access share ; row share ; row exclusive ; share update exclusive ; share ; share row exclusive ; exclusive ; access exclusive
begin;
lock table t, only v in ${mode} mode nowait;
insert into t values (1);
select * from v;
commit;
begin read only;
lock t;
commit;
begin;
lock s;
rollback;
begin;
lock t_pkey;
rollback;
begin;
lock missing;
rollback;

-- let key: 1 ; -1 ; 1, 2 ; -1, -1 ; null ; 9223372036854775807
-- let function: advisory_unlock ; advisory_lock ; try_advisory_lock ; advisory_lock_shared ; try_advisory_lock_shared ; advisory_unlock_shared ; advisory_xact_lock ; try_advisory_xact_lock ; advisory_xact_lock_shared ; try_advisory_xact_lock_shared
select pg_${function}(${key});
select pg_advisory_unlock(${key}), pg_advisory_unlock(${key}), pg_advisory_unlock(${key});
select id from t where pg_try_advisory_xact_lock(id);
-- parameters: [5]
select pg_try_advisory_lock($1);
select pg_advisory_unlock_all();
select pg_advisory_unlock(5);
