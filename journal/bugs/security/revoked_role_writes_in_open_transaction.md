# A role whose membership was revoked starts and commits new writes in a transaction that it opened before the REVOKE

Found by the model-run tests of the area `stress`. Line numbers are those of the tested commit.

- Severity: security
- Trigger: operator action
- Promise: S7, D4
- Expected: 42501 or 40001, as after a REVOKE of the table privilege itself (the control).
- Got: The UPDATE that is sent after the acknowledged REVOKE commits.
- Cause: src/sql/binder/bind_modification.cc:57 checks privileges in the catalog of the snapshot, and src/manager/catalog_state.cc:61-64
  rejects a commit only if a table's definition changed. A change of a role (roles.cc:102,153) changes none.
- Repeats: 3 of 3 runs; control 0 of 1.

Fix: A statement that locks or writes records its effective roles, and the commit lists them in `read_table_ids`, whose definitions the manager
already validates. Any change of such a role, a new password included, therefore fails its open writing transactions with 40001. Reads keep the
privileges of the snapshot, and so does USAGE on a schema. `tests/cluster/test_security.py` covers an indirect membership, NOSUPERUSER and DROP ROLE.

Test: `tests/regressions/security/revoked_role_writes_in_open_transaction.py`.
