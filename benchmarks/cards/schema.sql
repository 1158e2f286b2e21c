-- A card issuer. The application sends one statement at a time, as an ORM does.
CREATE TABLE cards (
    id uuid PRIMARY KEY, token bigint NOT NULL UNIQUE, credit_limit numeric(14, 2) NOT NULL,
    held numeric(14, 2) NOT NULL DEFAULT 0, posted numeric(14, 2) NOT NULL DEFAULT 0,
    CHECK (held >= 0 AND held + posted <= credit_limit));
CREATE TABLE merchants (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE idempotency_keys (
    merchant_id int REFERENCES merchants, key text, response jsonb, PRIMARY KEY (merchant_id, key));
CREATE TABLE authorizations (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(), card_id uuid NOT NULL REFERENCES cards,
    merchant_id int NOT NULL REFERENCES merchants, amount numeric(14, 2) NOT NULL,
    refunded numeric(14, 2) NOT NULL DEFAULT 0 CHECK (refunded <= amount),
    state text NOT NULL DEFAULT 'held', created_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON authorizations (card_id, created_at);
CREATE TABLE refunds (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    authorization_id uuid NOT NULL REFERENCES authorizations, amount numeric(14, 2) NOT NULL);
CREATE TABLE outbox (id bigserial PRIMARY KEY, topic text NOT NULL, payload jsonb NOT NULL);

INSERT INTO cards SELECT gen_random_uuid(), n, 1e9 FROM generate_series(1, 100000) n;
INSERT INTO merchants SELECT n, 'merchant ' || n FROM generate_series(1, 2000) n;
ANALYZE cards, merchants;
