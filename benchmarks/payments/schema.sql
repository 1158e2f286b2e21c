-- Wallet number n has the ID md5(n) and the handle 'wallet-n@example.com'.

CREATE TABLE wallets (
    id         uuid PRIMARY KEY,
    handle     text NOT NULL UNIQUE,
    balance    numeric(18, 2) NOT NULL CHECK (balance >= 0),
    currency   char(3) NOT NULL,
    updated_at timestamptz NOT NULL
);

CREATE TABLE payments (
    reference  text PRIMARY KEY,
    payer_id   uuid NOT NULL,
    amount     numeric(18, 2) NOT NULL,
    metadata   jsonb NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON payments (payer_id, created_at);

CREATE TABLE postings (
    wallet_id  uuid,
    id         uuid DEFAULT gen_random_uuid(),
    reference  text NOT NULL,
    amount     numeric(18, 2) NOT NULL,
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (wallet_id, id)
);
CREATE INDEX ON postings (wallet_id, created_at DESC);
