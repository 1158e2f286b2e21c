CREATE TABLE currencies (
    code     char(3) PRIMARY KEY,
    exponent smallint NOT NULL DEFAULT 2
) DISTRIBUTE BY REPLICATION;
INSERT INTO currencies VALUES ('EUR', 2), ('JPY', 0), ('KWD', 3);

CREATE TABLE customers (
    id         uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    email      varchar(255) NOT NULL,
    profile    jsonb NOT NULL DEFAULT '{}',
    created_at timestamptz NOT NULL DEFAULT now(),
    deleted_at timestamptz
);
CREATE UNIQUE INDEX customers_email ON customers (lower(email)) WHERE deleted_at IS NULL;

CREATE TABLE accounts (
    id          bigserial PRIMARY KEY,
    customer_id uuid NOT NULL REFERENCES customers,
    currency    char(3) NOT NULL REFERENCES currencies,
    iban        varchar(34) UNIQUE,
    opening     numeric(19, 4) NOT NULL,
    balance     numeric(19, 4) NOT NULL,
    CONSTRAINT sufficient_funds CHECK (balance >= 0)
);

CREATE TABLE payments (
    idempotency_key text PRIMARY KEY,
    source_id       bigint NOT NULL REFERENCES accounts,
    target_id       bigint NOT NULL REFERENCES accounts,
    amount          numeric(19, 4) NOT NULL CHECK (amount > 0),
    booked_at       timestamptz NOT NULL,
    CHECK (source_id <> target_id)
);

CREATE TABLE entries (
    account_id  bigint NOT NULL REFERENCES accounts,
    payment_key text NOT NULL REFERENCES payments,
    amount      numeric(19, 4) NOT NULL,
    booked_at   timestamptz NOT NULL,
    PRIMARY KEY (account_id, payment_key)
);
CREATE INDEX entries_statement ON entries (account_id, booked_at DESC, payment_key DESC);

CREATE TABLE outbox (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    payload jsonb NOT NULL,
    sent_at timestamptz
);
CREATE INDEX outbox_unsent ON outbox (id) WHERE sent_at IS NULL;
