CREATE TABLE accounts (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  email varchar(80) NOT NULL UNIQUE,
  obsolete int,
  currency char(3) NOT NULL DEFAULT 'EUR',
  balance numeric(18, 2) NOT NULL DEFAULT 0,
  level int CHECK (level > 0),
  tags text[],
  opened_at timestamptz(3) DEFAULT now()
);
ALTER TABLE accounts DROP COLUMN obsolete;
CREATE TABLE entries (
  account_id bigint REFERENCES accounts ON DELETE CASCADE,
  id serial,
  amount int NOT NULL,
  doubled int GENERATED ALWAYS AS (amount * 2) STORED,
  memo text,
  details jsonb,
  PRIMARY KEY (account_id, id)
);
CREATE INDEX entries_large ON entries (amount DESC, memo) INCLUDE (id) WHERE amount > 100;
CREATE UNIQUE INDEX entries_memo ON entries (lower(memo));
CREATE VIEW balances AS SELECT id, balance FROM accounts;
CREATE SEQUENCE tickets AS int START 5 INCREMENT 2;
CREATE SCHEMA audit;
CREATE TABLE audit."Event Log" (happened_on date, "select" uuid);
COMMENT ON TABLE accounts IS 'One row per customer';
COMMENT ON COLUMN accounts.balance IS 'In the account''s currency';
CREATE ROLE auditor LOGIN;
GRANT SELECT, UPDATE ON accounts TO auditor;
