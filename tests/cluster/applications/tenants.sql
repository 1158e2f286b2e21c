CREATE SCHEMA tenants;
SET search_path = tenants;
CREATE TABLE accounts (id int PRIMARY KEY, tenant text, balance int);
INSERT INTO accounts VALUES (1, 'tenant_role', 5), (2, 'other', 0);
CREATE VIEW own_accounts WITH (security_barrier) AS SELECT * FROM accounts WHERE tenant = current_user;
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON accounts USING (tenant = current_user);
CREATE POLICY funded ON accounts AS RESTRICTIVE FOR UPDATE WITH CHECK (balance >= 0);
GRANT USAGE ON SCHEMA tenants TO PUBLIC;
GRANT ALL ON accounts TO PUBLIC;
-- checks
SELECT reloptions FROM pg_class WHERE relname = 'own_accounts'
CREATE ROLE tenant_role
SET LOCAL ROLE tenant_role
UPDATE tenants.accounts SET balance = -1
INSERT INTO tenants.accounts VALUES (3, 'other')
UPDATE tenants.accounts SET balance = 1 RETURNING *
