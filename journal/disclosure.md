# What a role may learn

## Problem

A model-run trial found that a role with only UPDATE read whole rows from the detail of a NOT NULL violation, that a session of a dropped
role got the grants of a new role with its name, and that the SCRAM salt of an unknown role derived from the superuser's password.

To find the rest of the kind, `tests/cluster/test_disclosure.py` runs about 60 statements as a role without grants and as one with only write
grants, here and on PostgreSQL 15, and reads every system relation. Every stored value has a marker. On f82de28 it also found:

| Finding | Change |
|---|---|
| `pg_stat_activity` showed the state and the times of other roles' sessions | NULL, as in PostgreSQL |
| `snapshard_nodes` showed the nodes' addresses to every role | Only to a superuser |
| `lastval()` needed no privilege on the sequence | It does |
| `ON CONFLICT ON CONSTRAINT` needed no SELECT | It does |
| A writer can call `nextval` on an identity's sequence, and so learns the counter | **Not changed.** The stored default is an ordinary call of `nextval`, which cannot be told from the user's. It is documented |

## Error details

| Option | Assessment |
|---|---|
| Plan a flag "may see values" into each write | Five construction sites, among them DDL and cascades, and a forgotten flag leaks |
| The session removes the detail of class 23 errors by `table_name` | The name has no schema, and a foreign key error names the child but shows the parent's key |
| **The error carries the values apart, with their table's ID** | Chosen. Only `SendError` makes them the detail, so any path that forgets the check, a log included, shows nothing |

PostgreSQL also shows the columns that the statement itself supplied. We show none; the client knows them.

## Dropped roles

Grants are stored by name. Storing IDs would change the catalog's format for nothing, since a role with grants cannot be dropped. Only
sessions outlive a role, so they record its ID and look it up in each snapshot's catalog.

PostgreSQL lets such a session go on with the privileges of PUBLIC. Here it could then create a table whose owner does not exist, which a
restore would refuse, so the session ends. Checking only the current role of SET ROLE was a wrong first design:
`BEGIN; SAVEPOINT s; RESET ROLE; SELECT 1; ROLLBACK TO s` takes the snapshot under one role and uses it under the other. The role at the
start of the transaction is checked too.
