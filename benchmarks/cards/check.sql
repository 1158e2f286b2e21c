-- Returns one row per violation.
SELECT 'wrong card balance', c.id FROM cards c LEFT JOIN (
    SELECT card_id, sum(amount) FILTER (WHERE state = 'held') AS held,
           sum(amount - refunded) FILTER (WHERE state = 'captured') AS posted
    FROM authorizations GROUP BY card_id) a ON a.card_id = c.id
WHERE c.held <> coalesce(a.held, 0) OR c.posted <> coalesce(a.posted, 0);
SELECT 'wrong refund total'
WHERE (SELECT sum(refunded) FROM authorizations) <> (SELECT coalesce(sum(amount), 0) FROM refunds);
SELECT 'wrong authorization count' WHERE :payment_count <> (
    SELECT count(*) FROM idempotency_keys k JOIN authorizations a ON a.id = (k.response ->> 'id')::uuid);
