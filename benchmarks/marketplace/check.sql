-- Returns one row per violation.
SELECT 'unbalanced posting', posting_id FROM entries GROUP BY posting_id HAVING sum(amount) <> 0;
SELECT 'wrong balance', a.id FROM accounts a
LEFT JOIN (SELECT account_id, sum(amount) AS total FROM entries GROUP BY account_id) e ON e.account_id = a.id
WHERE a.balance <> coalesce(e.total, 0);
SELECT 'balance differs from unpaid payables', a.id FROM accounts a
LEFT JOIN (SELECT seller_id, sum(amount) AS total FROM payables WHERE paid_at IS NULL GROUP BY seller_id) p ON p.seller_id = a.id
WHERE a.id BETWEEN 101 AND 5100 AND a.balance <> coalesce(p.total, 0);
SELECT 'wrong order count' WHERE :payment_count <> (SELECT count(*) FROM payables);
