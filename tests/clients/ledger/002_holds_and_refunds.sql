ALTER TABLE accounts
    ADD COLUMN held numeric(19, 4) NOT NULL DEFAULT 0,
    DROP CONSTRAINT sufficient_funds,
    ADD CONSTRAINT sufficient_funds CHECK (balance >= held);

CREATE TABLE holds (
    key        text PRIMARY KEY,
    account_id bigint NOT NULL REFERENCES accounts ON DELETE CASCADE,
    amount     numeric(19, 4) NOT NULL,
    expires_on date NOT NULL
);

ALTER TABLE payments ADD COLUMN refund_of text UNIQUE REFERENCES payments;

CREATE TABLE bank_lines (reference text, amount numeric(12, 2), value_date date, note text);

CREATE VIEW reconciliation AS
SELECT a.id, a.currency, a.balance - a.opening - coalesce(sum(e.amount), 0) AS difference
FROM accounts a LEFT JOIN entries e ON e.account_id = a.id
GROUP BY a.id;

CREATE USER finance PASSWORD 'month end';
GRANT SELECT ON reconciliation, entries, currencies TO finance;
