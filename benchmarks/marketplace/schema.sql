-- A marketplace's double-entry ledger, with its rules in stored functions.
-- Accounts: 1 is the bank, 2 to 9 collect fees, 101 to 5100 are sellers, and the rest are buyers.
CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18, 2) NOT NULL DEFAULT 0);
CREATE TABLE postings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, reference text NOT NULL UNIQUE);
CREATE TABLE entries (
    posting_id bigint REFERENCES postings, leg int, account_id bigint NOT NULL REFERENCES accounts,
    amount numeric(18, 2) NOT NULL, posted_at timestamptz DEFAULT now(),
    PRIMARY KEY (posting_id, leg, posted_at)) PARTITION BY RANGE (posted_at);
CREATE INDEX ON entries (account_id, posted_at);
DO $$ BEGIN
    FOR n IN 0..5 LOOP
        EXECUTE format('CREATE TABLE entries_%s PARTITION OF entries FOR VALUES FROM (%L) TO (%L)', n,
            date_trunc('month', now()) + (n - 4) * interval '1 month',
            date_trunc('month', now()) + (n - 3) * interval '1 month');
    END LOOP;
END $$;
CREATE TABLE payables (
    posting_id bigint PRIMARY KEY REFERENCES postings, seller_id bigint NOT NULL REFERENCES accounts,
    amount numeric(18, 2) NOT NULL, paid_at timestamptz);
CREATE INDEX ON payables (posting_id) WHERE paid_at IS NULL;

CREATE FUNCTION post_entries(new_reference text, account_ids bigint[], amounts numeric[])
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    new_id bigint;
    item record;
BEGIN
    IF (SELECT sum(amount) FROM unnest(amounts) amount) <> 0 THEN
        RAISE EXCEPTION 'posting % is unbalanced', new_reference;
    END IF;
    INSERT INTO postings (reference) VALUES (new_reference) ON CONFLICT (reference) DO NOTHING
    RETURNING id INTO new_id;
    IF NOT FOUND THEN RETURN NULL; END IF;
    FOR item IN SELECT * FROM unnest(account_ids, amounts) WITH ORDINALITY AS t (id, amount, leg) ORDER BY id DESC LOOP
        UPDATE accounts SET balance = balance + item.amount WHERE id = item.id;
        INSERT INTO entries VALUES (new_id, item.leg, item.id, item.amount);
    END LOOP;
    RETURN new_id;
END $$;

CREATE FUNCTION pay_order(order_id bigint, buyer bigint, seller bigint, total numeric)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    fee numeric := round(total * 0.029, 2);
    new_id bigint;
BEGIN
    new_id := post_entries('order ' || order_id, ARRAY[buyer, seller, 2 + order_id % 8], ARRAY[-total, total - fee, fee]);
    IF new_id IS NOT NULL THEN INSERT INTO payables VALUES (new_id, seller, total - fee); END IF;
    RETURN new_id;
END $$;

CREATE FUNCTION pay_sellers(batch_size int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    sellers bigint[];
    amounts numeric[];
    total numeric;
BEGIN
    WITH batch AS (
        SELECT posting_id FROM payables WHERE paid_at IS NULL ORDER BY posting_id LIMIT batch_size FOR UPDATE SKIP LOCKED
    ), paid AS (
        UPDATE payables p SET paid_at = now() FROM batch WHERE p.posting_id = batch.posting_id RETURNING seller_id, amount
    )
    SELECT array_agg(seller_id), array_agg(-amount), sum(amount) INTO sellers, amounts, total
    FROM (SELECT seller_id, sum(amount) AS amount FROM paid GROUP BY seller_id) totals;
    IF total IS NULL THEN RETURN NULL; END IF;
    RETURN post_entries('payout ' || gen_random_uuid(), sellers || 1::bigint, amounts || total);
END $$;

INSERT INTO accounts SELECT generate_series(1, 105100);
ANALYZE accounts;
